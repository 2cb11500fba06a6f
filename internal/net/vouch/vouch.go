// Package vouch lets a mount learn that its change is durable from the followers, half a round trip before the leader could tell it.
//
// The leader answers with a Promise once its own log has the entry. Each follower tells the mount once its log has it.
// The call returns when a majority of the voters, not counting the leader, have done so in the Promise's term. That is the leader's own rule for a commit.
package vouch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// patience is how long a mount waits for the followers, before it asks the leader again.
	patience     = 50 * time.Millisecond
	listenPeriod = time.Second
)

var errUnheard = fmt.Errorf("%w: too few followers have said that they have the change", paddock.ErrUnavailable)

// Listeners are the mounts that a metadata server can reach.
type Listeners struct{ backs sync.Map }

// Serve has mounts register.
func (l *Listeners) Serve(server *wire.Server) {
	listen.Handle(server, func(ctx context.Context, a *Address) (*wire.Empty, error) {
		if back := wire.BackOf(ctx); back != nil {
			if before, _ := l.backs.Swap(a.Mount, back); before != back {
				context.AfterFunc(ctx, func() { l.backs.CompareAndDelete(a.Mount, back) })
			}
		}
		return nil, nil
	})
}

// Tell says that a replica has synced the entry of a call, which it took from the leader of that term.
func (l *Listeners) Tell(to Address, replica, term uint64) {
	if back, ok := l.backs.Load(to.Mount); ok {
		tell.NotifyBack(back.(*wire.Back), &word{to.Call, replica, term})
	}
}

// An Ear is a mount's side.
type Ear struct {
	mount uint64
	calls atomic.Uint64
	open  sync.Map // of chan *word, by call
}

// NewEar keeps the mount registered with the servers until ctx ends.
func NewEar(ctx context.Context, pool *wire.Pool, servers []string) *Ear {
	e, notices := &Ear{mount: rand.Uint64() | 1}, wire.NewServer(nil)
	tell.Handle(notices, func(_ context.Context, w *word) (*wire.Empty, error) {
		if words, ok := e.open.Load(w.Call); ok {
			select {
			case words.(chan *word) <- w:
			default:
			}
		}
		return nil, nil
	})
	pool.Hear(notices)
	go func() {
		for pause := time.Millisecond; wait.For(ctx, pause); pause = min(2*pause, listenPeriod) {
			for _, addr := range servers {
				listen.Notify(pool.To(addr), &Address{Mount: e.mount})
			}
		}
	}()
	return e
}

// Open returns the address for one attempt, and the function that must be given its Promise, or nil.
func (e *Ear) Open() (Address, func(context.Context, *Promise) error) {
	address, words := Address{e.mount, e.calls.Add(1)}, make(chan *word, 16)
	e.open.Store(address.Call, words)
	return address, func(ctx context.Context, p *Promise) error {
		defer e.open.Delete(address.Call)
		if p == nil || p.Term == 0 {
			return nil
		}
		timer := time.NewTimer(patience)
		defer timer.Stop()
		for needed := (len(p.Followers)+1)/2 + 1; needed > 0; {
			select {
			case w := <-words:
				if i := slices.Index(p.Followers, w.Replica); i >= 0 && w.Term == p.Term {
					p.Followers, needed = slices.Delete(p.Followers, i, i+1), needed-1
				}
			case <-timer.C:
				return errUnheard
			case <-ctx.Done():
				return errUnheard
			}
		}
		return nil
	}
}

// A Request asks for a Promise in place of a commit.
type Request struct {
	Address
	Promise
}

type requestKey struct{}

// With returns the context for a transaction that may end in a Promise.
func With(ctx context.Context, r *Request) context.Context {
	return context.WithValue(ctx, requestKey{}, r)
}

// RequestOf returns nil if the transaction must wait for its commit.
func RequestOf(ctx context.Context) *Request {
	r, _ := ctx.Value(requestKey{}).(*Request)
	return r
}
