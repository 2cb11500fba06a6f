package snapshot

import (
	"cmp"
	"context"
	"errors"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// serve answers a call by running a rule on the past.
func serve[Reply any](k *keeper, m wire.Method[api.PastRequest, Reply], rule func(*namespace.Call, *api.PastRequest) (*Reply, error)) {
	m.Handle(k.Server, func(ctx context.Context, r *api.PastRequest) (reply *Reply, err error) {
		if err := k.leads(r.Inode.Partition()); err != nil {
			return nil, err
		}
		err = k.readPast(ctx, r.Inode.Partition(), func(tx kv.Tx) (err error) {
			reply, err = rule(&namespace.Call{Tx: history.At(tx, r.Snapshot), Caller: k.CallerOf(ctx, r.Caller)}, r)
			return err
		})
		if mapped, ok := any(reply).(*api.ExtentsReply); ok && err == nil && len(mapped.Extents) > 0 {
			mapped.Placements = k.Hints(ctx, mapped.Extents)
		}
		return reply, err
	})
}

var errSpoilt = errors.New("a writer has spoilt the read")

// readPast runs a function that reads one partition's past, and holds up no writer.
//
// A View is quickest, but one that keeps losing would claim the live keys. So after one loss the function reads the state.
func (k *keeper) readPast(ctx context.Context, p paddock.Partition, read func(kv.Tx) error) error {
	tries := 0
	err := k.Store.View(ctx, p, func(tx kv.Tx) error {
		if tries++; tries > 1 {
			return errSpoilt
		}
		return read(tx)
	})
	if err != errSpoilt {
		return err
	}
	state, err := k.stateOf(ctx, p)
	if err != nil {
		return err
	}
	defer state.Close()
	tx := state.Tx(p)
	err = read(tx)
	return cmp.Or(tx.Err(), err)
}

// stateOf returns a state of p in which to read the past.
// Any that lists a snapshot has all that came before it, since each such change has compared the head that the snapshot then replaced.
func (k *keeper) stateOf(ctx context.Context, p paddock.Partition) (*store.Snapshot, error) {
	return k.Store.SnapshotAfter(ctx, schema.Snapshots.In(p))
}

func (k *keeper) serveReads() {
	serve(k, api.PastLookup, func(c *namespace.Call, r *api.PastRequest) (*api.LookupReply, error) {
		found, err := c.Lookup(&api.LookupRequest{Dir: r.Inode, Name: r.Name})
		return &api.LookupReply{Inode: found}, err
	})
	serve(k, api.PastGetAttr, func(c *namespace.Call, r *api.PastRequest) (*api.Attr, error) {
		return c.GetAttr(&api.InodeRequest{Inode: r.Inode})
	})
	serve(k, api.PastOpen, func(c *namespace.Call, r *api.PastRequest) (*api.ExtentsReply, error) {
		want := uint32(access.Read)
		if r.ToExecute {
			want = access.Execute
		}
		return c.Open(&api.OpenRequest{Inode: r.Inode, Want: want})
	})
	serve(k, api.PastExtents, func(c *namespace.Call, r *api.PastRequest) (*api.ExtentsReply, error) {
		return c.Extents(&api.ExtentsRequest{Inode: r.Inode, From: r.From})
	})
	serve(k, api.PastList, func(c *namespace.Call, r *api.PastRequest) (*api.ListReply, error) {
		return c.List(&api.ListRequest{Dir: r.Inode, After: r.Name})
	})
	serve(k, api.PastGetXattr, func(c *namespace.Call, r *api.PastRequest) (*api.XattrReply, error) {
		return c.GetXattr(&api.XattrRequest{Inode: r.Inode, Name: r.Name})
	})
	serve(k, api.PastListXattrs, func(c *namespace.Call, r *api.PastRequest) (*api.XattrNames, error) {
		return c.ListXattrs(&api.XattrRequest{Inode: r.Inode})
	})
}
