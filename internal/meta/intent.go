package meta

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// firstWriterPause is how soon a call that waits for writers looks whether they have closed the file. Later pauses double.
	firstWriterPause = 2 * time.Millisecond
	// intentsPerStep bounds the files that one transaction of a fence lists as incomplete.
	intentsPerStep = 64
)

func (f *files) setIntent(ctx context.Context, r *api.SetIntentRequest) (*wire.Empty, error) {
	return alter(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*wire.Empty, error) { return &wire.Empty{}, c.SetIntent(r) })
}

// breakIntents makes each file incomplete that an epoch was writing when p began to refuse it.
//
// A damaged record must not hold up a fence. A file that has one on its path is passed over: its own rename is refused all the same.
func breakIntents(ctx context.Context, db kv.DB, p paddock.Partition, e paddock.Epoch) error {
	for limit := intentsPerStep; ; {
		var rows []kv.Key
		step := func(each func(kv.Tx, kv.Key)) error {
			return db.Update(ctx, p, func(tx kv.Tx) error {
				rows = kv.ScanKeys(tx, schema.IntentsOf(p, e), limit)
				for _, row := range rows {
					each(tx, row)
				}
				return nil
			})
		}
		err := step(namespace.BreakIntent)
		if errors.Is(err, paddock.ErrCorrupt) {
			if limit > 1 {
				limit = 1
				continue
			}
			err = step(kv.Tx.Delete)
		}
		if err != nil || len(rows) < limit {
			return err
		}
	}
}

// pastWriters repeats a rename or a link until each writer of its file has closed that, answered a census, or been fenced.
func pastWriters[Reply any](ctx context.Context, f *files, try func(heard []paddock.Epoch) (*Reply, error)) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var heard, asked []paddock.Epoch
	answered := make(chan error, 1)
	for pause := firstWriterPause; ; pause *= 2 {
		reply, err := try(heard)
		file, written := errors.AsType[namespace.WritersError](err)
		if !written {
			return reply, err
		}
		if asked == nil {
			asked = file.Writers
			go func() { answered <- f.hearWriters(ctx, file) }()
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

func (f *files) hearWriters(ctx context.Context, file namespace.WritersError) error {
	questions, ctx := errgroup.WithContext(ctx)
	for _, writer := range file.Writers {
		questions.Go(func() error {
			_, err := route.Call(ctx, f.store.Router(), paddock.Control, api.Census, &api.CensusRequest{Partition: file.Inode.Partition(), Of: writer})
			return err
		})
	}
	return questions.Wait()
}
