package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// The block servers keep room for the bytes that fallocate(2) has reserved. A write looks for it only when it has no credit or
// has been refused, and then asks the file's partition. So the reservation may be another node's, and newer than the open.

// A reservedRun is bytes of the file that were reserved at a version, and that this draft has yet to write.
type reservedRun struct {
	schema.Span
	version uint64
}

// mayBufferReserved reports whether the part needs no credit, since its file is known to have room for it.
func (d *draft) mayBufferReserved(ctx context.Context, part *Part) (bool, error) {
	d.file.mu.Lock()
	reserves := d.file.attr.Reserved > 0 || d.reserved.To > 0
	d.file.mu.Unlock()
	if !reserves {
		return false, nil
	}
	return d.claimReserved(ctx, part.Offset, len(part.Data))
}

// claimReserved reports whether room is kept for a write.
func (d *draft) claimReserved(ctx context.Context, start uint64, length int) (bool, error) {
	f := d.file
	for end := start + uint64(length); start < end; start += schema.MaxPieceBytes {
		request := &api.ReservedRequest{Inode: f.inode, From: start, To: min(end, start+schema.MaxPieceBytes)}
		f.mu.Lock()
		run, version := d.reserved, f.attr.Version
		f.mu.Unlock()
		if run.version != version || request.From < run.From || request.To > run.To {
			reply, err := ask(ctx, f.client, f.inode.Partition(), api.Reserved, request)
			if err != nil {
				return false, err
			}
			run.To = reply.Through
		}
		f.mu.Lock()
		d.reserved = reservedRun{schema.Span{From: request.To, To: run.To}, version}
		f.mu.Unlock()
		if run.To == 0 {
			return false, nil
		}
	}
	return true, nil
}

// storeAt stores bytes that belong at start. They take kept room only if there is no other, or if space is low.
func (d *draft) storeAt(ctx context.Context, start uint64, bytes []byte, room *data.Reservation) (api.Write, error) {
	writer, kept := d.life.writer, room.IsKept()
	if !kept || !d.life.lease.IsSpaceLow() {
		write, refusal := writer.StoreReserved(ctx, bytes, room)
		if !errors.Is(refusal, syscall.ENOSPC) {
			return write, refusal
		}
		if !kept {
			if kept, err := d.claimReserved(ctx, start, len(bytes)); !kept {
				return write, cmp.Or(err, refusal)
			}
		}
	}
	return writer.StoreKept(ctx, bytes)
}
