package delegation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lab/bubble"
)

func TestMain(m *testing.M) { bubble.Main(m) }

const (
	file  paddock.Inode = 7
	lease               = 10 * time.Second
)

// A transcript is a Client that notes what it is asked. The test answers each Delegate, and nobody answers a poll.
type transcript struct {
	*testing.T
	*Holder
	answers chan error

	mu    sync.Mutex
	lines []string
}

func play(t *testing.T, test func(*transcript)) {
	synctest.Test(t, func(t *testing.T) {
		s := &transcript{T: t, answers: make(chan error)}
		s.Holder = NewHolder(t.Context(), s, lease, time.Minute)
		test(s)
	})
}

func (s *transcript) note(line string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lines = append(s.lines, line)
}

// expect takes all that has happened since it was last called, in any order.
func (s *transcript) expect(want ...string) {
	s.Helper()
	time.Sleep(minTurn)
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.Sort(s.lines)
	slices.Sort(want)
	if !slices.Equal(s.lines, want) {
		s.Fatalf("got %q, want %q", s.lines, want)
	}
	s.lines = nil
}

func (s *transcript) Delegate(ctx context.Context, _ paddock.Inode, mode Mode, upgrade bool) (api.Attr, error) {
	if upgrade {
		s.note("upgrade")
	} else {
		s.note([]string{None: "release", Shared: "shared", Exclusive: "exclusive"}[mode])
	}
	select {
	case err := <-s.answers:
		return api.Attr{Version: 5}, err
	case <-ctx.Done():
		return api.Attr{}, ctx.Err()
	}
}

func (s *transcript) Recalls(ctx context.Context, _ paddock.Partition) (*api.RecallsReply, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (s *transcript) Claim(context.Context, paddock.Inode, Mode) (bool, error) { return true, nil }
func (s *transcript) GetAttr(context.Context, paddock.Inode) (api.Attr, time.Time, error) {
	return api.Attr{}, time.Time{}, nil
}
func (s *transcript) Drain(context.Context, paddock.Inode) { s.note("drain") }
func (s *transcript) Recall(paddock.Inode, bool)           { s.note("recall") }
func (s *transcript) Spawn(work func())                    { go work() }

func (s *transcript) beginAcquire(mode Mode) {
	go func() { s.note(fmt.Sprint("acquired: ", s.Acquire(s.Context(), file, mode))) }()
}

// grant answers the call that an Acquire is waiting for.
func (s *transcript) grant(call string) {
	s.Helper()
	s.expect(call)
	s.answers <- nil
	s.expect("acquired: <nil>")
}

func TestADelegationThatMayHaveBeenReleasedIsNotLentAgain(t *testing.T) {
	play(t, func(s *transcript) {
		s.BeginCreate(0)(file)
		s.update(file, func(r *record) { r.held.returning, r.held.draining = true, true })
		end := s.BeginReleasing(file)
		s.beginAcquire(Exclusive)
		s.expect()
		end(Unknown)
		s.expect("release")
		s.answers <- nil
		s.grant("exclusive")
	})
}

func TestTheAnswerToACreateIsNoNewsOfAFileThatHasBeenReleasedSince(t *testing.T) {
	play(t, func(s *transcript) {
		end := s.BeginCreate(0)
		s.beginAcquire(Shared)
		s.grant("shared")
		s.Return(file)
		s.answers <- nil
		s.expect("release")
		end(file)
		s.expect("release")
		s.answers <- nil
		s.beginAcquire(Exclusive)
		s.grant("exclusive")
	})
}

func TestARevokedDelegationIsReturnedBeforeAnotherIsAskedFor(t *testing.T) {
	play(t, func(s *transcript) {
		s.beginAcquire(Shared)
		s.grant("shared")
		s.beginAcquire(Exclusive)
		s.answers <- api.ErrRevoked
		s.expect("upgrade", "recall")
		s.Return(file)
		s.expect("release")
		s.answers <- nil
		s.grant("exclusive")
	})
}

func TestADelegationIsRecalledOnceTheServersAreSilentOrTheFileHasChanged(t *testing.T) {
	for _, doubt := range []func(*transcript){
		func(*transcript) { time.Sleep(api.DelegationsGoodFor(lease)) },
		func(s *transcript) { s.Contradict(file, 6) },
	} {
		play(t, func(s *transcript) {
			s.beginAcquire(Exclusive)
			s.grant("exclusive")
			s.Contradict(file, 5)
			s.expect()
			doubt(s)
			if s.Lent(file) != None {
				s.Error("it is still trusted")
			}
			s.expect("recall")
			s.Return(file)
			s.expect("drain", "release")
		})
	}
}
