package host

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
)

const (
	// An entry takes no more writes once it has reached entryBytes.
	entryBytes = 512 << 10
	// maxBacklogBytes is how much may wait to be applied before Throttle holds writers back.
	maxBacklogBytes = 16 << 20
)

// A Seq counts the entries that one term has written, from 1.
type Seq uint64

// A Term is one spell of this server's leadership of a partition. It begins when
// every entry of earlier terms has been applied here, so until it ends the state
// changes only through Write.
type Term struct {
	Partition paddock.Partition
	Number    uint64
	// Disk holds the state. It must be held while it is read.
	Disk *disk.Disk
	// Undecided is passed on to Status.
	Undecided atomic.Int64

	node *node
	ctx  context.Context
	stop context.CancelFunc
	// The state has all entries up to applied, and none beyond applying.
	applied, applying atomic.Uint64
	// waiting means that the backlog has entries that Raft has not been given.
	waiting atomic.Bool

	mu sync.Mutex
	// backlog is the entries after applied, of which Raft has the first proposed.
	backlog      []*Entry
	backlogBytes int
	proposed     int
	ended        bool
	quorum       quorum
}

// An Entry is writes on their way into the state.
type Entry struct {
	Seq    Seq
	writes Writes
	done   chan struct{}
	err    error // set before done is closed
}

// Wait returns nil once the entry has been applied. ErrNotLeader means that it
// never will be, and ErrUnavailable that it may yet.
func (e *Entry) Wait(ctx context.Context) error {
	select {
	case <-e.done:
		return e.err
	case <-ctx.Done():
		return fmt.Errorf("%w: %v", paddock.ErrUnavailable, ctx.Err())
	}
}

// Context ends when the term does.
func (t *Term) Context() context.Context { return t.ctx }

// Applied returns the last entry that every read from now on will see.
func (t *Term) Applied() Seq { return Seq(t.applied.Load()) }

// Applying returns the last entry that any read so far can have seen.
func (t *Term) Applying() Seq { return Seq(t.applying.Load()) }

// Write puts writes, which it copies and which must not be empty, in the next entry.
// They are applied all at once, and after those of every earlier call. It never waits.
func (t *Term) Write(writes Writes) (*Entry, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended {
		return nil, paddock.ErrNotLeader
	}
	if n := len(t.backlog); n == t.proposed || len(t.backlog[n-1].writes) >= entryBytes {
		t.backlog = append(t.backlog, &Entry{Seq: t.Applied() + Seq(n) + 1, done: make(chan struct{})})
		t.waiting.Store(true)
		if n == 0 {
			t.node.inbox.Ring() // otherwise the entries ahead of this one will wake the loop
		}
	}
	e := t.backlog[len(t.backlog)-1]
	e.writes = append(e.writes, writes...)
	t.backlogBytes += len(writes)
	t.node.metrics.transactions.Inc()
	return e, nil
}

// Await returns once the entry has been applied, or it is clear that this term will not apply it.
func (t *Term) Await(ctx context.Context, seq Seq) {
	t.mu.Lock()
	var e *Entry
	if seq > t.Applied() && !t.ended {
		e = t.backlog[seq-t.Applied()-1]
	}
	t.mu.Unlock()
	if e != nil {
		e.Wait(ctx)
	}
}

// Throttle waits while too much has been written and not yet applied.
func (t *Term) Throttle(ctx context.Context) {
	for ctx.Err() == nil {
		t.mu.Lock()
		full, next := t.backlogBytes > maxBacklogBytes, t.Applied()+1
		t.mu.Unlock()
		if !full {
			return
		}
		t.Await(ctx, next)
	}
}

// propose offers the waiting entries in order, until one is refused.
// Unless impatient, it offers none while earlier ones are still on their way.
func (t *Term) propose(impatient bool, offer func([]byte) error) (count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.proposed > 0 && !impatient {
		return 0
	}
	for ; t.proposed < len(t.backlog) && offer(t.backlog[t.proposed].writes) == nil; t.proposed++ {
		count++
	}
	t.waiting.Store(t.proposed < len(t.backlog))
	return count
}

// show runs commit, which puts the next count entries in the state, and tells their writers. A nil Term has none.
func (t *Term) show(count Seq, commit func() error) error {
	if t == nil {
		return commit()
	}
	t.applying.Add(uint64(count))
	if err := commit(); err != nil {
		return err
	}
	t.mu.Lock()
	if t.ended {
		t.mu.Unlock()
		return nil
	}
	shown := t.backlog[:count]
	t.backlog, t.proposed = t.backlog[count:], t.proposed-int(count)
	t.applied.Add(uint64(count))
	for _, e := range shown {
		t.backlogBytes -= len(e.writes)
		e.writes = nil
	}
	t.mu.Unlock()
	for _, e := range shown {
		close(e.done)
	}
	return nil
}

func (t *Term) end() {
	t.stop()
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, e := range t.backlog {
		if e.err = paddock.ErrNotLeader; i < t.proposed {
			e.err = fmt.Errorf("%w: partition %d changed leader", paddock.ErrUnavailable, t.Partition)
		}
		close(e.done)
	}
	t.ended, t.backlog, t.backlogBytes, t.proposed = true, nil, 0, 0
	t.quorum.abandon()
}
