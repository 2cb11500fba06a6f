package reclaim

import (
	"context"
	"math"
	"sort"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
)

const arenasPerRepack = maxArenasAtOnce

// Repack compacts every arena at full speed, whether or not it is worth it, and
// returns the bytes that it rewrote. It may be cut short at any step.
func Repack(ctx context.Context, router *route.Router) (movedBytes uint64, err error) {
	// It goes from the newest arena to the oldest, so that it never meets those that it has made.
	for request := (repackRequest{Through: math.MaxUint64}); request.Through > 0; {
		reply, err := route.Call(ctx, router, paddock.Control, repack, &request)
		if err != nil {
			return movedBytes, err
		}
		request.Through, movedBytes = reply.Next, movedBytes+reply.MovedBytes
	}
	return movedBytes, nil
}

func (r *reclaimer) repack(ctx context.Context, request *repackRequest) (*repackReply, error) {
	if !r.store.Leads(paddock.Control) {
		return nil, paddock.ErrNotLeader
	}
	arenas, next, err := r.newestArenas(ctx, request.Through)
	c := &compactor{reclaimer: r, eager: true}
	if err == nil && len(arenas) > 0 {
		_, err = c.compact(ctx, "repacking", arenas)
	}
	return &repackReply{Next: next, MovedBytes: c.movedBytes.Load()}, err
}

// newestArenas returns a few arenas up to the given one, and the number to go on from.
func (r *reclaimer) newestArenas(ctx context.Context, through paddock.ArenaID) (arenas []paddock.ArenaID, next paddock.ArenaID, err error) {
	snapshot, err := r.store.Snapshot(ctx, paddock.Control)
	if err != nil {
		return nil, 0, err
	}
	defer snapshot.Close()
	view := snapshot.Tx(paddock.Control)
	next = min(through, paddock.ArenaID(schema.LastArena.Read(view, paddock.Control)))
	for next > 0 && len(arenas) < arenasPerRepack {
		if next = newestArena(view, next); next > 0 {
			arenas, next = append(arenas, next), next-1
		}
	}
	return arenas, next, view.Err()
}

// newestArena returns the last arena up to the given one, or zero. It bisects, since a salvage leaves a vast gap in the numbers.
func newestArena(view kv.Tx, through paddock.ArenaID) paddock.ArenaID {
	return paddock.ArenaID(sort.Search(int(through), func(after int) bool {
		return len(view.Scan(schema.Arenas.Between(paddock.Control, uint64(after)+1, uint64(through)+1), 1)) == 0
	}))
}
