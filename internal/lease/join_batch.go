package lease

import (
	"context"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Joins would all conflict on one counter, so they queue. Those that are waiting share a transaction, maxJoinsAtOnce at most.
const maxJoinsAtOnce = 64

// A joiner is one call of admit.
type joiner struct {
	ctx    context.Context
	record *schema.Epoch
	quoted api.FenceNumber

	decided   chan struct{} // closed once the rest are set
	epoch     paddock.Epoch
	displaced []paddock.Epoch
	err       error
}

func (t *term) admitInTurn(ctx context.Context, record *schema.Epoch, quoted api.FenceNumber) (epoch paddock.Epoch, displaced []paddock.Epoch, err error) {
	j := &joiner{ctx: ctx, record: record, quoted: quoted, decided: make(chan struct{})}
	t.mu.Lock()
	t.joiners = append(t.joiners, j)
	t.mu.Unlock()
	for {
		select {
		case t.joining <- struct{}{}:
			t.admitAll(t.nextJoiners())
			<-t.joining
		case <-j.decided:
			return j.epoch, j.displaced, j.err
		case <-ctx.Done():
			return 0, nil, ctx.Err()
		}
	}
}

func (t *term) nextJoiners() (next []*joiner) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.joiners = slices.DeleteFunc(t.joiners, func(j *joiner) bool { return j.ctx.Err() != nil })
	n := min(len(t.joiners), maxJoinsAtOnce)
	next, t.joiners = t.joiners[:n:n], t.joiners[n:]
	return next
}

// admitAll relies on a refusal's changing nothing. If the transaction fails for good, as on one damaged record, each is tried alone.
func (t *term) admitAll(joiners []*joiner) {
	if len(joiners) == 0 {
		return
	}
	err := t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		for _, j := range joiners {
			j.epoch, j.displaced, j.err = admit(tx, j.record, j.quoted)
		}
		return nil
	})
	if err == nil && len(joiners) > 1 {
		_ = t.catchUp(t.ctx) // or each of them would read the records of all
	}
	for _, j := range joiners {
		if err != nil && len(joiners) > 1 && !paddock.Transient(err) {
			t.admitAll([]*joiner{j})
			continue
		}
		if err != nil {
			j.epoch, j.displaced, j.err = 0, nil, err
		}
		close(j.decided)
	}
}
