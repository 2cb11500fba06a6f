package host

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

const (
	// An entry takes no more writes once it has reached entryBytes.
	entryBytes = 512 << 10
	// maxBacklogBytes is how much may wait to be committed before Throttle holds writers back.
	maxBacklogBytes = 16 << 20
)

// A Seq counts the entries that one term has written, from 1.
type Seq uint64

// A Term is one spell of this server's leadership of a partition. It begins when
// every entry of earlier terms has been applied here, so until it ends the state
// changes only through Write.
//
// A write is confirmed as soon as it is committed. The state follows later, in
// batches, so whoever reads it must remember the writes after Applied, or call CatchUp.
type Term struct {
	Partition paddock.Partition
	Number    uint64
	// Disk holds the state. It must be held while it is read.
	Disk *disk.Disk
	// Undecided is passed on to Status.
	Undecided atomic.Int64

	group *group
	// serial tells it from the node's other terms, in any partition.
	serial uint64
	ctx    context.Context
	stop   context.CancelFunc
	// The state has all entries up to applied, and none beyond committed.
	applied, committed atomic.Uint64
	// waiting means that the backlog has entries that Raft has not been given.
	waiting atomic.Bool

	comparison comparison

	turns wire.Turns // at mu
	mu    sync.Mutex
	// backlog is the entries after committed, of which Raft has the first proposed.
	backlog []*Entry
	// backlogBytes may be read without the mutex, which every call would otherwise take from the one goroutine that admits.
	backlogBytes atomic.Int64
	// usualBytes is the length of the last entry that was proposed.
	usualBytes int
	proposed   int
	pause      pause
	ended      bool
	quorum     quorum
	// advanced is non-nil while somebody waits for applied to rise.
	advanced chan struct{}
}

// An Entry is writes on their way into the state.
type Entry struct {
	Seq    Seq
	writes raftlog.Writes
	done   chan struct{}
	// isClosed says that it has been offered to Raft, and takes no more writes.
	isClosed bool
	// These are set before done is closed.
	err  error
	ends stageEnds
}

// Wait returns nil once the entry has been committed. ErrNotLeader means that it
// never will be, and ErrUnavailable that it may yet.
func (e *Entry) Wait(ctx context.Context) error {
	select {
	case <-e.done:
		return e.err
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
}

// Context ends when the term does.
func (t *Term) Context() context.Context { return t.ctx }

// Committed returns the last entry whose writer can have been told, which every read from now on must see.
func (t *Term) Committed() Seq { return Seq(t.committed.Load()) }

// Applied returns the last entry that the state is known to have.
func (t *Term) Applied() Seq { return Seq(t.applied.Load()) }

// Lookup returns a copy of the key's value in the state, or nil. That is as of Applied, or of a later entry that is committed. The disk must be held.
func (t *Term) Lookup(key []byte) ([]byte, error) {
	if value, known := t.group.node.recent.find(t.serial, key); known {
		return value, nil
	}
	return t.Disk.Lookup(key)
}

// CatchUp returns nil once the state has all that was committed before the call.
func (t *Term) CatchUp(ctx context.Context) error {
	for wanted := t.Committed(); ; {
		t.mu.Lock()
		if t.advanced == nil {
			t.advanced = make(chan struct{})
		}
		advanced := t.advanced
		t.mu.Unlock()
		if t.Applied() >= wanted {
			return nil
		}
		t.group.node.post(t.group.wakeApplier)
		select {
		case <-advanced:
		case <-t.ctx.Done():
			return paddock.ErrNotLeader
		case <-ctx.Done():
			return paddock.Interrupted(ctx)
		}
	}
}

// Write puts writes, which it copies and which must not be empty, in the next entry.
// They are applied all at once, and after those of every earlier call. It never waits.
func (t *Term) Write(writes raftlog.Writes) (*Entry, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.write(writes)
}

func (t *Term) write(writes raftlog.Writes) (*Entry, error) {
	if t.ended {
		return nil, paddock.ErrNotLeader
	}
	if n := len(t.backlog); n == t.proposed || t.backlog[n-1].isClosed || len(t.backlog[n-1].writes) >= entryBytes {
		t.backlog = append(t.backlog, &Entry{Seq: t.Committed() + Seq(n) + 1, writes: make([]byte, 0, min(t.usualBytes*3/2, entryBytes)), done: make(chan struct{})})
		t.waiting.Store(true)
	}
	if n := t.group.node; !n.syncing.Load() && !n.held.Load() {
		n.inbox.Ring() // otherwise the end of the sync, or of the pause between two rounds, will wake the loop
	}
	e := t.backlog[len(t.backlog)-1]
	e.writes = append(e.writes, writes...)
	t.backlogBytes.Add(int64(len(writes)))
	t.group.node.metrics.transactions.Inc()
	return e, nil
}

// Await returns once the entry has been committed, or the term is over.
func (t *Term) Await(ctx context.Context, seq Seq) {
	t.mu.Lock()
	var e *Entry
	if seq > t.Committed() && !t.ended {
		e = t.backlog[seq-t.Committed()-1]
	}
	t.mu.Unlock()
	if e != nil {
		e.Wait(ctx)
	}
}

// Throttle waits while too much has been written and not yet committed.
func (t *Term) Throttle(ctx context.Context) {
	for t.backlogBytes.Load() > maxBacklogBytes && ctx.Err() == nil {
		t.mu.Lock()
		full, next := t.backlogBytes.Load() > maxBacklogBytes, t.Committed()+1
		t.mu.Unlock()
		if !full {
			return
		}
		t.Await(ctx, next)
	}
}

// propose offers the waiting entries in order until one is refused. It returns how many were taken, and the last of them.
func (t *Term) propose(offer func([]byte) error) (count int, last *Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for now, end := time.Now(), len(t.backlog); t.proposed < end && !t.pause.holdsBack(t.backlog[t.proposed]); t.proposed++ {
		// The mutex is free while Raft copies the entry, or a writer would be woken behind the rest of the loop's turn.
		// A write that came into the entry meanwhile would be confirmed and in no log, so the entry is closed first.
		// Nothing else that is used here can change: only the loop proposes, commits, and ends the term.
		e := t.backlog[t.proposed]
		e.isClosed = true
		t.mu.Unlock()
		err := offer(e.writes)
		if t.mu.Lock(); err != nil {
			break
		}
		count, last = count+1, e
		e.ends[stageProposal], t.usualBytes = now, len(e.writes)
	}
	t.waiting.Store(t.proposed < len(t.backlog))
	return count, last
}

// oldestWait returns how long ago the first entry that is not yet committed was proposed, or zero.
func (t *Term) oldestWait() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.proposed == 0 {
		return 0
	}
	return time.Since(t.backlog[0].ends[stageProposal])
}

// commit tells the writers of the next entry.
func (t *Term) commit() {
	t.mu.Lock()
	e := t.backlog[0]
	t.backlog, t.proposed = t.backlog[1:], t.proposed-1
	t.backlogBytes.Add(-int64(len(e.writes)))
	e.writes = nil
	t.committed.Add(1)
	t.quorum.noteConfirmed(e.ends[stageProposal])
	t.mu.Unlock()
	e.noteCommitted(t.group.committingAttested)
	close(e.done)
}

func (t *Term) noteApplied(through Seq) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.applied.Store(uint64(through))
	if t.advanced != nil {
		close(t.advanced)
		t.advanced = nil
	}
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
	t.ended, t.backlog, t.proposed = true, nil, 0
	t.backlogBytes.Store(0)
	t.quorum.abandon()
}
