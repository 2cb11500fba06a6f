package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// The kernel names a file's last close only after that has published the file, so the removal of the intent would be one more commit.
// It waits a moment for another change in its partition to take it along, such as the file's rename or the next create.
// If the file is written again meanwhile, as by the next "echo >>log", the intent need be neither removed nor stored.

// lingerFor is that moment. If the mount dies in it, a whole file is taken for incomplete.
const lingerFor = 10 * time.Millisecond

// lingering has the drafts of one life whose intents wait so. Each keeps its file in use, so that a later open finds the same draft.
type lingering struct {
	mu     sync.Mutex
	drafts map[*draft]*time.Timer
}

// lingerIfDue is dropIntentIfDue for a release. It needs file.mu, and reports whether it has taken over a use of the file.
func (d *draft) lingerIfDue() bool {
	if !d.intent.stored || d.failure() != nil || d.needsIntent(0) {
		d.dropIntentIfDue()
		return false
	}
	l := &d.life.lingering
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.drafts[d] != nil {
		return false
	}
	if l.drafts == nil {
		l.drafts = map[*draft]*time.Timer{}
	}
	l.drafts[d] = time.AfterFunc(lingerFor, func() { l.end(func(other *draft) bool { return other == d }) })
	return true
}

func (l *lingering) take(most int, chosen func(*draft) bool) (taken []*draft) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for d := range l.drafts {
		if chosen(d) {
			taken = append(taken, d)
		}
	}
	slices.SortFunc(taken, func(a, b *draft) int { return cmp.Compare(a.file.inode, b.file.inode) })
	taken = taken[:min(len(taken), most)]
	for _, d := range taken {
		l.drafts[d].Stop()
		delete(l.drafts, d)
	}
	return taken
}

// end has the intents removed by calls of their own.
func (l *lingering) end(chosen func(*draft) bool) {
	for _, d := range l.take(math.MaxInt, chosen) {
		d.endLingering()
	}
}

func (d *draft) endLingering() {
	d.file.mu.Lock()
	d.dropIntentIfDue()
	d.file.mu.Unlock()
	d.file.client.files.release(d.file)
}

// outlastWiderIntent keeps a writer that begins within the file from taking over a finished writer's intent, which has no bound and cannot be given one.
// If that is not removed in time, the write goes on under it.
func (d *draft) outlastWiderIntent(ctx context.Context, reach uint64) {
	d.file.mu.Lock()
	isWider := reach < d.file.attr.Size && d.intent.within == 0 && d.failure() == nil && d.dropIntentIfDue()
	d.file.mu.Unlock()
	if isWider {
		d.awaitReport(ctx)
	}
}

// carry returns the files whose intents a change in p is to remove. End must be told whether that has succeeded.
func (l *lingering) carry(p paddock.Partition, change api.Routine) (files []paddock.Inode, end func(removed bool)) {
	var carried []*draft
	for _, d := range l.take(api.MaxFinished, func(d *draft) bool { return d.file.inode.Partition() == p && d.mayGoWith(change) }) {
		if d.beginCarriedRemoval() {
			carried, files = append(carried, d), append(files, d.file.inode)
		} else {
			d.endLingering()
		}
	}
	return files, func(removed bool) {
		for _, d := range carried {
			if removed {
				d.noteIntent(false)
			}
			<-d.publishing
			d.endLingering()
		}
	}
}

// mayGoWith keeps a file from waiting with the rename or the link of another, which may take until the fence of that one's writer.
func (d *draft) mayGoWith(change api.Routine) bool {
	switch r := change.(type) {
	case *api.LinkRequest:
		return r.Inode == d.file.inode
	case *api.RenameRequest:
		name := d.createdAs.Load()
		return r.Source == d.file.inode || name != nil && *name == schema.Link{Dir: r.FromDir, Name: r.FromName}
	}
	return true
}

// beginCarriedRemoval takes the draft's turn, as inTurn does, if that is free and the removal is still due.
func (d *draft) beginCarriedRemoval() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if !d.intent.stored || d.failure() != nil || d.needsIntent(0) || d.intent.storing > 0 {
		return false
	}
	select {
	case d.publishing <- struct{}{}:
		d.intent.stored = false
		return true
	default:
		return false
	}
}
