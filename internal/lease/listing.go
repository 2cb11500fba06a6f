package lease

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// The files that a fenced epoch was writing are listed as incomplete in the directories above them. That takes as long as there are files,
// so it follows the record of the fence, which then says that the epoch is Unlisted. No half file takes a name meanwhile:
//
//   - A file's own rename or link finds its writer's Standing.
//   - A directory's rename asks the keeper about the writers beneath it, and is answered once each of their files has been tried.
//     It is told of those that were set aside.
//
// A keeper of level 1 knows nothing of Unlisted. So while one may yet lead, each file is tried before the fence is recorded.

const listsAfterRecordFrom = 2 // a level

// A listing is that work for one epoch whose fence is recorded. It is guarded by term.mu.
type listing struct {
	progress
	// tried is closed once each file has been listed or set aside.
	tried    chan struct{}
	setAside []kv.Failure[paddock.Inode]
}

// listIfNeededFirst returns whether any file is left for after the record.
func (t *term) listIfNeededFirst(e paddock.Epoch, work *progress) (unlisted bool, _ error) {
	level := 0
	err := t.inControl(work, func() error {
		return t.DB.View(t.ctx, paddock.Control, func(tx kv.Tx) error {
			level = schema.LevelOf(tx, paddock.Control)
			return nil
		})
	})
	if err != nil || level >= listsAfterRecordFrom {
		return true, err
	}
	setAside, err := t.tryEachFile(e, work)
	return err != nil || len(setAside) > 0, err
}

func (t *term) tryEachFile(e paddock.Epoch, work *progress) (setAside []kv.Failure[paddock.Inode], _ error) {
	var mu sync.Mutex
	err := t.inEachPartition(work, func(p paddock.Partition) error {
		failures, err := t.BreakIntents(t.ctx, p, e)
		mu.Lock()
		defer mu.Unlock()
		setAside = append(setAside, failures...)
		return err
	})
	return setAside, err
}

// beginListing is for an epoch that is Unlisted. The caller holds t.mu, and has not let it go since the epoch was a tenant.
func (t *term) beginListing(e paddock.Epoch) {
	l := &listing{progress: progress{began: time.Now()}, tried: make(chan struct{})}
	if t.listings[e] = l; !t.closed {
		t.fences.Go(func() { t.keepListing(e, l) })
	}
}

// keepListing tries what it has set aside again after each lease, until nothing is left.
func (t *term) keepListing(e paddock.Epoch, l *listing) {
	for first := true; ; first = false {
		var setAside []kv.Failure[paddock.Inode]
		if !insist(t.ctx, func() (err error) { setAside, err = t.tryEachFile(e, &l.progress); return err }) {
			return
		}
		t.mu.Lock()
		l.setAside = setAside
		t.mu.Unlock()
		if first {
			close(l.tried)
			for _, failure := range setAside {
				t.Log.Error("could not list a fenced writer's file as incomplete", "epoch", e, "inode", failure.Item, "error", failure.Err)
			}
		}
		if len(setAside) == 0 {
			break
		}
		if !wait.For(t.ctx, t.Length) {
			return
		}
	}
	if insist(t.ctx, func() error { return t.inControl(&l.progress, func() error { return t.noteListed(e) }) }) {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.listings, e)
	}
}

func (t *term) noteListed(e paddock.Epoch) error {
	return t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		if record := schema.GetEpoch(tx, e); record != nil && record.Unlisted {
			record.Unlisted = false
			schema.Put(tx, schema.EpochKey(e), record)
		}
		return nil
	})
}

// awaitListing returns the files that the epoch was writing and that no directory lists, once each has been tried.
func (t *term) awaitListing(ctx context.Context, e paddock.Epoch) (unlisted []paddock.Inode, _ error) {
	t.mu.Lock()
	l := t.listings[e]
	t.mu.Unlock()
	if l == nil {
		return nil, nil
	}
	if err := t.await(ctx, l.tried); err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, failure := range l.setAside {
		unlisted = append(unlisted, failure.Item)
	}
	return unlisted, nil
}
