package block

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/paddockfs/paddock"
)

// A gate decides who may append.
//
// It is kept only in memory, and starts with every token refused. So a restart is
// a fence on every tenure, whatever disk the server comes back with, and there is no
// stored fence that an old disk could forget. An Open is meant for one run of the
// server, so one that was held up in the network cannot undo this.
type gate struct {
	mu    sync.Mutex
	doors map[paddock.ArenaID]*door
	// floor stands in for the doors of dropped arenas: no token up to it can be opened.
	floor paddock.Token
	// openDoors are those whose tenure is open.
	openDoors map[*door]bool
}

// A door is the way into one arena.
type door struct {
	closedThrough paddock.Token
	// The latest tenure. It is open if token is greater than closedThrough.
	token  paddock.Token
	holder string
	start  uint64
	// writes is how many were admitted under token and have not finished.
	writes  int
	drained chan struct{} // non-nil while a close waits
}

func (d *door) isOpen() bool { return d.token > d.closedThrough }

func badToken(arena paddock.ArenaID, token paddock.Token) error {
	return fmt.Errorf("arena %d, token %d: %w", arena, token, paddock.ErrBadToken)
}

func (g *gate) door(arena paddock.ArenaID) *door {
	d := g.doors[arena]
	if d == nil {
		d = &door{closedThrough: g.floor}
		g.doors[arena] = d
	}
	return d
}

func (g *gate) open(request *OpenRequest) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.door(request.Arena)
	switch {
	case request.Token <= d.closedThrough:
		return badToken(request.Arena, request.Token)
	case request.Token == d.token:
		return nil
	case d.isOpen() || d.writes > 0:
		return fmt.Errorf("arena %d is still held under token %d: %w", request.Arena, d.token, paddock.ErrBadToken)
	}
	d.token, d.holder, d.start = request.Token, request.Holder, request.Start
	g.openDoors[d] = true
	return nil
}

// admit lets a write in. The caller must call leave once the write is synced or has failed.
func (g *gate) admit(request *WriteRequest, caller string) (*door, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.doors[request.Arena]
	if d == nil || request.Token != d.token || !d.isOpen() || request.Offset < d.start {
		return nil, badToken(request.Arena, request.Token)
	}
	if caller != d.holder {
		return nil, fmt.Errorf("arena %d is not lent to %s: %w", request.Arena, caller, paddock.ErrDenied)
	}
	d.writes++
	return d, nil
}

func (g *gate) leave(d *door) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if d.writes--; d.writes == 0 && d.drained != nil {
		close(d.drained)
		d.drained = nil
	}
}

// close refuses the token and every lesser one. If writes that they let in are
// under way, it returns a channel that is closed when the last has left.
func (g *gate) close(arena paddock.ArenaID, token paddock.Token) (drained <-chan struct{}, uninterrupted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.door(arena)
	if d.token <= token {
		delete(g.openDoors, d)
	}
	d.closedThrough = max(d.closedThrough, token)
	if d.token > token {
		return nil, false
	}
	if d.writes > 0 && d.drained == nil {
		d.drained = make(chan struct{})
	}
	return d.drained, d.token == token
}

// forget shuts the door of an arena that is dropped.
func (g *gate) forget(arena paddock.ArenaID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.door(arena)
	delete(g.openDoors, d)
	d.closedThrough, d.token = max(d.closedThrough, d.token), 0
	g.floor = max(g.floor, d.closedThrough)
	if d.writes == 0 { // otherwise a close must still find them, and wait
		delete(g.doors, arena)
	}
}

// tenure returns the token that opens the arena, or 0, and the offset from which its holder may write.
func (g *gate) tenure(arena paddock.ArenaID) (token paddock.Token, start uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if d := g.doors[arena]; d != nil && d.isOpen() {
		return d.token, d.start
	}
	return 0, ArenaBytes
}

func (g *gate) tenures() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.openDoors)
}

// oldestToken returns the least that is open, or 0.
func (g *gate) oldestToken() (oldest paddock.Token) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for d := range g.openDoors {
		oldest = min(cmp.Or(oldest, d.token), d.token)
	}
	return oldest
}

func (g *gate) newArenasFloor() paddock.Token {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.floor
}
