package meta

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (f *files) setRunning(ctx context.Context, r *api.SetRunningRequest) (*wire.Empty, error) {
	if r.Use&api.Writing != 0 && wire.PeerOf(ctx).ReadOnly {
		return nil, syscall.EROFS
	}
	reply, err := change(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*wire.Empty, error) { return &wire.Empty{}, c.SetRunning(r) })
	if r.Insist && errors.Is(err, syscall.ETXTBSY) {
		question := &api.CensusRequest{Partition: r.Inode.Partition(), Among: []paddock.Inode{r.Inode}}
		_, unheard := route.Call(ctx, f.store.Router(), paddock.Control, api.Census, question)
		err = cmp.Or(unheard, err)
	}
	return reply, err
}
