package meta

import (
	"context"
	"errors"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// view runs a rule that only reads.
func view[Reply any](ctx context.Context, f *files, home paddock.Partition, caller api.Caller, run rule[Reply]) (reply *Reply, err error) {
	if err := f.leads(home); err != nil {
		return nil, err
	}
	call := &namespace.Call{Caller: callerOf(ctx, caller)}
	err = f.store.View(kv.Glancing(ctx), home, func(tx kv.Tx) (err error) {
		call.Tx = tx
		reply, err = run(call)
		return err
	})
	return reply, err
}

// trusting returns the context in which to run a request's views.
func trusting(ctx context.Context, clocks bool) context.Context {
	if clocks {
		return kv.TrustingClocks(ctx)
	}
	return ctx
}

// lookup reads an entry and then its inode, as a local path walk does. They need
// not hold at the same moment, so a busy child cannot hold up its own look-up.
func (f *files) lookup(ctx context.Context, r *api.LookupRequest) (*api.Attr, error) {
	for vanished := paddock.Inode(0); ; {
		child, attr, err := f.resolve(ctx, r)
		switch {
		case err != nil || attr != nil:
			return attr, err
		case child == vanished:
			return nil, namespace.Dangling(r.Dir, r.Name)
		}
		if attr, err = f.statAnywhere(ctx, &api.InodeRequest{Inode: child, TrustClocks: r.TrustClocks, Link: r.Link()}); !errors.Is(err, syscall.ESTALE) {
			return attr, err
		}
		vanished = child // freed since its entry was read, so the name has changed
	}
}

// resolve reads an entry. It also returns the child's attributes if they came
// at no cost: from the same partition, in a view that held at the first try.
func (f *files) resolve(ctx context.Context, r *api.LookupRequest) (child paddock.Inode, attr *api.Attr, err error) {
	tries := 0
	attr, err = view(trusting(ctx, r.TrustClocks), f, r.Dir.Partition(), r.Caller, func(c *namespace.Call) (attr *api.Attr, err error) {
		tries++
		if child, err = c.Lookup(r); err == nil && tries == 1 && child.Partition() == r.Dir.Partition() {
			attr, _ = c.GetAttr(&api.InodeRequest{Inode: child, Link: r.Link()})
		}
		return attr, err
	})
	return child, attr, err
}

// statAnywhere is getAttr for an inode whose partition another server may lead.
func (f *files) statAnywhere(ctx context.Context, request *api.InodeRequest) (*api.Attr, error) {
	if attr, err := f.getAttr(ctx, request); !errors.Is(err, paddock.ErrNotLeader) {
		return attr, err
	}
	return route.Call(ctx, f.store.Router(), request.Inode.Partition(), api.GetAttr, request)
}

func (f *files) getAttr(ctx context.Context, r *api.InodeRequest) (*api.Attr, error) {
	return view(trusting(ctx, r.TrustClocks), f, r.Inode.Partition(), api.Caller{}, func(c *namespace.Call) (*api.Attr, error) { return c.GetAttr(r) })
}

func (f *files) list(ctx context.Context, r *api.ListRequest) (*api.ListReply, error) {
	return view(ctx, f, r.Dir.Partition(), api.Caller{}, func(c *namespace.Call) (*api.ListReply, error) { return c.List(r) })
}

func (f *files) beneath(ctx context.Context, r *api.BeneathRequest) (*api.BeneathReply, error) {
	return view(ctx, f, r.Inode.Partition(), api.Caller{}, func(c *namespace.Call) (*api.BeneathReply, error) { return c.Beneath(r) })
}

func (f *files) getXattr(ctx context.Context, r *api.XattrRequest) (*api.XattrReply, error) {
	return view(ctx, f, r.Inode.Partition(), r.Caller, func(c *namespace.Call) (*api.XattrReply, error) { return c.GetXattr(r) })
}

func (f *files) listXattrs(ctx context.Context, r *api.XattrRequest) (*api.XattrNames, error) {
	return view(ctx, f, r.Inode.Partition(), r.Caller, func(c *namespace.Call) (*api.XattrNames, error) { return c.ListXattrs(r) })
}

func (f *files) open(ctx context.Context, r *api.OpenRequest) (*api.ExtentsReply, error) {
	if r.Want&access.Write != 0 && wire.PeerOf(ctx).ReadOnly {
		return nil, syscall.EROFS
	}
	return f.viewExtents(trusting(ctx, r.TrustClocks), r.Inode, r.Caller, func(c *namespace.Call) (*api.ExtentsReply, error) { return c.Open(r) })
}

func (f *files) extents(ctx context.Context, r *api.ExtentsRequest) (*api.ExtentsReply, error) {
	return f.viewExtents(trusting(ctx, r.TrustClocks), r.Inode, api.Caller{}, func(c *namespace.Call) (*api.ExtentsReply, error) { return c.Extents(r) })
}

func (f *files) viewExtents(ctx context.Context, file paddock.Inode, caller api.Caller, run rule[api.ExtentsReply]) (*api.ExtentsReply, error) {
	reply, err := view(ctx, f, file.Partition(), caller, run)
	if err == nil && len(reply.Extents) > 0 {
		reply.Placements = f.arenas.Hints(ctx, reply.Extents)
	}
	return reply, err
}
