package meta

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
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
	var settled bool
	// One transaction, since the work moves from partition to partition.
	err = f.store.View(ctx, r.Dir.Partition(), func(tx kv.Tx) error {
		settled = true
		for p := range paddock.Partition(f.store.Partitions()) {
			settled = settled && len(tx.Scan(schema.TrashPolicies.In(p), 1)) == 0
		}
		return nil
	})
	return &api.SetTrashReply{Settled: settled && err == nil}, nil
}

func (f *files) listTrash(ctx context.Context, r *api.ListTrashRequest) (*api.ListTrashReply, error) {
	return view(ctx, f, r.Dir.Partition(), r.Caller, func(c *namespace.Call) (*api.ListTrashReply, error) { return c.ListTrash(r) })
}

func (f *files) restore(ctx context.Context, r *api.RestoreRequest) (*api.Attr, error) {
	return alter(ctx, f, r.Dir.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) { return c.Restore(r) })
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
