package meta

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// settledTimeout is short, because the caller's kernel has the directory locked meanwhile.
const settledTimeout = 2 * time.Second

func (f *files) setTrash(ctx context.Context, r *api.SetTrashRequest) (*api.SetTrashReply, error) {
	_, err := alter(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*api.SetTrashReply, error) { return c.SetTrash(r) })
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, settledTimeout)
	defer cancel()
	// The work moves from partition to partition, so one look at each could miss it.
	first, settled := f.thoroughPolicies(ctx)
	if settled {
		second, isIdle := f.thoroughPolicies(ctx)
		settled = isIdle && first == second
	}
	if settled && r.Keep > 0 {
		// If this fails, the first expiry does it, and the first entries are kept for their time again.
		route.Call(ctx, f.store.Router(), paddock.Control, reclaim.NoteOutages, &wire.Empty{})
	}
	return &api.SetTrashReply{Settled: settled}, nil
}

// thoroughPolicies returns how many such requests there have ever been, and whether it has seen that none is left.
func (f *files) thoroughPolicies(ctx context.Context) (total int64, idle bool) {
	var count atomic.Int64
	asking, ctx := errgroup.WithContext(ctx)
	for p := range paddock.Partition(f.store.Partitions()) {
		asking.Go(func() error {
			work, err := route.Call(ctx, f.store.Router(), p, reclaim.AskPolicies, &reclaim.PoliciesRequest{Partition: p})
			if err != nil {
				return err
			}
			if count.Add(work.Count); work.IsPending {
				return syscall.EINPROGRESS
			}
			return nil
		})
	}
	idle = asking.Wait() == nil
	return count.Load(), idle
}

func (f *files) listTrash(ctx context.Context, r *api.ListTrashRequest) (*api.ListTrashReply, error) {
	return view(ctx, f, r.Dir.Partition(), r.Caller, func(c *namespace.Call) (*api.ListTrashReply, error) {
		c.Now = time.Now().UnixNano()
		return c.ListTrash(r)
	})
}

func (f *files) restore(ctx context.Context, r *api.RestoreRequest) (*api.Attr, error) {
	return alter(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) { return c.Restore(r) })
}

// purge needs no room, since it is how room is made.
func (f *files) purge(ctx context.Context, r *api.PurgeRequest) (*api.PurgeReply, error) {
	return alter(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*api.PurgeReply, error) { return c.Purge(r) })
}

// spareFor returns the number for namespace.Call's Spare, or zero if the request can need none.
func (f *files) spareFor(ctx context.Context, r *api.SetAttrRequest) (paddock.Inode, error) {
	if r.Set&api.SetSize == 0 || r.Size != 0 || r.ID.Withdraw {
		return 0, nil
	}
	if err := f.leads(r.Inode.Partition()); err != nil {
		return 0, err
	}
	return f.serials.take(ctx, r.Inode.Partition())
}
