package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// firstWriterPause is how soon a call that waits for writers looks whether they have closed the file. Later pauses double.
	firstWriterPause = 2 * time.Millisecond
	// A tree is searched for writers if it has at most maxSearched directories, and that takes no longer than searchPatience.
	maxSearched    = 64
	searchPatience = 100 * time.Millisecond
)

func (f *files) setIntent(ctx context.Context, r *api.SetIntentRequest) (*wire.Empty, error) {
	return alter(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*wire.Empty, error) { return &wire.Empty{}, c.SetIntent(r) })
}

// pastWriters repeats a rename or a link until each writer of its file has closed that, answered a hail, or been fenced.
func pastWriters[Reply any](ctx context.Context, f *files, call callKey, try func(namespace.Heard) (*Reply, error)) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard, _ := f.heard.find(call)
	var asked []paddock.Epoch
	answered := make(chan error, 1)
	for pause := firstWriterPause; ; pause *= 2 {
		reply, err := try(heard)
		if errors.Is(err, api.ErrLate) {
			f.heard.leave(call, namespace.Heard{Writers: slices.Clip(heard.Writers), Dirs: slices.Clip(heard.Dirs)})
		}
		file, written := errors.AsType[namespace.WritersError](err)
		if !written {
			return reply, err
		}
		if len(file.Writers) == 0 {
			if err := f.hearWritersBeneath(ctx, file.Inode, call.epoch); err != nil {
				return nil, err
			}
			heard.Dirs = append(heard.Dirs, file.Inode)
			continue
		}
		if asked == nil {
			asked = file.Writers
			go func() { answered <- f.hearWriters(ctx, file, nil) }()
		}
		select {
		case <-time.After(pause):
		case err := <-answered:
			if err != nil {
				return nil, err
			}
			heard.Writers, asked = append(heard.Writers, asked...), nil
		}
	}
}

// hearWritersBeneath waits for each epoch that is writing beneath dir. If that ends in its fence, it waits until dir lists its files.
func (f *files) hearWritersBeneath(ctx context.Context, dir paddock.Inode, caller paddock.Epoch) error {
	writers, ok := f.searchForWriters(ctx, dir)
	if !ok {
		return f.hearSilentWriters(ctx, dir, caller)
	}
	return f.hearWritersOfTree(ctx, dir, slices.DeleteFunc(writers, func(e paddock.Epoch) bool { return e == caller }))
}

// hearWritersOfTree fails if a fenced one has a file beneath dir that could not be listed there.
// A file with a damaged record on its path is passed over, or it would stop the rename of every directory. Its own rename is refused all the same.
func (f *files) hearWritersOfTree(ctx context.Context, dir paddock.Inode, writers []paddock.Epoch) error {
	return f.hearWriters(ctx, namespace.WritersError{Inode: dir, Writers: writers}, func(unlisted paddock.Inode) error {
		var reply *api.BeneathReply
		err := f.store.View(ctx, unlisted.Partition(), func(tx kv.Tx) (err error) {
			reply, err = (&namespace.Call{Tx: tx}).Beneath(&api.BeneathRequest{Inode: unlisted, Dir: dir})
			return err
		})
		switch {
		case errors.Is(err, paddock.ErrCorrupt):
			return nil
		case err == nil && reply.Beneath:
			return fmt.Errorf("inode %d may lack bytes: %w", unlisted, syscall.EIO)
		}
		return err
	})
}

// searchForWriters costs what a small tree holds, and fails for any other.
func (f *files) searchForWriters(ctx context.Context, dir paddock.Inode) (writers []paddock.Epoch, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	for level, left := []paddock.Inode{dir}, maxSearched; len(level) > 0; {
		if left -= len(level); left < 0 {
			return nil, false
		}
		var questions sync.WaitGroup
		replies := make([]*api.WritersReply, len(level))
		for i, dir := range level {
			questions.Go(func() {
				replies[i], _ = route.Call(ctx, f.store.Router(), dir.Partition(), api.Writers, &api.WritersRequest{Dir: dir}) // nil will do
			})
		}
		questions.Wait()
		level = nil
		for _, reply := range replies {
			if reply == nil || reply.TooMany {
				return nil, false
			}
			writers, level = append(writers, reply.Epochs...), append(level, reply.Subdirectories...)
		}
	}
	slices.Sort(writers)
	return slices.Compact(writers), true
}

func (f *files) writers(ctx context.Context, r *api.WritersRequest) (*api.WritersReply, error) {
	return view(ctx, f, r.Dir.Partition(), api.Caller{}, func(c *namespace.Call) (*api.WritersReply, error) { return c.Writers(r) })
}

// hearSilentWriters costs a call to each mount, and reads nothing of dir's tree. It follows up to the root only the files of those that do not answer.
func (f *files) hearSilentWriters(ctx context.Context, dir paddock.Inode, caller paddock.Epoch) error {
	census, err := route.Call(ctx, f.store.Router(), paddock.Control, api.Census, &api.CensusRequest{Silent: true})
	if err != nil {
		return err
	}
	silent := slices.DeleteFunc(census.Silent, func(e paddock.Epoch) bool { return e == caller })
	if len(silent) == 0 {
		return nil
	}
	searches, ctx := errgroup.WithContext(ctx)
	for p := range paddock.Partition(f.store.Partitions()) {
		searches.Go(func() error {
			var writers []paddock.Epoch
			err := f.store.View(ctx, p, func(tx kv.Tx) error {
				writers = namespace.WritersBeneath(tx, p, silent, dir)
				return nil
			})
			if errors.Is(err, paddock.ErrCorrupt) {
				writers = silent // a damaged record must not stop the rename of every directory
			} else if err != nil {
				return err
			}
			return f.hearWritersOfTree(ctx, dir, writers)
		})
	}
	return searches.Wait()
}

// hearWriters also passes each file in api.CensusReply.Unlisted to check. That is nil for a regular file, for which a mount can answer though it owes reports elsewhere.
func (f *files) hearWriters(ctx context.Context, file namespace.WritersError, check func(paddock.Inode) error) error {
	var among []paddock.Inode
	if check == nil {
		among = []paddock.Inode{file.Inode}
	}
	questions, ctx := errgroup.WithContext(ctx)
	for _, writer := range file.Writers {
		questions.Go(func() error {
			reply, err := route.Call(ctx, f.store.Router(), paddock.Control, api.Census, &api.CensusRequest{Partition: file.Inode.Partition(), Among: among, Of: writer, Hail: true})
			for i := 0; err == nil && check != nil && i < len(reply.Unlisted); i++ {
				err = check(reply.Unlisted[i])
			}
			return err
		})
	}
	return questions.Wait()
}
