package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// followPause is how often a Bystander asks for newer marks.
const followPause = 2 * time.Second

// ErrWentBack ends a mount's use of servers that have lost what it has seen.
var ErrWentBack = fmt.Errorf("the servers have been put back to a time before what this mount has seen; mount it again: %w", paddock.ErrFenced)

// Confront shows a metadata server what a Bystander has seen. It is answered once the server has judged its disk.
var Confront = wire.Method[Sighting, Verdict]{ID: 801, Name: "witness.Confront", Roles: paddock.AnyRole}

// Judge answers Confront for this witness's own server. Only the control partition's leader gives newer marks.
func (w *Witness) Judge(seen *Sighting, leads bool) (*Verdict, error) {
	known, s := w.latest.Load(), w.self.Load()
	switch {
	case s == nil:
		return nil, fmt.Errorf("the server is starting again: %w", paddock.ErrUnavailable)
	case w.Founding().Conflicts(Founding(seen.Founding)):
		return nil, fmt.Errorf("%s has a disk from another founding: %w", s.name, paddock.ErrUnavailable)
	case len(seen.Marks) > 0 && seen.Incarnation < known.Incarnation || s.lineage.Abandons(seen.Marks[s.name]):
		return &Verdict{WentBack: true}, nil
	case seen.Incarnation > known.Incarnation:
		return nil, fmt.Errorf("%s has yet to hear of a restore: %w", s.name, paddock.ErrUnavailable)
	case !leads:
		return &Verdict{}, nil
	}
	marks := Recorded{s.name: s.mark()}
	maps.Copy(marks, known.Seen)
	return &Verdict{Newer: Sighting{known.Founding, known.Incarnation, marks}}, nil
}

// A Bystander is a mount's memory of the recorded marks. If all servers are put back together, only it knows better.
//
// It cannot give them back what they lost, nor stop them, since the operator may have meant it. But all that the mount
// holds is then of a history that they have abandoned: its epoch, its locks, the bytes that it has stored, and the
// versions of files that its caches go by. So it confronts every server that it connects to, before any other call.
type Bystander struct {
	router *route.Router
	// wentBack is called when a server says so.
	wentBack func()

	mu   sync.Mutex
	seen Sighting // its Marks are never changed in place
}

// NewBystander returns one that has seen nothing.
func NewBystander(router *route.Router, wentBack func()) *Bystander {
	return &Bystander{router: router, wentBack: wentBack}
}

// Follow keeps the marks up to date until ctx ends.
func (b *Bystander) Follow(ctx context.Context) {
	for ok := true; ok; ok = wait.For(ctx, followPause) {
		if leader := b.router.ToLeader(paddock.Control); leader != nil {
			asking, cancel := context.WithTimeout(ctx, callTimeout)
			if verdict, err := b.confront(asking, leader, b.sighting()); err == nil {
				b.note(verdict.Newer)
			}
			cancel()
		}
	}
}

// Greet is a wire.Greeting. A trial of a backup and its original each lack boots that the other has, so neither judges the other's mounts.
func (b *Bystander) Greet(ctx context.Context, server *wire.Client) error {
	seen := b.sighting()
	if len(seen.Marks) == 0 {
		return nil
	}
	if isOurs, err := b.router.IsOurs(ctx, server); !isOurs {
		return err
	}
	_, err := b.confront(ctx, server, seen)
	// After any other refusal the connection must end, or it would serve unjudged once the server admits callers.
	if errors.Is(err, paddock.ErrNotServed) {
		return nil // a block server has a founder's address now
	}
	return err
}

func (b *Bystander) confront(ctx context.Context, server *wire.Client, seen Sighting) (*Verdict, error) {
	verdict, err := Confront.Call(ctx, server, &seen)
	if err == nil && verdict.WentBack {
		b.wentBack()
		return nil, ErrWentBack
	}
	return verdict, err
}

func (b *Bystander) sighting() Sighting {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.seen
}

func (b *Bystander) note(newer Sighting) {
	if len(newer.Marks) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for server, mark := range b.seen.Marks {
		if mark.Count > newer.Marks[server].Count {
			newer.Marks[server] = mark
		}
	}
	b.seen = newer
}
