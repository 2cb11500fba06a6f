package lease

import (
	"cmp"
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A fence overrules every order to rejoin that was given before it. So each fence by an administrator raises a number
// that is stored under the mount's name, an order quotes the number that it knew, and a join with a lower one is refused.
//
// An order may be given where the servers cannot be reached, and so learn the number late. The leader
// therefore also tells how old the last fence is, and an order that is older quotes nothing (FenceAsOf).

func fenceNumber(tx kv.Tx, name string) api.FenceNumber {
	return api.FenceNumber(schema.GetMountName(tx, name).Fence)
}

// raiseFence raises the number of the epoch's name, which it returns. It does nothing if the epoch is not known.
func (t *term) raiseFence(ctx context.Context, e paddock.Epoch) (name string, err error) {
	var forgotten *schema.Epoch
	for key, m := range t.heardHeld() {
		if key.epoch == e {
			forgotten = m.record(key)
		}
	}
	err = t.DB.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		record := cmp.Or(schema.GetEpoch(tx, e), forgotten)
		if record == nil || record.Name == "" {
			return nil
		}
		name = record.Name
		t.dateFence(fenceTarget{name: name})
		now := time.Now().UnixNano()
		last := cmp.Or(schema.Decoded[schema.MountName](tx.Get(schema.MountNameKey(name))), &schema.MountName{}) // damage must not stop a fence
		schema.Put(tx, schema.MountNameKey(name), &schema.MountName{Fence: max(last.Fence+1, t.lastFence.Add(1)), FencedAt: now})
		if record.State != schema.Live {
			record.Ended = now // so that the name stays in the list, and can be fenced again
			schema.Put(tx, schema.EpochKey(e), record)
		}
		return nil
	})
	return name, err
}

// A fenceTarget is what a fence is dated under: either one epoch, or every epoch of a name.
type fenceTarget struct {
	epoch paddock.Epoch
	name  string
}

// dateFence must come before the fence is stored, so that no number is given with the age of an earlier fence.
func (t *term) dateFence(target fenceTarget) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fencedAt[target] = time.Now()
}

// fenceAge goes by the stored date only for an earlier leader's fence, since a clock may be set.
// It is no more than rememberFor, since a fence before that may have been forgotten.
func (t *term) fenceAge(e paddock.Epoch, name string, stored int64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := t.fencedAt[fenceTarget{epoch: e}]
	if ofName := t.fencedAt[fenceTarget{name: name}]; ofName.After(at) {
		at = ofName
	}
	age := time.Since(at)
	if at.IsZero() {
		age = max(time.Since(time.Unix(0, stored)), time.Since(t.began))
	}
	return min(age, rememberFor)
}
