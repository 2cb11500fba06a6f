package usage

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// confirmPatience bounds the wait for the totals to settle before a quota's state is changed.
	confirmPatience = 500 * time.Millisecond
	quotasAtOnce    = 16
	reviewsAtOnce   = 8
)

// A queue is a set of directories for one goroutine to see to.
type queue struct {
	mu      sync.Mutex
	dirs    map[paddock.Inode]struct{}
	stirred wait.Bell
}

func newQueue() *queue { return &queue{dirs: map[paddock.Inode]struct{}{}, stirred: wait.NewBell()} }

func (q *queue) add(dirs ...paddock.Inode) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, dir := range dirs {
		q.dirs[dir] = struct{}{}
		q.stirred.Ring()
	}
}

func (q *queue) take() []paddock.Inode {
	q.mu.Lock()
	defer q.mu.Unlock()
	dirs := slices.Sorted(maps.Keys(q.dirs))
	q.dirs = map[paddock.Inode]struct{}{}
	return dirs
}

func (t *term) judgeWhenDue() {
	j := t.begin("compare a quota with its total", t.due.add)
	defer j.End()
	for t.due.stirred.Await(t.ctx) {
		dirs := t.due.take()
		j.Do(dirs, func() ([]kv.Failure[paddock.Inode], error) { return t.judge(t.ctx, dirs) })
	}
}

// Announce tells every partition of a quota that has just been set, in a partition that this server leads.
// The leader goes on trying with any that does not answer.
func (k *Keeper) Announce(ctx context.Context, dir paddock.Inode) {
	t, err := k.termOf(dir.Partition())
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	k.hurryTogether(ctx, confirmPatience)
	_, _ = t.judge(ctx, []paddock.Inode{dir}) // the change of its row has it reviewed as well
	for _, tried := range t.tell([]paddock.Inode{dir}) {
		select {
		case <-tried:
		case <-ctx.Done():
		}
	}
}

// judge compares quotas with their totals, and stores the states that have changed. The Lookout hears of those, and so they are copied.
func (t *term) judge(ctx context.Context, dirs []paddock.Inode) ([]kv.Failure[paddock.Inode], error) {
	changed, failures := t.findChanged(dirs)
	if len(changed) == 0 {
		return failures, nil
	}
	end, err := take(ctx, t.judging)
	if err != nil {
		return failures, err
	}
	defer end()
	// A small move within the tree may have gone up by a short path, and not yet by a long one.
	t.hurryTogether(ctx, confirmPatience)
	changed, later := t.findChanged(slices.Collect(maps.Keys(changed)))
	return slices.Concat(failures, later, t.inParallel(slices.Collect(maps.Keys(changed)), func(ctx context.Context, dir paddock.Inode) error {
		return t.Store.Update(ctx, t.partition, func(tx kv.Tx) error {
			if record := schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(dir))); limitsOf(record) == limitsOf(changed[dir].record) {
				setState(tx, t.partition, dir, changed[dir].state())
			}
			return nil
		})
	})), nil
}

// findChanged returns the quotas whose stored states are not what their totals say.
func (t *term) findChanged(dirs []paddock.Inode) (map[paddock.Inode]level, []kv.Failure[paddock.Inode]) {
	changed := map[paddock.Inode]level{}
	return changed, t.inParallel(dirs, func(ctx context.Context, dir paddock.Inode) error {
		at, hasChanged, err := t.compare(ctx, dir)
		t.mu.Lock()
		defer t.mu.Unlock()
		if known, ok := t.reviewed[dir]; ok && err == nil {
			t.setGauges(at, known.path)
		}
		if hasChanged {
			changed[dir] = at
		}
		return err
	})
}

func (t *term) compare(ctx context.Context, dir paddock.Inode) (at level, hasChanged bool, err error) {
	var stored schema.QuotaState
	if at, err = t.weigh(ctx, dir); err == nil {
		err = t.view(ctx, t.partition, func(tx kv.Tx) {
			stored = schema.QuotaState(kv.Counter(kv.Peek(tx, schema.QuotaStateKey(t.partition, dir))))
		})
	}
	return at, err == nil && stored != at.state(), err
}

// inParallel takes a step with each directory.
func (t *term) inParallel(dirs []paddock.Inode, step func(context.Context, paddock.Inode) error) (failures []kv.Failure[paddock.Inode]) {
	var mu sync.Mutex
	var steps errgroup.Group
	steps.SetLimit(quotasAtOnce)
	for _, dir := range dirs {
		steps.Go(func() error {
			if err := t.step(func(ctx context.Context) error { return step(ctx, dir) }); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures = append(failures, kv.Failure[paddock.Inode]{Item: dir, Err: err})
			}
			return nil
		})
	}
	steps.Wait()
	return failures
}

// A review is what a leader has last reported of a quota in its partition.
type review struct {
	state schema.QuotaState
	path  string
}

// reviewInTurn checks quotas that have no known reason to have changed, and finds their paths. No judgement waits for that.
func (t *term) reviewInTurn() {
	j := t.begin("review a quota", t.reviews.add)
	defer j.End()
	for t.reviews.stirred.Await(t.ctx) {
		for dirs := range slices.Chunk(t.reviews.take(), reviewsAtOnce) {
			j.Do(dirs, func() ([]kv.Failure[paddock.Inode], error) { return t.inParallel(dirs, t.review), nil })
		}
	}
}

func (t *term) review(ctx context.Context, dir paddock.Inode) error {
	at, hasChanged, err := t.compare(ctx, dir)
	if hasChanged {
		t.due.add(dir)
	}
	var above []level
	if err == nil {
		above, err = t.climb(ctx, at.parent())
	}
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	was, is := t.reviewed[dir], review{t.told.of(dir), pathOf(append([]level{at}, above...))}
	if is.state&^was.state&schema.Full != 0 {
		t.Log.Warn("a quota is full", "path", is.path, "bytes", at.used.Bytes, "files", at.used.Inodes())
	}
	if was.path != is.path {
		t.setGauges(level{id: dir}, was.path)
	}
	if t.reviewed[dir] = is; at.state() == 0 {
		delete(t.reviewed, dir)
	}
	t.setGauges(at, is.path)
	return nil
}

func (t *term) setGauges(at level, path string) {
	limits := at.limits()
	for name, limit := range map[string]api.Limit{"bytes": limits.Bytes, "files": limits.Files} {
		labels := []string{strconv.FormatUint(uint64(at.id), 10), strings.ToValidUTF8(path, "?"), name}
		if at.isLimited() && limit.Max > 0 {
			t.fullness.WithLabelValues(labels...).Set(float64(limit.Used) / float64(limit.Max))
		} else {
			t.fullness.DeleteLabelValues(labels...)
		}
	}
}

func (t *term) forgetAllGauges() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for dir, known := range t.reviewed {
		t.setGauges(level{id: dir}, known.path)
	}
	clear(t.reviewed)
}
