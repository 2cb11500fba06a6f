package meta

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (f *files) setUnclosed(ctx context.Context, r *api.SetUnclosedRequest) (*wire.Empty, error) {
	return change(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*wire.Empty, error) {
		c.SetUnclosed(r)
		return &wire.Empty{}, nil
	})
}

// hearMaker returns once the file's maker has answered a census, or has been fenced.
func (f *files) hearMaker(ctx context.Context, file namespace.UnclosedError) error {
	home := file.Inode.Partition()
	question := &api.CensusRequest{Partition: home, Of: file.Maker}
	if _, err := route.Call(ctx, f.store.Router(), paddock.Control, api.Census, question); err != nil {
		return err
	}
	return f.store.Update(ctx, home, func(tx kv.Tx) error {
		namespace.ForgetMaker(tx, file.Inode, file.Maker)
		return nil
	})
}
