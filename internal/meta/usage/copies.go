package usage

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	statesPerCopy = 64
	// comparisonsAtOnce bounds a term's comparisons of whole lists. Changes are copied beside them.
	comparisonsAtOnce = 4
)

// A link is the copying of one partition's original states to another. Each has its own turns, so one that is absent holds up no other.
type link struct {
	from, to paddock.Partition
	// isWhole is false of the link that copies changes, and true of the one that looks for any difference.
	isWhole bool
}

func (l link) String() string {
	return fmt.Sprintf("the quotas of partition %d in partition %d", l.from, l.to)
}

// An errand is what a link has yet to do.
type errand struct {
	dirs map[paddock.Inode]struct{}
	// tried is closed once an attempt at it has ended.
	tried chan struct{}
}

// tell has every partition copy the states of some of this one's directories. It returns a channel for each that is not known to be absent.
func (t *term) tell(dirs []paddock.Inode) (tried []<-chan struct{}) {
	for p := paddock.Partition(0); int(p) < len(t.terms) && len(dirs) > 0; p++ {
		if p == t.partition {
			continue
		}
		if done := t.send(link{from: t.partition, to: p}, dirs); t.knownAway(p) == nil {
			tried = append(tried, done)
		}
	}
	return tried
}

// compareCopies sees to every link that these rows of the partition belong to.
func (t *term) compareCopies(rows []kv.Key) {
	sources := map[paddock.Partition]bool{}
	for _, k := range rows {
		sources[inodeOf(k).Partition()] = true
	}
	for from := range sources {
		if from != t.partition {
			t.send(link{from, t.partition, true}, nil)
		}
	}
	for to := paddock.Partition(0); int(to) < len(t.terms) && sources[t.partition]; to++ {
		if to != t.partition {
			t.send(link{t.partition, to, true}, nil)
		}
	}
}

func (t *term) send(l link, dirs []paddock.Inode) (tried <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.note(l, dirs)
	t.start(l)
	return e.tried
}

// note needs mu.
func (t *term) note(l link, dirs []paddock.Inode) *errand {
	e := t.errands[l]
	if e == nil {
		e = &errand{dirs: map[paddock.Inode]struct{}{}, tried: make(chan struct{})}
		t.errands[l] = e
	}
	for _, dir := range dirs {
		e.dirs[dir] = struct{}{}
	}
	return e
}

// start needs mu.
func (t *term) start(l link) {
	if e := t.errands[l]; e != nil && !t.running[l] && !t.copying.IsAside(l) && t.ctx.Err() == nil {
		delete(t.errands, l)
		t.running[l] = true
		t.duties.Go(func() { t.runErrand(l, e) })
	}
}

func (t *term) resumeLinks(links ...link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range links {
		t.start(l)
	}
}

func (t *term) runErrand(l link, e *errand) {
	left, err := slices.Sorted(maps.Keys(e.dirs)), error(nil)
	if l.isWhole {
		left, err = t.differences(l)
	}
	if err == nil {
		left, err = t.copyStates(l, left)
	}
	t.copying.Note(err, l)
	close(e.tried)
	t.mu.Lock()
	defer t.mu.Unlock()
	if delete(t.running, l); err != nil {
		t.note(l, left)
	}
	t.start(l)
}

// differences returns the directories whose copies may differ from their originals.
func (t *term) differences(l link) ([]paddock.Inode, error) {
	end, err := take(t.ctx, t.comparing)
	if err != nil {
		return nil, err
	}
	defer end()
	differ := map[paddock.Inode]int64{}
	for _, p := range []paddock.Partition{l.from, l.to} {
		rows := schema.QuotaStates.Between(p, uint64(paddock.MakeInode(l.from, 0)), uint64(paddock.MakeInode(l.from+1, 0))-1)
		for more := int(p) < len(t.terms); more; {
			var page []kv.Pair
			err := t.step(func(ctx context.Context) error {
				return t.view(ctx, p, func(tx kv.Tx) { page = tx.Scan(rows, statesPerRead) })
			})
			if err != nil {
				return nil, err
			}
			for _, row := range page {
				differ[inodeOf(row.Key)] ^= kv.Counter(row.Value)
			}
			if more = len(page) == statesPerRead; more {
				rows = rows.After(page[len(page)-1].Key)
			}
		}
	}
	maps.DeleteFunc(differ, func(_ paddock.Inode, difference int64) bool { return difference == 0 })
	return slices.Sorted(maps.Keys(differ)), nil
}

// copyStates makes the copies equal to their originals, and returns those that are left.
func (t *term) copyStates(l link, dirs []paddock.Inode) (left []paddock.Inode, _ error) {
	far := l.to
	if far == t.partition && int(l.from) < len(t.terms) {
		far = l.from
	}
	for ; len(dirs) > 0; dirs = dirs[min(len(dirs), statesPerCopy):] {
		err := t.step(func(ctx context.Context) error {
			return t.reach(far, func() error {
				return t.Store.Update(ctx, l.to, func(tx kv.Tx) error {
					t.copyIn(tx, l, dirs[:min(len(dirs), statesPerCopy)])
					return nil
				})
			})
		})
		if err != nil {
			return dirs, err
		}
	}
	return nil, nil
}

func (t *term) copyIn(tx kv.Tx, l link, dirs []paddock.Inode) {
	var keys []kv.Key
	for _, dir := range dirs {
		if keys = append(keys, schema.QuotaStateKey(l.to, dir)); t.exists(dir) {
			keys = append(keys, schema.QuotaStateKey(l.from, dir))
		}
	}
	kv.Prefetch(tx, keys)
	for _, dir := range dirs {
		var state schema.QuotaState
		if t.exists(dir) {
			state = schema.QuotaState(kv.Counter(tx.Get(schema.QuotaStateKey(l.from, dir))))
		}
		setState(tx, l.to, dir, state)
	}
}

func setState(tx kv.Tx, p paddock.Partition, dir paddock.Inode, state schema.QuotaState) {
	switch key := schema.QuotaStateKey(p, dir); {
	case kv.Counter(tx.Get(key)) == int64(state):
	case state == 0:
		tx.Delete(key)
	default:
		tx.Put(key, kv.CounterValue(int64(state)))
	}
}
