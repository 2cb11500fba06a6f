package usage

import (
	"context"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// news is what a partition has been told of every quota. It is never changed once it is in use.
type news struct {
	states map[paddock.Inode]schema.QuotaState
	// any has each bit that some state has.
	any schema.QuotaState
}

// followStates keeps the term's news equal to the partition's rows. The backlog offers every row again from time to time,
// and each is then checked against its source. That mends what a salvage, or a leader that died halfway, has left.
func (t *term) followStates() {
	rows := t.Lookout.Follow(t.ctx, t.Store, t.partition, schema.QuotaStates)
	for t.ctx.Err() == nil {
		keys, scanning := rows.Take(t.ctx)
		switch err := t.learn(keys); {
		case err != nil:
			rows.Add(keys...)
			t.trouble("read the states of quotas", err)
		case scanning:
			wait.For(t.ctx, roundPause)
		default:
			rows.Await(t.ctx)
		}
	}
}

func (t *term) learn(keys []kv.Key) error {
	if len(keys) == 0 {
		return nil
	}
	next := &news{states: map[paddock.Inode]schema.QuotaState{}}
	maps.Copy(next.states, t.told.Load().states)
	err := t.view(t.ctx, t.partition, func(tx kv.Tx) {
		for _, k := range keys {
			next.states[inodeOf(k)] = schema.QuotaState(kv.Counter(kv.Peek(tx, schema.QuotaStateKey(t.partition, inodeOf(k)))))
		}
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(next.states, func(_ paddock.Inode, state schema.QuotaState) bool { return state == 0 })
	for _, state := range next.states {
		next.any |= state
	}
	t.told.Store(next)

	ctx, cancel := context.WithTimeout(t.ctx, stepTimeout)
	defer cancel()
	var checks errgroup.Group
	checks.SetLimit(stepsAtOnce)
	for _, k := range keys {
		if dir := inodeOf(k); dir.Partition() == t.partition {
			t.makeDue(true, dir)
		} else {
			checks.Go(func() error { return t.copyState(ctx, t.partition, dir) })
		}
	}
	return checks.Wait()
}

// newsIn returns no news of a partition that this server does not lead.
func (k *Keeper) newsIn(p paddock.Partition) news {
	if t, err := k.termOf(p); err == nil {
		return *t.told.Load()
	}
	return news{}
}

// Room returns what the leader of the control partition adds to the Room that it tells the mounts of.
func (k *Keeper) Room() api.Room {
	if k.newsIn(paddock.Control).any&schema.BytesFull != 0 {
		return api.QuotaFull
	}
	return 0
}
