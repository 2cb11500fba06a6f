package sim

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// An Answer is a call that a server has dealt with, and whose reply it has yet to send.
type Answer struct {
	Method, Server, Caller string
	Request                any
	Err                    error
	At                     time.Time
}

func (a Answer) String() string {
	return fmt.Sprintf("%s by %s on %s: %v", a.Method, a.Caller, a.Server, a.Err)
}

// Watch shows every Answer to see, which may hurt the cluster before the reply leaves.
func (c *Cluster) Watch(see func(Answer)) (stop func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watchers[&see] = true
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.watchers, &see)
	}
}

func (c *Cluster) tap(name string) func(*wire.Server) {
	return func(server *wire.Server) {
		server.Overhear = func(method string, peer wire.Peer, request any, err error) {
			answer := Answer{method, name, peer.Name, request, err, time.Now()}
			c.mu.Lock()
			watchers := slices.Collect(maps.Keys(c.watchers))
			c.mu.Unlock()
			for _, see := range watchers {
				(*see)(answer)
			}
		}
	}
}

// watchTokens holds block servers to their word in every test: once one has confirmed
// that a token is closed, no write under it may succeed there. Applications cannot
// see this promise broken, because the fence in the store keeps such bytes out of files.
func (c *Cluster) watchTokens() {
	type tenure struct {
		server string
		token  paddock.Token
	}
	var mu sync.Mutex
	closedAt := map[tenure]time.Time{}
	c.Watch(func(a Answer) {
		mu.Lock()
		defer mu.Unlock()
		switch request := a.Request.(type) {
		case *block.CloseRequest:
			if t := (tenure{a.Server, request.Token}); a.Err == nil && closedAt[t].IsZero() {
				closedAt[t] = a.At
			}
		case *block.WriteRequest:
			if closed, ok := closedAt[tenure{a.Server, request.Token}]; ok && a.Err == nil && a.At.After(closed) {
				c.Errorf("fenced: %s wrote under token %d, %v after it had confirmed its end", a.Server, request.Token, a.At.Sub(closed))
			}
		}
	})
}
