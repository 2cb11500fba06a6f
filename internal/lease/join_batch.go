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
	ctx     context.Context
	record  *schema.Epoch
	request *api.JoinRequest

	decided chan struct{} // closed once the rest are set
	admission
	err error
}

// An admission has the new epoch, and those that must end to make way for it.
type admission struct {
	epoch     paddock.Epoch
	displaced []paddock.Epoch
	fence     api.FenceNumber
	held      bool
}

func (j *joiner) decide(tx kv.Tx) {
	j.admission, j.err = admission{fence: fenceNumber(tx, j.record.Name)}, nil
	if j.held = j.request.Restart && inheritsHold(tx, j.record, j.request.Fence); !j.held {
		j.epoch, j.displaced, j.err = admit(tx, j.record, j.request.Fence)
	}
}

func (t *term) admitInTurn(ctx context.Context, record *schema.Epoch, request *api.JoinRequest) (admission, error) {
	j := &joiner{ctx: ctx, record: record, request: request, decided: make(chan struct{})}
	t.mu.Lock()
	t.joiners = append(t.joiners, j)
	t.mu.Unlock()
	for {
		select {
		case t.joining <- struct{}{}:
			t.admitAll(t.nextJoiners())
			<-t.joining
		case <-j.decided:
			return j.admission, j.err
		case <-ctx.Done():
			return admission{}, ctx.Err()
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
			j.decide(tx)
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
			j.admission, j.err = admission{}, err
		}
		close(j.decided)
	}
}
