package lease

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Why an epoch ended.
const (
	reasonExpired   = "its lease ran out"
	reasonLeft      = "it left"
	reasonReplaced  = "a later epoch took its place"
	reasonRequested = "an administrator asked"
)

// rememberFor is how long a fenced epoch stays in the list.
const rememberFor = time.Hour

// longestRoundTrip bounds how long a mount can make "paddock fence" wait.
const longestRoundTrip = 3 * time.Second

func (t *term) leave(ctx context.Context, request *api.LeaveRequest) (*api.LeaveReply, error) {
	tenant, err := t.find(ctx, request.Epoch)
	if err == nil {
		if err = checkHolder(ctx, request.Epoch, tenant.holder); err == nil {
			err = t.fenceNow(ctx, request.Epoch, reasonLeft)
		}
	}
	if err != nil && !errors.Is(err, paddock.ErrFenced) {
		return nil, err
	}
	var record *schema.Epoch
	var name schema.MountName
	err = t.DB.View(ctx, paddock.Control, func(tx kv.Tx) error {
		record = cmp.Or(schema.GetEpoch(tx, request.Epoch), &schema.Epoch{Name: request.Name})
		name = schema.GetMountName(tx, record.Name)
		return nil
	})
	if err != nil {
		return nil, err
	}
	age := t.fenceAge(request.Epoch, record.Name, max(record.Ended, name.FencedAt))
	return &api.LeaveReply{Fence: api.FenceNumber(name.Fence), FenceAge: age, Time: time.Now().UnixNano()}, nil
}

func (t *term) fenceOnRequest(ctx context.Context, request *api.FenceRequest) (*api.FenceReply, error) {
	name, err := t.raiseFence(ctx, request.Epoch)
	if err != nil {
		return nil, err
	}
	reply := &api.FenceReply{RoundTrip: t.roundTripOf(name)}
	return reply, t.fenceNow(ctx, request.Epoch, reasonRequested)
}

// roundTripOf returns the longest that a mount of the name has reported.
func (t *term) roundTripOf(name string) (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, tenant := range t.tenants {
		if tenant.name == name {
			longest = max(longest, tenant.roundTrip)
		}
	}
	for _, m := range t.held {
		if m.name == name {
			longest = max(longest, m.roundTrip)
		}
	}
	return min(longest, longestRoundTrip)
}

func (t *term) fenceNow(ctx context.Context, e paddock.Epoch, reason string) error {
	fenced, err := t.startFence(ctx, e, reason)
	if err != nil {
		return err
	}
	return t.await(ctx, fenced)
}

// startFence returns a channel that is closed once the epoch's fence is recorded.
func (t *term) startFence(ctx context.Context, e paddock.Epoch, reason string) (<-chan struct{}, error) {
	tenant, err := t.find(ctx, e)
	if errors.Is(err, paddock.ErrFenced) {
		already := make(chan struct{})
		close(already)
		return already, nil
	}
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end(e, reason)
	return tenant.fenced, nil
}

// end starts the epoch's fence, unless it is under way. The caller holds t.mu.
func (t *term) end(e paddock.Epoch, reason string) {
	tenant := t.tenants[e]
	if tenant == nil || tenant.ending || t.closed {
		return
	}
	tenant.ending, tenant.fencing.began = true, time.Now()
	t.fences.Go(func() {
		unlisted, recorded := t.fence(e, &tenant.fencing, t.Log.With("name", tenant.name, "epoch", e), reason)
		if !recorded {
			return
		}
		t.mu.Lock()
		if delete(t.tenants, e); unlisted {
			t.beginListing(e)
		}
		close(tenant.fenced)
		lease := tenant.lease
		if t.mu.Unlock(); isUnwarned(reason) {
			t.outlastDelegations(e, lease, 0)
		}
	})
}

// fence takes the steps of a fence, unless the term ends first. Each is safe to repeat, so the next leader simply starts again.
// Two follow the record: the arena manager hands on the epoch's arenas, and listing.go sees to the files that it was writing.
func (t *term) fence(e paddock.Epoch, work *progress, log *slog.Logger, reason string) (unlisted, recorded bool) {
	level := slog.LevelWarn
	if reason == reasonLeft {
		level = slog.LevelDebug
	}
	start := time.Now()
	for _, step := range []struct {
		done string
		take func() error
	}{
		{"lease revoked", func() error { return t.inControl(work, func() error { return t.revoke(e, reason) }) }},
		{"fence installed", func() (err error) {
			if unlisted, err = t.install(e, work, reason); unlisted && err == nil {
				unlisted, err = t.listIfNeededFirst(e, work)
			}
			return err
		}},
		{"fence recorded", func() error { return t.inControl(work, func() error { return t.record(e, unlisted) }) }},
	} {
		if !insist(t.ctx, step.take) {
			return false, false
		}
		log.Log(t.ctx, level, step.done, "because", reason, "after", time.Since(start).Round(time.Millisecond))
	}
	t.recorded.WithLabelValues(reason).Inc()
	return unlisted, true
}

func (t *term) revoke(e paddock.Epoch, reason string) error {
	return t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		if record := schema.GetEpoch(tx, e); record != nil && record.State == schema.Live {
			if reason != reasonLeft {
				t.dateFence(fenceTarget{epoch: e})
			}
			record.State, record.Reason, record.Ended = schema.Fencing, reason, time.Now().UnixNano()
			schema.Put(tx, schema.EpochKey(e), record)
		}
		return nil
	})
}

// install makes every partition, and every block server that is up, refuse the epoch.
// A change that spans partitions compares the Standing in the log that decides it,
// so it too is either decided before the fence or refused.
func (t *term) install(e paddock.Epoch, work *progress, reason string) (wasWriting bool, _ error) {
	var arenas sync.WaitGroup
	defer arenas.Wait()
	arenas.Go(func() { t.FenceArenas(t.ctx, e) })
	var hasIntents atomic.Bool
	err := t.inEachPartition(work, func(p paddock.Partition) error {
		return t.DB.Update(t.ctx, p, func(tx kv.Tx) error {
			schema.Put(tx, schema.StandingKey(p, e), &schema.Standing{Fenced: true, Unwarned: isUnwarned(reason)})
			for _, receipt := range tx.Scan(schema.ReceiptsOf(p, e), api.MaxSlots) {
				tx.Delete(receipt.Key)
			}
			if len(tx.Scan(schema.IntentsOf(p, e), 1)) > 0 {
				hasIntents.Store(true)
			}
			return nil
		})
	})
	return hasIntents.Load(), err
}

func (t *term) record(e paddock.Epoch, unlisted bool) error {
	return t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		record := schema.GetEpoch(tx, e)
		if record == nil || record.State == schema.Fenced {
			return nil
		}
		record.State, record.SilentQuarters, record.Unlisted = schema.Fenced, 0, unlisted
		schema.Put(tx, schema.EpochKey(e), record)
		if paddock.Epoch(schema.Checker.Read(tx, paddock.Control)) == e {
			tx.Delete(schema.Checker.Key(paddock.Control))
		}
		return nil
	})
}

// forgetOldEpochs drops the records of epochs that are long fenced and hold no
// arena, and those of names that were fenced long ago. Standings stay for good. A failure only leaves them for next time.
// It reports whether there may be more.
func (t *term) forgetOldEpochs() (more bool) {
	const atMost = 1000
	t.mu.Lock()
	maps.DeleteFunc(t.fencedAt, func(_ fenceTarget, at time.Time) bool { return time.Since(at) > rememberFor })
	t.mu.Unlock()
	cutoff, forgotten := time.Now().Add(-rememberFor).UnixNano(), 0
	err := t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		forgotten = 0
		eachEpoch(tx, 0, func(e paddock.Epoch, record *schema.Epoch) {
			if forgotten == atMost || record.State != schema.Fenced || record.Unlisted || record.Ended > cutoff || len(tx.Scan(schema.TenuresOf(e), 1)) > 0 {
				return
			}
			forgotten++
			tx.Delete(schema.EpochKey(e))
			if key := schema.LatestEpochKey(record.Holder, record.Name); paddock.Epoch(kv.Counter(tx.Get(key))) == e {
				tx.Delete(key)
			}
		})
		eachName(tx, func(key kv.Key, name *schema.MountName) {
			if forgotten < atMost && name.FencedAt <= cutoff {
				forgotten++
				tx.Delete(key)
			}
		})
		return nil
	})
	if err != nil {
		t.Log.Debug("old epochs kept", "error", err)
	}
	return err == nil && forgotten == atMost
}
