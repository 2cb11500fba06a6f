package reclaim

import (
	"cmp"
	"context"
	"fmt"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/store"
)

// extentsPerPage takes a core a fraction of a second.
const extentsPerPage = 1 << 18

// errSalvaged keeps the bytes that a salvaged partition does not know, since they may be its own files', moved.
var errSalvaged = fmt.Errorf(`after a salvage, space that no file has is freed only once "paddock fsck --repair" has run: %w`, paddock.ErrCorrupt)

func refuseIfSalvaged(snapshot *store.Snapshot, p paddock.Partition) error {
	if view := snapshot.Tx(p); schema.Salvaged.Read(view, p) != 0 || view.Err() != nil {
		return cmp.Or(view.Err(), errSalvaged)
	}
	return nil
}

// confirmOrphans fails unless something other than the reverse map says that the ranges belong to no file, since
// one row of that may be missing or short. A signed Dead will do. Failing that, every extent of the filesystem is read.
func (r *reclaimer) confirmOrphans(ctx context.Context, id paddock.ArenaID, record *schema.Arena, ranges []block.Range) error {
	if len(ranges) == 0 {
		return nil
	}
	patient, cancel := context.WithTimeout(ctx, sweepPatience)
	defer cancel()
	if err := r.confirmSeal(patient, id, record); err != nil {
		return err
	}
	dead, err := gatherPieces(patient, r.store.Router(), r.store.Partitions(), schema.DeadPieces, id, id+1, piecesRequest{SignedOnly: true})
	if err != nil {
		return err
	}
	if ranges = Without(ranges, dead[id].Ranges); len(ranges) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionsAtOnce)
	for p := range paddock.Partition(r.store.Partitions()) {
		group.Go(func() error { return r.confirmUnused(ctx, p, id, ranges) })
	}
	return group.Wait()
}

// confirmSeal fails if the seal has passed the start of the tenure that is under way, whose writer may yet publish there.
func (r *reclaimer) confirmSeal(ctx context.Context, id paddock.ArenaID, record *schema.Arena) error {
	if record.Owner == 0 {
		return nil
	}
	return r.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		tenure := schema.Decoded[schema.Tenure](tx.Get(schema.TenureKey(record.Owner, record.Token)))
		if tenure != nil && tenure.Start < record.Sealed {
			return fmt.Errorf("arena %d is sealed beyond where its writer began: %w", id, paddock.ErrCorrupt)
		}
		return nil
	})
}

// confirmUnused fails if an extent of p refers to any of the ranges. Only each page has a time limit, as the whole may be large.
func (r *reclaimer) confirmUnused(ctx context.Context, p paddock.Partition, id paddock.ArenaID, ranges []block.Range) error {
	for request := (usedRequest{Arena: id, From: string(schema.Extents.In(p).From)}); request.From != ""; {
		ctx, cancel := context.WithTimeout(ctx, sweepPatience)
		page, err := route.Call(ctx, r.store.Router(), p, listUsed, &request)
		cancel()
		if err != nil {
			return err
		}
		if used := within(page.Ranges, ranges); len(used) > 0 {
			return fmt.Errorf("arena %d: a file of partition %d uses the bytes at %d, which the reverse map lacks; scrub or fsck mends that: %w",
				id, p, used[0].From, paddock.ErrCorrupt)
		}
		request.From = page.Next
	}
	return nil
}

// listUsed ends a page only between files, because a change to a file can move an extent to an earlier key.
func (r *reclaimer) listUsed(ctx context.Context, request *usedRequest) (*usedReply, error) {
	from := kv.Key(request.From)
	if len(from) < 3 || schema.TableOf(from) != schema.Extents {
		return nil, fmt.Errorf("malformed range of extents: %w", syscall.EINVAL)
	}
	// A replica that has lost a file's rows would deny the file in both maps.
	if err := r.store.Agreed(ctx, from.Partition()); err != nil {
		return nil, err
	}
	snapshot, err := r.store.Snapshot(ctx, from.Partition())
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	if err := refuseIfSalvaged(snapshot, from.Partition()); err != nil {
		return nil, err
	}
	page, rows := &usedReply{}, snapshot.Iterate(kv.Range{From: from, To: schema.Extents.In(from.Partition()).To})
	var e schema.Extent
	var last paddock.Inode
	for n := 0; rows.Next(); n++ {
		file := schema.Number[paddock.Inode](rows.Key(), 0)
		if n >= extentsPerPage && file != last && file.Partition() == from.Partition() {
			page.Next = string(schema.Extents.Of(file).From)
			break
		}
		last = file
		// An extent that does not decode still has its Owner.
		if schema.Decode(rows.Value(), &e) == nil && e.Piece.Arena == request.Arena && e.Piece.Offset < e.Piece.End() {
			page.Ranges = append(page.Ranges, block.Range{From: e.Piece.Offset, To: e.Piece.End()})
		}
	}
	page.Ranges = Joined(page.Ranges)
	return page, rows.Close()
}
