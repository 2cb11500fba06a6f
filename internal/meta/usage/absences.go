package usage

import (
	"context"
	"errors"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
)

const (
	// stepTimeout bounds one step of background work. The partition that it waits for is then asked whether it is there at all.
	stepTimeout = 2 * time.Second
	// A partition counts as absent for absenceLife after it last left that question unanswered. The jobs that wait for it ask more often.
	absenceLife = 3 * time.Second
)

// An unreached is an outage that one partition may be to blame for.
type unreached struct {
	error
	partition paddock.Partition
}

func (u unreached) Unwrap() error { return u.error }

// reach runs work that needs p. It fails at once while p is known to be absent, so that an outage costs each server one wait.
func (k *Keeper) reach(p paddock.Partition, work func() error) error {
	if away := k.knownAway(p); away != nil {
		return away
	}
	err := work()
	if paddock.Transient(err) {
		return unreached{err, p}
	}
	return err
}

// view runs a function that only peeks. No write depends on how fresh its result is.
func (k *Keeper) view(ctx context.Context, p paddock.Partition, peek func(kv.Tx)) error {
	return k.reach(p, func() error {
		return k.Store.View(kv.TrustingClocks(ctx), p, func(tx kv.Tx) error {
			peek(tx)
			return nil
		})
	})
}

// step returns a *job.Away if the work has failed for want of a partition.
func (t *term) step(work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.ctx, stepTimeout)
	defer cancel()
	err := work(ctx)
	if u, ok := errors.AsType[unreached](err); ok && u.partition != t.partition {
		if away := t.away(u.partition); !away.IsBack(t.ctx) {
			return away
		}
	}
	return err
}

func (k *Keeper) knownAway(p paddock.Partition) *job.Away {
	if at := k.silentAt[p].Load(); at != nil && time.Since(*at) < absenceLife && k.terms[p].Load() == nil {
		return k.away(p)
	}
	return nil
}

// away returns an error whose looks for p are remembered.
func (k *Keeper) away(p paddock.Partition) *job.Away {
	plain := job.PartitionAway(k.Store, p)
	return &job.Away{Who: plain.Who, IsBack: func(ctx context.Context) bool {
		isBack := plain.IsBack(ctx)
		if isBack {
			k.silentAt[p].Store(nil)
		} else if ctx.Err() == nil {
			k.silentAt[p].Store(new(time.Now()))
		}
		return isBack
	}}
}
