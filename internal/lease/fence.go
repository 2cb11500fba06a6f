package lease

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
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

// maxBehind bounds the earlier epochs that one fence ends again. Each costs a commit, and stays in the list for another rememberFor.
const maxBehind = 8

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
	pardons, err := t.pardons(ctx, request.Epoch)
	pardon := pardons[request.Epoch]
	return &api.LeaveReply{Pardon: pardon, FenceAge: t.fenceAge(request.Epoch, pardon)}, err
}

// dateFence must come before the epoch's record changes, so that no pardon is given with the age of an earlier fence.
func (t *term) dateFence(e paddock.Epoch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fencedAt[e] = time.Now()
}

// fenceAge is never zero. It goes by the date only for an earlier leader's fence, since a clock may be set.
func (t *term) fenceAge(e paddock.Epoch, pardon api.Pardon) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at, ours := t.fencedAt[e]; ours {
		return max(time.Since(at), 1)
	}
	return max(time.Since(time.Unix(0, int64(pardon))), time.Since(t.began), 1)
}

func (t *term) fenceOnRequest(ctx context.Context, request *api.FenceRequest) (*api.FenceReply, error) {
	earlier, err := t.heldBehind(ctx, request.Epoch)
	if err != nil {
		return nil, err
	}
	for _, e := range append(earlier, request.Epoch) {
		t.dateFence(e)
		if err := t.voidPardons(ctx, e); err != nil {
			return nil, err
		}
	}
	return nil, t.fenceNow(ctx, request.Epoch, reasonRequested)
}

// heldBehind returns the earlier epochs of e's name whose mounts may be rejoining: at once under another credential, or else when the name is next left free.
func (t *term) heldBehind(ctx context.Context, e paddock.Epoch) (earlier []paddock.Epoch, _ error) {
	err := t.DB.View(ctx, paddock.Control, func(tx store.Tx) error {
		earlier = nil
		if last := schema.GetEpoch(tx, e); last != nil {
			eachEpoch(tx, 0, func(other paddock.Epoch, record *schema.Epoch) {
				if other < e && record.Name == last.Name && record.Nonce != last.Nonce && record.State != schema.Live && record.Reason != reasonLeft {
					earlier = append(earlier, other)
				}
			})
		}
		return nil
	})
	return earlier[max(0, len(earlier)-maxBehind):], err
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
	tenant.ending = true
	t.fences.Go(func() {
		if !t.fence(e, t.Log.With("name", tenant.name, "epoch", e), reason) {
			return
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.tenants, e)
		close(tenant.fenced)
	})
}

// fence takes the steps of a fence, and reports false if the term ended first.
// Each is safe to repeat, so the next leader simply starts again. The last step,
// handing on the epoch's arenas, belongs to the arena manager.
func (t *term) fence(e paddock.Epoch, log *slog.Logger, reason string) bool {
	level := slog.LevelWarn
	if reason == reasonLeft {
		level = slog.LevelDebug
	}
	start := time.Now()
	for _, step := range []struct {
		done string
		take func() error
	}{
		{"lease revoked", func() error { return t.revoke(e, reason) }},
		{"fence installed", func() error { return t.install(e) }},
		{"fence recorded", func() error { return t.record(e) }},
	} {
		if !insist(t.ctx, step.take) {
			return false
		}
		log.Log(t.ctx, level, step.done, "because", reason, "after", time.Since(start).Round(time.Millisecond))
	}
	t.recorded.WithLabelValues(reason).Inc()
	return true
}

func (t *term) revoke(e paddock.Epoch, reason string) error {
	return t.DB.Update(t.ctx, paddock.Control, func(tx store.Tx) error {
		if record := schema.GetEpoch(tx, e); record != nil && record.State == schema.Live {
			if reason != reasonLeft {
				t.dateFence(e)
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
func (t *term) install(e paddock.Epoch) error {
	var group errgroup.Group
	for p := range paddock.Partition(t.DB.Partitions()) {
		group.Go(func() error {
			return t.DB.Update(t.ctx, p, func(tx store.Tx) error {
				schema.Put(tx, schema.StandingKey(p, e), &schema.Standing{Fenced: true})
				for _, receipt := range tx.Scan(schema.ReceiptsOf(p, e), api.MaxSlots) {
					tx.Delete(receipt.Key)
				}
				return nil
			})
		})
	}
	t.FenceArenas(t.ctx, e)
	return group.Wait()
}

func (t *term) record(e paddock.Epoch) error {
	return t.DB.Update(t.ctx, paddock.Control, func(tx store.Tx) error {
		record := schema.GetEpoch(tx, e)
		if record == nil || record.State == schema.Fenced {
			return nil
		}
		record.State = schema.Fenced
		schema.Put(tx, schema.EpochKey(e), record)
		if paddock.Epoch(schema.Checker.Read(tx, paddock.Control)) == e {
			tx.Delete(schema.Checker.Key(paddock.Control))
		}
		return nil
	})
}

// forgetOldEpochs drops the records of epochs that are long fenced and hold no
// arena. Their Standings stay for good. A failure only leaves them for next time.
// It reports whether there may be more.
func (t *term) forgetOldEpochs() (more bool) {
	const atMost = 1000
	t.mu.Lock()
	maps.DeleteFunc(t.fencedAt, func(_ paddock.Epoch, at time.Time) bool { return time.Since(at) > rememberFor })
	t.mu.Unlock()
	cutoff, forgotten := time.Now().Add(-rememberFor).UnixNano(), 0
	err := t.DB.Update(t.ctx, paddock.Control, func(tx store.Tx) error {
		forgotten = 0
		eachEpoch(tx, 0, func(e paddock.Epoch, record *schema.Epoch) {
			if forgotten == atMost || record.State != schema.Fenced || record.Ended > cutoff || len(tx.Scan(schema.TenuresOf(e), 1)) > 0 {
				return
			}
			forgotten++
			tx.Delete(schema.EpochKey(e))
			if key := schema.LatestEpochKey(record.Holder, record.Name); paddock.Epoch(store.Counter(tx.Get(key))) == e {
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
