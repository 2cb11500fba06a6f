package meta

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// firstMakerPause is how soon a call that waits for makers looks whether they have closed the file. Later pauses double.
const firstMakerPause = 2 * time.Millisecond

func (f *files) setUnclosed(ctx context.Context, r *api.SetUnclosedRequest) (*wire.Empty, error) {
	return change(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*wire.Empty, error) {
		c.SetUnclosed(r)
		return &wire.Empty{}, nil
	})
}

// pastMakers repeats a rename or a link until each maker of its file has closed that, answered a census, or been fenced.
func pastMakers[Reply any](ctx context.Context, f *files, try func(heard []paddock.Epoch) (*Reply, error)) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var heard, asked []paddock.Epoch
	answered := make(chan error, 1)
	for pause := firstMakerPause; ; pause *= 2 {
		reply, err := try(heard)
		file, unclosed := errors.AsType[namespace.UnclosedError](err)
		if !unclosed {
			return reply, err
		}
		if asked == nil {
			asked = file.Makers
			go func() { answered <- f.hearMakers(ctx, file) }()
		}
		select {
		case <-time.After(pause):
		case err := <-answered:
			if err != nil {
				return nil, err
			}
			heard, asked = append(heard, asked...), nil
		}
	}
}

func (f *files) hearMakers(ctx context.Context, file namespace.UnclosedError) error {
	questions, ctx := errgroup.WithContext(ctx)
	for _, maker := range file.Makers {
		questions.Go(func() error {
			_, err := route.Call(ctx, f.store.Router(), paddock.Control, api.Census, &api.CensusRequest{Partition: file.Inode.Partition(), Of: maker})
			return err
		})
	}
	return questions.Wait()
}
