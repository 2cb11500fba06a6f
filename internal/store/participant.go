package store

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

const (
	// inquiryDelay is how long a prepared part waits to be told its outcome before it asks.
	inquiryDelay = 250 * time.Millisecond
	// maxPartBytes bounds a part that is prepared, which is logged with its compares. Its entry must fit in a message, or no follower could ever get it.
	maxPartBytes = wire.MaxMessageBytes - 2<<20
)

var errPartTooLarge = fmt.Errorf("a transaction may read and change %d bytes at most in another partition: %w", maxPartBytes, syscall.E2BIG)

// serveClear does whatever waiting a part would otherwise have to do while others were prepared.
func (l *leader) serveClear(ctx context.Context, request *partRequest) (*verdict, error) {
	entered, err := l.enterGate(ctx, &request.Part, request.Origin)
	if err != nil {
		return nil, err
	}
	l.stayOrLeave(entered)
	l.mu.Lock()
	o, blocked := l.obstacleTo(&request.Part, l.window.latest, request.Ticket, true)
	l.mu.Unlock()
	if blocked {
		return judge(l.lose(ctx, o))
	}
	return judge(l.term.Confirm(ctx))
}

// servePrepare never waits for a key, because the transaction may be prepared elsewhere already.
func (l *leader) servePrepare(ctx context.Context, request *partRequest) (*verdict, error) {
	entered, err := l.enterGate(ctx, &request.Part, request.Origin)
	if err != nil {
		return nil, err
	}
	entry, err := l.prepare(ctx, request)
	l.stayOrLeave(entered) // reads of the keys now wait, but the attempt may yet be aborted
	if err != nil {
		return judge(err)
	}
	return judge(l.awaitEntry(ctx, entry, func() { l.inquireAfter(inquiryDelay, request.ID) }))
}

func (l *leader) prepare(ctx context.Context, request *partRequest) (*host.Entry, error) {
	if l.term.Throttle(ctx); ctx.Err() != nil {
		return nil, paddock.Interrupted(ctx)
	}
	record := raftlog.Writes(nil).Append(string(request.ID.key(l.term.Partition, preparedTable)), encode(&request.Part))
	if len(record) > maxPartBytes {
		return nil, errPartTooLarge
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, blocked := l.obstacleTo(&request.Part, l.window.latest, request.Ticket, true); blocked {
		return nil, errConflict
	}
	entry, err := l.term.Write(record)
	if err == nil {
		l.hold(request.ID, &request.Part)
	}
	return entry, err
}

// hold locks a prepared part's keys. It needs the mutex.
func (l *leader) hold(id txID, p *part) {
	h := &holder{released: make(chan struct{}), part: *p}
	for _, r := range p.Reads {
		l.locks.add(h, r, shared)
	}
	for i := range p.Changes {
		l.locks.add(h, read{From: p.Changes[i].Key}, p.Changes[i].mode())
	}
	l.prepared[id] = h
	l.preparations.note(&h.part, 1, 0)
	l.term.Undecided.Store(int64(len(l.prepared)))
}

func (l *leader) resumePrepared() error {
	var ids []txID
	err := eachRecord(l, preparedTable, func(id txID, p *part) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.hold(id, p)
		ids = append(ids, id)
	})
	for _, id := range ids {
		l.inquireAfter(0, id)
	}
	return err
}

// inquireAfter asks home for a part's outcome, unless the part is finished by then.
func (l *leader) inquireAfter(delay time.Duration, id txID) {
	inquire := func() {
		if o, err := ask(l.ctx, l.store, id.Home, inquireCall, (*leader).serveInquire, &id); err == nil {
			l.serveFinish(l.ctx, o)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if h := l.prepared[id]; h != nil && !l.over {
		h.timer = time.AfterFunc(delay, func() { l.spawn(inquire) })
	}
}

// serveFinish returns nil once the part is finished for good, whoever finished it.
func (l *leader) serveFinish(ctx context.Context, o *outcome) (*wire.Empty, error) {
	l.mu.Lock()
	h := l.prepared[o.ID]
	l.mu.Unlock()
	if h == nil {
		// A deposed leader might never have seen it, and home is about to forget the decision.
		return nil, l.term.Confirm(ctx)
	}
	entry, err := l.finish(h, o)
	if err != nil {
		return nil, err
	}
	if o.Committed {
		l.endStay(h.part.passID())
	}
	// The changes count from the decision on, so the keys stay locked until reads can see them.
	return nil, l.awaitEntry(ctx, entry, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.prepared[o.ID] == h {
			delete(l.prepared, o.ID)
			l.locks.release(h)
			l.preparations.note(&h.part, -1, entry.Seq)
			l.term.Undecided.Store(int64(len(l.prepared)))
		}
	})
}

func (l *leader) finish(h *holder, o *outcome) (*host.Entry, error) {
	a := &admission{leader: l, part: &part{}, finishes: h, own: raftlog.Writes(nil).Append(string(o.ID.key(l.term.Partition, preparedTable)), nil)}
	if o.Committed {
		a.part = &h.part
	}
	a.run(l.ctx)
	return a.entry, a.err
}
