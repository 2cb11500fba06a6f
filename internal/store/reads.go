package store

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
)

const (
	// claimLifetime is how long a ticket's claims outlast its last use of the partition.
	claimLifetime = time.Second
	// A scan returns early once it has scanBytes, so that its reply fits in a message.
	scanBytes = 2 << 20
)

// lockToRead takes the leader's mutex, once it has waited for whatever is now
// sure to spoil a read of the span. It does not wait for what comes meanwhile:
// validation catches that, and a ticket's claim keeps it away.
func (l *leader) lockToRead(ctx context.Context, span read, place ticket) error {
	if err := l.term.CheckUndisputed(); err != nil {
		return err
	}
	if place != (ticket{}) {
		l.steps.do(ctx, func() { l.claim(place, span, claimed) })
	}
	l.mu.Lock()
	overdue := l.overdueWriter(span)
	if l.locks.isEmpty() && place == (ticket{}) && overdue == 0 {
		return nil
	}
	var waits []obstacle
	if overdue != 0 {
		waits = append(waits, obstacle{entry: overdue})
	}
	for lock := range l.locks.over(span) {
		if lock.blocks(shared, place, false) {
			waits = append(waits, obstacle{holder: lock.holder})
		}
	}
	if place != (ticket{}) {
		current := read{From: span.From, To: span.To, At: l.term.Committed()}
		waits = append(waits, obstacle{entry: l.window.overwriter(current, l.window.latest)})
	}
	if len(waits) == 0 {
		return nil
	}
	l.mu.Unlock()
	for _, o := range waits {
		if err := l.outwait(ctx, o); err != nil {
			return err
		}
	}
	l.mu.Lock()
	return nil
}

// claim needs the mutex.
func (l *leader) claim(place ticket, span read, m mode) {
	h := l.claims[place]
	if h == nil {
		h = &holder{released: make(chan struct{}), ticket: place, since: l.term.Committed()}
		h.timer = time.AfterFunc(claimLifetime, func() { l.releaseClaims(place) })
		l.claims[place] = h
	} else {
		h.timer.Reset(claimLifetime)
	}
	l.locks.add(h, span, m)
}

func (l *leader) releaseClaims(place ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h := l.claims[place]; h != nil {
		delete(l.claims, place)
		l.locks.release(h)
	}
}

func (l *leader) serveRelease(_ context.Context, request *partRequest) (*wire.Empty, error) {
	l.releaseClaims(request.Ticket)
	return nil, nil
}

// get returns k's value as of the entry at, or of a later one.
func (l *leader) get(ctx context.Context, k kv.Key, place ticket) (value []byte, at host.Seq, err error) {
	if err := l.lockToRead(ctx, read{From: k}, place); err != nil {
		return nil, 0, err
	}
	at = l.term.Committed()
	v, known := l.window.peek(k)
	fading := known && !l.window.isYoung(k)
	if known && v.seq > at {
		if earlier := l.unapplied(read{From: k}, at); len(earlier) > 0 {
			v = version{value: earlier[len(earlier)-1].Value}
		}
	}
	l.mu.Unlock()
	if fading {
		l.steps.post(func() { l.window.keep(k) })
	}
	if known && v.seq <= at {
		return v.value, at, nil
	}
	if value, err = l.load(k); err == nil && !known {
		l.cache(k, value, at)
	}
	return value, at, err
}

func (l *leader) cache(k kv.Key, value []byte, at host.Seq) {
	l.steps.post(func() {
		l.window.fill(k, value, at)
		l.ageWindow()
	})
}

// unapplied returns the writes to the span, up to the entry at, that the state may lack. It needs the mutex.
func (l *leader) unapplied(span read, at host.Seq) []change {
	span.At = l.term.Applied()
	return l.window.between(span, at)
}

func (l *leader) load(k kv.Key) ([]byte, error) {
	d := l.term.Disk
	if err := d.Hold(); err != nil {
		return nil, err
	}
	defer d.Release()
	value, err := d.Lookup([]byte(k))
	return value, l.readFailure(err)
}

// readFailure stops the use of a disk that cannot be read, so that another replica can take over.
func (l *leader) readFailure(err error) error {
	if err == nil {
		return nil
	}
	l.term.Disk.Fail(err)
	return fmt.Errorf("%w: %v", paddock.ErrNotLeader, err)
}

// loadRange returns the first pairs of r, and where it stopped.
func (l *leader) loadRange(r kv.Range, limit int) (pairs []pair, end kv.Key, _ error) {
	return l.loadRows(r, limit, false)
}

func (l *leader) loadRows(r kv.Range, limit int, keysOnly bool) (pairs []pair, end kv.Key, _ error) {
	d := l.term.Disk
	if err := d.Hold(); err != nil {
		return nil, "", err
	}
	defer d.Release()
	iter, err := d.State.NewIter(&pebble.IterOptions{LowerBound: []byte(r.From), UpperBound: []byte(r.To)})
	if err != nil {
		return nil, "", l.readFailure(err)
	}
	end = r.To
	for size, more := 0, iter.First(); more; more = iter.Next() {
		p := pair{Key: kv.Key(iter.Key())}
		if !keysOnly {
			p.Value = bytes.Clone(iter.Value())
		}
		// Stopping here, before the next step, spares a walk over whatever tombstones follow.
		if pairs, size = append(pairs, p), size+len(p.Key)+len(p.Value); len(pairs) >= limit || size >= scanBytes {
			end = p.Key + "\x00"
			break
		}
	}
	return pairs, end, l.readFailure(iter.Close())
}

func (l *leader) serveRead(ctx context.Context, request *readRequest) (reply *readReply, err error) {
	reply = &readReply{Term: l.term.Number, Read: read{From: request.From, To: request.To}}
	if request.To == "" {
		var value []byte
		if value, reply.Read.At, err = l.get(ctx, request.From, request.Ticket); value != nil {
			reply.Pairs = []pair{{Value: value}}
		}
		return reply, err
	}
	if err := l.lockToRead(ctx, reply.Read, request.Ticket); err != nil {
		return nil, err
	}
	reply.Read.At = l.term.Committed()
	unapplied := l.unapplied(reply.Read, reply.Read.At)
	l.mu.Unlock()
	reply.Pairs, reply.Read.To, err = l.loadRows(kv.Range{From: request.From, To: request.To}, request.Limit, request.KeysOnly)
	reply.Pairs = overlay(reply.Pairs, append(unapplied, l.advance(&reply.Read)...), kv.Range{From: request.From, To: reply.Read.To})
	return reply, err
}

// advance moves a scan on to the present, and returns the writes that it must take in for that.
// Otherwise a scan that takes longer than the time between two writes to its range would always lose, and then claim the range.
func (l *leader) advance(scan *read) (missed []change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := l.term.Committed(); scan.At >= l.window.floor {
		missed, scan.At = l.window.between(*scan, now), now
	}
	return missed
}

// validate is for a transaction that changes nothing. Writes that nobody can have
// seen yet do not trouble it, because it can be ordered before them.
// Its reads have waited for those that were past their deadline.
func (l *leader) validate(ctx context.Context, p *part) error {
	l.mu.Lock()
	reads := part{Term: p.Term, Reads: p.Reads}
	o, blocked := l.obstacleTo(&reads, l.term.Committed(), ticket{}, false)
	l.mu.Unlock()
	if blocked {
		return l.lose(ctx, o)
	}
	if kv.TrustsClocks(ctx) {
		return l.term.ConfirmByClock(ctx)
	}
	return l.term.Confirm(ctx)
}

func (l *leader) serveValidate(ctx context.Context, request *partRequest) (*verdict, error) {
	return judge(l.validate(ctx, &request.Part))
}
