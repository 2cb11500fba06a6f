package client

import (
	"context"
	"errors"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
)

// sliverPatience is short, since only room is at stake, and a writer is waiting.
const sliverPatience = time.Second

// commitWithoutSlivers first publishes again the little that the writes would leave of a piece, so that the piece dies.
// As with joinExtentsUnder, that changes nothing that a reader gets. A sliver that cannot be read or stored is left.
func (d *draft) commitWithoutSlivers(author Caller, request api.PublishRequest) error {
	request.IfNoSliver = true
	if err := d.commit(author, &request); !errors.Is(err, api.ErrSliver) {
		return err
	}
	ctx, cancel := context.WithTimeout(d.life.lease.Context(), sliverPatience)
	defer cancel()
	for _, border := range namespace.BordersOf(request.Writes) {
		d.file.forgetWindows()
		if copied := d.copySliver(ctx, border); copied != nil {
			if err := d.commitCopy(author, copied); err != nil && !errors.Is(err, api.ErrChanged) {
				return err
			}
		}
	}
	request.IfNoSliver = false
	return d.commit(author, &request)
}

// copySliver returns the request that publishes the copy, or nil if it has made none.
func (d *draft) copySliver(ctx context.Context, border namespace.Border) *api.PublishRequest {
	w, size, err := d.file.needWindow(ctx, border.Offset)
	if err != nil || border.Offset >= size {
		return nil
	}
	extents := w.overlapping(border.Offset, border.Offset+1)
	if len(extents) == 0 {
		return nil
	}
	from, end := border.Offset, extents[0].End()
	if border.IsBefore {
		from, end = extents[0].Start, border.Offset+1
	}
	if !namespace.IsSliver(end-from, &extents[0].Piece) {
		return nil
	}
	copied, _ := d.storeCopy(ctx, from, end, w.version, extents)
	return copied
}
