package lease

import (
	"context"
	"maps"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// The servers do not know who has a file mapped, so the search for a mutex's owner asks every epoch. See mount/page_mutexes.go.

const (
	// maxSearches bounds the questions in a renewal.
	maxSearches = 32
	// searchTicks leaves time to fence a dead node. An epoch of level 1 never answers.
	searchTicks = 3 * ticksPerLease
)

// An ownerSearch is guarded by term.mu, until done is closed.
type ownerSearch struct {
	roll        uint64
	newest      paddock.Epoch // a later one cannot have had the mutex as the search began
	denied      map[paddock.Epoch]bool
	ticks       int
	found, gone bool
	done        chan struct{}
}

// findOwner goes only by a search that began after the call. Callers that wait for an earlier one to end share the next.
func (t *term) findOwner(ctx context.Context, owner *api.MutexOwner) (*api.FindOwnerReply, error) {
	if err := t.catchUp(ctx); err != nil {
		return nil, err
	}
	t.mu.Lock()
	came := t.roll
	t.mu.Unlock()
	for {
		s := t.searchFor(*owner)
		if s == nil {
			return &api.FindOwnerReply{}, nil
		}
		if err := t.await(ctx, s.done); err != nil {
			return nil, err
		}
		if s.roll > came {
			return &api.FindOwnerReply{Gone: s.gone}, nil
		}
	}
}

// searchFor begins one unless it is under way. It returns nil if there are too many.
func (t *term) searchFor(owner api.MutexOwner) *ownerSearch {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.searches[owner] == nil && len(t.searches) < maxSearches {
		t.roll++
		t.searches[owner] = &ownerSearch{roll: t.roll, newest: t.newest, denied: map[paddock.Epoch]bool{}, done: make(chan struct{})}
	}
	return t.searches[owner]
}

// exchangeOwners takes an epoch's answers, and returns what it has yet to answer. It needs t.mu.
func (t *term) exchangeOwners(e paddock.Epoch, answers []api.OwnerAnswer) (questions []api.OwnerQuestion) {
	for owner, s := range t.searches {
		for _, answer := range answers {
			if answer.Roll == s.roll {
				s.denied[e], s.found = answer.Absent, s.found || !answer.Absent
			}
		}
		if !s.denied[e] && !s.found {
			questions = append(questions, api.OwnerQuestion{Roll: s.roll, Owner: owner})
		}
	}
	return questions
}

// tickSearches needs t.mu.
func (t *term) tickSearches() {
	for owner, s := range t.searches {
		s.gone = !s.found
		for e := range t.tenants {
			s.gone = s.gone && (e > s.newest || s.denied[e])
		}
		if s.ticks++; s.gone || s.found || s.ticks > searchTicks {
			delete(t.searches, owner)
			close(s.done)
		}
	}
}

// ownerLooks has, by roll, a holder's answer to each open question. That is nil until its look has ended.
type ownerLooks map[uint64]*atomic.Pointer[api.OwnerAnswer]

// hear never waits, since renewals must go on.
func (looks ownerLooks) hear(questions []api.OwnerQuestion, mayHave func(api.MutexOwner) bool) {
	open := map[uint64]bool{}
	for _, q := range questions {
		if open[q.Roll] = true; looks[q.Roll] == nil {
			answer := new(atomic.Pointer[api.OwnerAnswer])
			looks[q.Roll] = answer
			go func() { answer.Store(&api.OwnerAnswer{Roll: q.Roll, Absent: mayHave == nil || !mayHave(q.Owner)}) }()
		}
	}
	maps.DeleteFunc(looks, func(roll uint64, _ *atomic.Pointer[api.OwnerAnswer]) bool { return !open[roll] })
}

func (looks ownerLooks) answers() (ended []api.OwnerAnswer) {
	for _, look := range looks {
		if answer := look.Load(); answer != nil {
			ended = append(ended, *answer)
		}
	}
	return ended
}
