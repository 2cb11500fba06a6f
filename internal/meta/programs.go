package meta

import (
	"context"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (f *files) setRunning(ctx context.Context, r *api.SetRunningRequest) (*wire.Empty, error) {
	if r.Use&api.Writing != 0 && wire.PeerOf(ctx).ReadOnly {
		return nil, syscall.EROFS
	}
	if r.HearWriter {
		return &wire.Empty{}, f.hearWriter(ctx, r)
	}
	return change(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*wire.Empty, error) { return &wire.Empty{}, c.SetRunning(r) })
}

// hearWriter returns once the mount that writes the program has answered a census, or has been fenced.
func (f *files) hearWriter(ctx context.Context, r *api.SetRunningRequest) error {
	question := &api.CensusRequest{Partition: r.Inode.Partition()}
	if err := f.exists(question.Partition); err != nil {
		return err
	}
	findWriter := func(tx kv.Tx) error {
		question.Of = namespace.UserBeside(tx, r.Inode, r.ID.Epoch, api.Writing)
		return nil
	}
	if err := f.store.View(ctx, question.Partition, findWriter); err != nil || question.Of == 0 {
		return err
	}
	if _, err := route.Call(ctx, f.store.Router(), paddock.Control, api.Census, question); err != nil || !r.RefuseWriter {
		return err
	}
	if err := f.store.View(ctx, question.Partition, findWriter); err != nil || question.Of == 0 {
		return err
	}
	return syscall.ETXTBSY
}
