package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// A leader decides one partition's transactions for one term.
//
// Admitting a transaction is one short step under the mutex: check it against the
// window and the locks, turn its changes into plain writes, and give those to the
// log. The order of admission is therefore the order of the log, and the next
// transaction is checked against this one's writes without waiting for them to commit.
type leader struct {
	store *Store
	term  *host.Term
	ctx   context.Context
	tasks sync.WaitGroup
	// stays has the *pass, by passID, of each part that is in the gate between two attempts.
	stays   sync.Map
	mirrors mirrors
	sparse  sparseStems

	// Reads consult these without the mutex, and they change only with it.
	preparations preparations
	// entering is zero, unless some writes may be in the log and not yet in the window. Their entry is then no earlier than this.
	entering atomicSeq
	// soonest is nil, or no later than the deadline of any uncommitted transaction, even of one that is being admitted.
	soonest atomic.Pointer[time.Time]

	// What every change does with mu held goes through steps. Reads seldom take it, since a batch of steps
	// must wait until each reader that the last batch held up has been given a processor.
	steps  combiner
	mu     sync.Mutex
	over   bool // the term has ended, and tasks takes no more
	window window
	locks  lockTable
	claims map[ticket]*holder
	// prepared holds the parts of other homes' transactions.
	prepared map[txID]*holder
	// attempts are this partition's own transactions that others may have prepared, until their outcome can be read.
	attempts    map[txID]*attempt
	lastAttempt uint64
	// due has, in their order, the uncommitted entries that have a deadline, and perhaps some earlier ones.
	due []dueEntry
	// writes and resolved are scratch.
	writes   raftlog.Writes
	resolved []kv.Pair
}

// The windows take an eighth of the memory if the server leads its share of the partitions.
func newLeader(s *Store, term *host.Term) *leader {
	share := (s.Partitions() + len(s.config.Founders) - 1) / len(s.config.Founders)
	l := &leader{
		store: s, term: term, ctx: term.Context(), locks: newLockTable(),
		claims: map[ticket]*holder{}, prepared: map[txID]*holder{}, attempts: map[txID]*attempt{},
	}
	l.steps.lock, l.mirrors.byStem = &l.mu, map[kv.Key]*mirror{}
	l.window.init(int(s.config.MemoryBytes) / 16 / max(share, 4))
	return l
}

// spawn runs a task that ends with the term. If that is already over, there is nothing for the task to wait for.
func (l *leader) spawn(task func()) {
	l.mu.Lock()
	over := l.over
	if !over {
		l.tasks.Go(task)
	}
	l.mu.Unlock()
	if over {
		task()
	}
}

func (l *leader) wait() {
	<-l.ctx.Done()
	l.mu.Lock()
	l.over = true
	l.mu.Unlock()
	l.tasks.Wait()
}

// An obstacle is what a transaction that lost should wait for before it runs again. It may be nothing.
type obstacle struct {
	holder *holder
	entry  host.Seq
}

// obstacleTo checks a part against the locks, and its reads against the writes up to through.
// It needs the mutex.
func (l *leader) obstacleTo(p *part, through host.Seq, place ticket, preparing bool) (_ obstacle, blocked bool) {
	if len(p.Reads) > 0 && p.Term != l.term.Number {
		return obstacle{}, true
	}
	if h := l.locks.blockerOf(p, place, preparing); h != nil {
		// Its reads are claimed already. Its changes need their turn too, and so must keep away parts that would lock their keys to read.
		for i := 0; place != (ticket{}) && i < len(p.Changes); i++ {
			l.claim(place, read{From: p.Changes[i].Key}, claimedToChange)
		}
		return obstacle{holder: h}, true
	}
	seq := l.window.overwriterOfAny(p.Reads, through)
	return obstacle{entry: seq}, seq != 0
}

func (l *leader) outwait(ctx context.Context, o obstacle) error {
	l.term.Await(ctx, o.entry)
	if o.holder != nil {
		select {
		case <-o.holder.released:
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	if l.ctx.Err() != nil {
		return paddock.ErrNotLeader
	} else if ctx.Err() != nil {
		return paddock.Interrupted(ctx)
	}
	return nil
}

// lose returns errConflict once it is worth running the transaction again.
func (l *leader) lose(ctx context.Context, o obstacle) error {
	if err := l.outwait(ctx, o); err != nil {
		return err
	}
	return errConflict
}

func (l *leader) commit(ctx context.Context, request commitRequest) error {
	home, began := &request.Parts[0], time.Now()
	entered, err := l.enterGate(ctx, home, request.Origin)
	if err != nil {
		return err
	}
	if len(request.Parts) > 1 {
		return l.coordinate(ctx, request, entered, began)
	}
	entry, o, err := l.admit(ctx, home, request.Ticket, nil)
	if err != nil {
		l.stayOrLeave(entered)
		if err == errConflict {
			return l.lose(ctx, o)
		}
		return err
	}
	return l.awaitCommit(ctx, entry, began, entered.leave)
}

func (l *leader) serveCommit(ctx context.Context, request *commitRequest) (*verdict, error) {
	return judge(l.commit(ctx, *request))
}

// awaitCommit is awaitEntry for a transaction that has just been admitted, and counts its stages.
func (l *leader) awaitCommit(ctx context.Context, entry *host.Entry, began time.Time, then func()) error {
	admitted := time.Now()
	err := l.awaitEntry(ctx, entry, then)
	if err == nil {
		l.term.ObserveCommit(entry, began, admitted)
	}
	return err
}

// awaitEntry calls then once the entry is committed or the term is over, even if ctx ends first.
func (l *leader) awaitEntry(ctx context.Context, entry *host.Entry, then func()) error {
	err := entry.Wait(ctx)
	if err == nil {
		then()
		return nil
	}
	l.spawn(func() {
		entry.Wait(context.Background())
		then()
	})
	return err
}
