package usage

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// confirmPatience bounds the wait for the totals to settle before a quota is called full.
const confirmPatience = 500 * time.Millisecond

// A judgement is what a leader has last found of a quota in its partition.
type judgement struct {
	state schema.QuotaState
	// isAnnounced says that every partition has been given that state.
	isAnnounced bool
	path        string
}

func (t *term) makeDue(afresh bool, dirs ...paddock.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, dir := range dirs {
		t.due[dir] = t.due[dir] || afresh
		t.hasDue.Ring()
	}
}

func (t *term) judgeWhenDue() {
	for t.hasDue.Await(t.ctx) {
		t.mu.Lock()
		due := t.due
		t.due = map[paddock.Inode]bool{}
		t.mu.Unlock()
		if err := t.judge(t.ctx, due); err != nil {
			t.trouble("announce the state of a quota", err)
		}
	}
	t.judging <- struct{}{} // for good
	for dir := range t.judged {
		t.forgetGauges(dir)
	}
}

// Announce tells every partition of a quota that has just been set, in a partition that this server leads.
// The leader goes on trying with any that does not answer.
func (k *Keeper) Announce(ctx context.Context, dir paddock.Inode) {
	if t, err := k.termOf(dir.Partition()); err == nil {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		k.hurry(ctx, confirmPatience)
		_ = t.judge(ctx, map[paddock.Inode]bool{dir: true}) // the change of its row has made it due as well
	}
}

// judge compares quotas with their totals. To judge one afresh is to assume nothing of what the partitions have been told.
// Those that fail are made due again.
func (t *term) judge(ctx context.Context, due map[paddock.Inode]bool) error {
	end, err := take(ctx, t.judging)
	if err != nil {
		return err
	}
	defer end()
	var failures []error
	hasHurried := false
	for dir, afresh := range due {
		known := t.judged[dir]
		if known == nil {
			known, afresh = &judgement{}, true
		}
		at, err := t.weighWithin(ctx, dir)
		if err == nil && at.state()&^known.state&schema.Full != 0 && !hasHurried {
			// What has moved within the tree may have arrived by a short path, and not yet have left by a long one.
			t.hurry(ctx, confirmPatience)
			hasHurried = true
			at, err = t.weighWithin(ctx, dir)
		}
		if err == nil {
			err = t.record(ctx, at, known, afresh)
		}
		if err != nil {
			t.makeDue(afresh, dir)
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

func (t *term) weighWithin(ctx context.Context, dir paddock.Inode) (level, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return t.weigh(ctx, dir)
}

func (t *term) record(ctx context.Context, at level, known *judgement, afresh bool) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	state, was := at.state(), known.state
	t.judged[at.id] = known
	if state != was || afresh || !known.isAnnounced {
		known.state, known.isAnnounced = state, false
		if err := t.announce(ctx, at, state); err != nil {
			return err
		}
		levels, err := t.climb(ctx, at.id)
		if err != nil {
			return err
		}
		known.isAnnounced, known.path = true, pathOf(levels)
		t.forgetGauges(at.id)
		if state&^was&schema.Full != 0 {
			t.Log.Warn("a quota is full", "path", known.path, "bytes", at.used.Bytes, "files", at.used.Inodes())
		}
	}
	if state == 0 {
		delete(t.judged, at.id)
	}
	t.setGauges(at, known.path)
	return nil
}

// announce stores the state in the directory's partition, unless the quota has changed again, and has the others copy it.
func (t *term) announce(ctx context.Context, at level, state schema.QuotaState) error {
	err := t.Store.Update(ctx, t.partition, func(tx kv.Tx) error {
		if record := schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(at.id))); limitsOf(record) == limitsOf(at.record) {
			setState(tx, t.partition, at.id, state)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var copies errgroup.Group
	copies.SetLimit(stepsAtOnce)
	for p := range paddock.Partition(len(t.terms)) {
		copies.Go(func() error { return t.copyState(ctx, p, at.id) })
	}
	return copies.Wait()
}

// copyState makes p's copy equal to the original.
func (k *Keeper) copyState(ctx context.Context, p paddock.Partition, dir paddock.Inode) error {
	return k.Store.Update(ctx, p, func(tx kv.Tx) error {
		var state schema.QuotaState
		if k.exists(dir) {
			state = schema.QuotaState(kv.Counter(tx.Get(schema.QuotaStateKey(dir.Partition(), dir))))
		}
		setState(tx, p, dir, state)
		return nil
	})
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

func (t *term) setGauges(at level, path string) {
	if !at.isLimited() {
		t.forgetGauges(at.id)
		return
	}
	limits := at.limits()
	for name, limit := range map[string]api.Limit{"bytes": limits.Bytes, "files": limits.Files} {
		if limit.Max > 0 {
			t.fullness.WithLabelValues(inodeLabel(at.id), strings.ToValidUTF8(path, "?"), name).Set(float64(limit.Used) / float64(limit.Max))
		}
	}
}

func (t *term) forgetGauges(dir paddock.Inode) {
	t.fullness.DeletePartialMatch(prometheus.Labels{"inode": inodeLabel(dir)})
}

func inodeLabel(dir paddock.Inode) string { return strconv.FormatUint(uint64(dir), 10) }
