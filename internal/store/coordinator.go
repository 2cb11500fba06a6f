package store

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// A transaction that spans partitions is coordinated by the leader of its home.
//
//  1. Each other partition checks its part, and logs it as prepared.
//  2. Home checks its own part, and logs its changes together with a decision.
//     That entry is the commit, and the caller is answered.
//  3. Each other partition logs its changes and forgets the part.
//  4. Home forgets the decision.
//
// An abort is never logged at home. Only the leader that named an attempt can
// commit it, and only while it has the attempt in memory. So an attempt that a
// confirmed leader neither has in memory nor finds a decision for is aborted for
// good. Whoever leads a partition with a prepared part asks; whoever leads a
// partition with a decision carries on from step 3.

const (
	// inquiryPatience is how long an attempt may go on after a prepared part has asked about it.
	inquiryPatience = time.Second
	// abortTimeout bounds the effort to tell of an abort. Whoever does not hear will ask.
	abortTimeout = time.Second
)

// An attempt is a commit that is under way.
type attempt struct {
	giveUp context.CancelFunc
	// settled is closed once the log shows whether there is a decision, or the term is over.
	settled chan struct{}
}

func (id txID) key(p paddock.Partition, table byte) kv.Key {
	rest, _ := binary.Append(nil, binary.BigEndian, id)
	return ownKey(p, table, rest...)
}

func (l *leader) coordinate(ctx context.Context, request commitRequest, entered pass, began time.Time) error {
	home, others := &request.Parts[0], request.Parts[1:]
	ready := func(p *part) error {
		return l.store.clear(ctx, &partRequest{Part: *p, Ticket: request.Ticket, Origin: request.Origin})
	}
	// One partition must not sit prepared while another waits at its gate, or for a leader.
	if len(others) > 1 {
		if err := eachPart(others, ready); err != nil {
			l.stayOrLeave(entered)
			return err
		}
	}
	if hasPassed(deadlineOf(ctx)) { // it could only hold up others
		l.stayOrLeave(entered)
		return ErrExpired
	}
	id, preparing, settled := l.beginAttempt(ctx)
	var d decision
	for _, p := range others {
		d.Others = append(d.Others, p.Partition)
	}
	var entry *host.Entry
	var o obstacle
	refusers, err := l.prepareAll(preparing, id, request)
	if err == nil {
		entry, o, err = l.admit(preparing, home, request.Ticket, raftlog.Writes(nil).Append(string(id.key(id.Home, decidedTable)), encode(&d)))
	}
	if err == nil {
		return l.awaitCommit(ctx, entry, began, func() {
			entered.leave()
			settled()
			if entry.Wait(context.Background()) == nil {
				l.store.crossings.Inc()
				l.spawn(func() { l.conclude(id, d) })
			}
		})
	}
	l.stayOrLeave(entered)
	settled()
	l.spawn(func() { l.abort(id, d) })
	if err != errConflict && !paddock.Transient(err) {
		return err
	}
	// With nothing prepared, it is safe to wait for whatever was in the way.
	if err := eachPart(refusers, ready); err != nil {
		return err
	}
	return l.lose(ctx, o)
}

func (l *leader) beginAttempt(ctx context.Context) (id txID, _ context.Context, settled func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.ctx, cancel)
	a := &attempt{cancel, make(chan struct{})}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastAttempt++
	id = txID{l.term.Partition, l.term.Number, l.lastAttempt}
	l.attempts[id] = a
	return id, ctx, func() {
		stop()
		cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.attempts, id)
		close(a.settled)
	}
}

// prepareAll asks each partition just once. A second copy of the request could
// arrive after the part was finished, and prepare it to be applied again.
func (l *leader) prepareAll(ctx context.Context, id txID, request commitRequest) (refusers []part, _ error) {
	others := request.Parts[1:]
	refused := make(chan part, len(others))
	err := eachPart(others, func(p *part) error {
		err := judged(askOnce(ctx, l.store, p.Partition, prepareCall, (*leader).servePrepare, &partRequest{*p, request.Ticket, request.Origin, id}))
		if err != nil {
			refused <- *p
		}
		return err
	})
	for len(refused) > 0 {
		refusers = append(refusers, <-refused)
	}
	return refusers, err
}

func (s *Store) clear(ctx context.Context, request *partRequest) error {
	return judged(ask(ctx, s, request.Part.Partition, clearCall, (*leader).serveClear, request))
}

func (l *leader) tell(ctx context.Context, id txID, d decision, committed bool) error {
	return eachPart(d.Others, func(p *paddock.Partition) error {
		_, err := ask(ctx, l.store, *p, finishCall, (*leader).serveFinish, &outcome{*p, id, committed})
		return err
	})
}

func (l *leader) abort(id txID, d decision) {
	ctx, cancel := context.WithTimeout(l.ctx, abortTimeout)
	defer cancel()
	l.tell(ctx, id, d, false)
}

// conclude takes a committed transaction through its last two steps. If the term ends first, the next one will.
func (l *leader) conclude(id txID, d decision) {
	if l.tell(l.ctx, id, d, true) == nil {
		l.term.Write(raftlog.Writes(nil).Append(string(id.key(id.Home, decidedTable)), nil))
	}
}

func (l *leader) resumeDecided() error {
	return eachRecord(l, decidedTable, func(id txID, d *decision) {
		l.spawn(func() { l.conclude(id, *d) })
	})
}

func (l *leader) serveInquire(ctx context.Context, id *txID) (*outcome, error) {
	l.mu.Lock()
	a := l.attempts[*id]
	l.mu.Unlock()
	if a != nil {
		defer time.AfterFunc(inquiryPatience, a.giveUp).Stop()
		select {
		case <-a.settled:
		case <-ctx.Done():
			return nil, paddock.Interrupted(ctx)
		}
	}
	if err := l.term.CatchUp(ctx); err != nil {
		return nil, err
	}
	value, err := l.load(id.key(id.Home, decidedTable))
	if err != nil {
		return nil, err
	}
	return &outcome{ID: *id, Committed: value != nil}, l.term.Confirm(ctx)
}

func encode(record msgp.Marshaler) []byte {
	value, _ := record.MarshalMsg(nil) // generated encoders do not fail
	return value
}

// eachRecord visits every record of one of the store's tables that are keyed by txID, but for the stranded.
func eachRecord[R any](l *leader, table byte, visit func(txID, *R)) error {
	for rest := kv.Prefix(ownKey(l.term.Partition, table)); rest.From < rest.To; {
		pairs, end, err := l.loadRange(rest, 1024)
		if err != nil {
			return err
		}
		for _, p := range pairs {
			if err := WhyStranded(p.Key, p.Value, l.store.Partitions()); err != nil {
				l.store.config.Log.Error(`a transaction cannot be finished; run "paddock fsck --repair"`, "partition", l.term.Partition, "error", err)
				continue
			}
			id, _ := idIn(p.Key)
			record := new(R)
			any(record).(msgp.Unmarshaler).UnmarshalMsg(p.Value)
			visit(id, record)
		}
		rest.From = end
	}
	return nil
}
