package lease

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A rename must know that the writers of its files have lived since it came. Renewals prove that within two periods.
// A mount also leaves one call with the leader, whose answer is a hail. Its next call repeats the roll of that, which proves it in one round trip.
// A mount holds back both while the servers would take a file that lacks bytes for one that is still being written (Request.Vouch).

// hailPatience is how long the rename of a directory waits for every mount, before it looks what the rest are writing.
const hailPatience = 50 * time.Millisecond

// hails is a tenant's part in that. It is guarded by term.mu.
type hails struct {
	wanted, answered uint64        // rolls
	changed          chan struct{} // closed when either does, if anybody waits
}

func (h *hails) next() <-chan struct{} {
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	return h.changed
}

func (h *hails) raise(which *uint64, roll uint64) {
	if roll <= *which {
		return
	}
	if *which = roll; h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

// answerHails runs for as long as the lease does.
func (l *Lease) answerHails() {
	request := &api.HailRequest{Epoch: l.Epoch(), Nonce: l.nonce}
	for {
		err := l.router.DoHeld(l.ctx, paddock.Control, l.Length(), func(ctx context.Context, leader *wire.Client) error {
			reply, err := api.Hail.Call(ctx, leader, request)
			if err == nil {
				request.Roll = reply.Roll
			}
			return err
		})
		if err != nil && !wait.For(l.ctx, l.Length()) { // the renewals hear of a fence
			return
		}
		if l.request.Vouch != nil && !l.request.Vouch(l.ctx) {
			return
		}
	}
}

// holdForHail takes a mount's answer, and keeps its call until another is wanted, or for a lease.
func (t *term) holdForHail(ctx context.Context, request *api.HailRequest) (*api.HailReply, error) {
	tenant, err := t.find(ctx, request.Epoch)
	if err != nil {
		return nil, err
	}
	if err := checkHolder(ctx, request.Epoch, tenant.holder); err != nil || request.Nonce != tenant.nonce {
		return nil, paddock.ErrDenied
	}
	holding, cancel := context.WithTimeout(ctx, t.Length)
	defer cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	h := &tenant.hails
	if request.Roll <= t.roll {
		h.raise(&h.answered, request.Roll)
	}
	for h.wanted <= h.answered && err == nil {
		changed := h.next()
		t.mu.Unlock()
		err = t.await(holding, changed)
		t.mu.Lock()
	}
	return &api.HailReply{Roll: t.roll}, nil
}

// hasAnswered is never true of a tenant whose fence has begun, since that is about to break its intents. It needs term.mu.
//
// A partial report leaves out the partitions in which the mount owes word of a loss. So it answers a hail only for named files, and never for a tree.
func (t *tenant) hasAnswered(roll uint64, question *api.CensusRequest) bool {
	if !question.Hail {
		return !t.ending && max(t.roll, t.partial.roll) >= roll
	}
	return !t.ending && (max(t.roll, t.hails.answered) >= roll || len(question.Among) > 0 && t.partial.answers(roll, question.Partition))
}

// awaitAnswer returns once the epoch has answered the roll, or is no more.
func (t *term) awaitAnswer(ctx context.Context, question *api.CensusRequest, roll uint64) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for tenant := t.tenants[question.Of]; tenant != nil && !tenant.hasAnswered(roll, question); tenant = t.tenants[question.Of] {
		if question.Hail {
			tenant.hails.raise(&tenant.hails.wanted, roll)
		}
		changed, ticked := tenant.hails.next(), t.ticked
		t.mu.Unlock()
		select {
		case <-changed:
		case <-ticked:
		case <-ctx.Done():
		case <-t.ctx.Done():
		}
		if t.mu.Lock(); ctx.Err() != nil || t.ctx.Err() != nil {
			return paddock.ErrUnavailable
		}
	}
	return nil
}

// silent hails every epoch, and returns those that have not answered the roll within hailPatience, or whose files have yet to be listed.
func (t *term) silent(ctx context.Context, roll uint64) []paddock.Epoch {
	ctx, cancel := context.WithTimeout(ctx, hailPatience)
	defer cancel()
	t.mu.Lock()
	epochs := slices.Sorted(maps.Keys(t.tenants))
	for _, e := range epochs {
		t.tenants[e].hails.raise(&t.tenants[e].hails.wanted, roll)
	}
	t.mu.Unlock()
	epochs = slices.DeleteFunc(epochs, func(e paddock.Epoch) bool {
		return t.awaitAnswer(ctx, &api.CensusRequest{Of: e, Hail: true}, roll) == nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(epochs, maps.Keys(t.listings)))))
}
