package meta

import (
	"context"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (f *files) delegate(ctx context.Context, r *api.DelegateRequest) (*api.Attr, error) {
	if r.Mode > api.Shared && wire.PeerOf(ctx).ReadOnly {
		return nil, syscall.EROFS
	}
	ran := false // a receipt is no news: by repeating an old release, a holder could put off a revocation
	attr, err := change(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*api.Attr, error) {
		if r.Maps {
			return c.NoteMap(r)
		}
		if !f.arbiter.IsTurnOf(r.Inode, r.ID.Epoch, r.Mode) {
			return nil, api.ErrDelegated
		}
		ran = true
		return c.Delegate(r)
	})
	if err == nil && ran {
		f.arbiter.Changed(r.Inode, r.ID.Epoch, r.Mode)
	}
	return attr, err
}
