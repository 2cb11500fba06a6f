package wait

import (
	"context"
	"slices"
	"sync"
	"time"
)

// LedgerKey is the key under which a context has the *Ledger of the call that it serves.
type LedgerKey struct{}

// A Ledger says what one call has waited for. No moment is counted twice: waits that overlap go to the one that began first.
type Ledger struct {
	mu      sync.Mutex
	open    int
	since   time.Time
	current int // in entries
	entries []Entry
}

// An Entry is all the waits for one thing.
type Entry struct {
	For   string
	Times int
	Took  time.Duration
}

// A Span is one wait.
type Span struct{ ledger *Ledger }

// Begin notes the start of a wait in the context's ledger, if it has one.
func Begin(ctx context.Context, what string) Span {
	l, _ := ctx.Value(LedgerKey{}).(*Ledger)
	if l == nil {
		return Span{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open++; l.open == 1 {
		if l.current = slices.IndexFunc(l.entries, func(e Entry) bool { return e.For == what }); l.current < 0 {
			l.current, l.entries = len(l.entries), append(l.entries, Entry{For: what})
		}
		l.entries[l.current].Times++
		l.since = time.Now()
	}
	return Span{l}
}

// End notes the end of the wait.
func (s Span) End() {
	if l := s.ledger; l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.open--; l.open == 0 {
			l.entries[l.current].Took += time.Since(l.since)
		}
	}
}

// Entries includes a wait that has not ended.
func (l *Ledger) Entries() []Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	entries := slices.Clone(l.entries)
	if l.open > 0 {
		entries[l.current].Took += time.Since(l.since)
	}
	return entries
}
