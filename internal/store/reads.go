package store

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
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

// awaitReadable is lockToRead for a read that does without the mutex. Most have nothing to wait for.
// What is no longer locked or overdue has been committed, so this must come before the read chooses its entry.
func (l *leader) awaitReadable(ctx context.Context, span read, place ticket) error {
	if place == (ticket{}) && l.preparations.areWithin(span, unfinished-1) && !l.mayBeOverdue() {
		return l.term.CheckUndisputed()
	}
	err := l.lockToRead(ctx, span, place)
	if err == nil {
		l.mu.Unlock()
	}
	return err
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

// settled returns the last committed entry, and whether all the writes up to it are in the window. With the mutex they always are.
// Without it, the log may have committed the writes of an admission that has yet to give them to the window.
func (l *leader) settled() (host.Seq, bool) { return settled(l.term.Committed, l.entering.load) }

func settled(committed, entering func() host.Seq) (host.Seq, bool) {
	at := committed()
	from := entering() // second, or it would miss an admission that began, and was committed, between the two
	return at, from == 0 || from > at
}

// lockShard returns the last committed entry, as of a moment at which the shard was locked and had all its writes up to that.
func (l *leader) lockShard(s *shard) host.Seq {
	s.mu.Lock()
	if committed, ok := l.settled(); ok {
		return committed
	}
	s.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	s.mu.Lock()
	return l.term.Committed()
}

// get returns k's value as of the entry at, which was the last committed at some moment of the call.
// Like any read, it may have seen later entries only if at is below the window's floor.
func (l *leader) get(ctx context.Context, k kv.Key, place ticket) (value []byte, at host.Seq, err error) {
	if err := l.awaitReadable(ctx, read{From: k}, place); err != nil {
		return nil, 0, err
	}
	if l.isSparse(k) {
		if at, absent := l.sparse.isKnownAbsent(k, l.term.Committed); absent {
			return nil, at, nil
		}
	}
	hash := hashOf(k)
	s := l.window.shardOf(hash)
	at = l.lockShard(s)
	value, found := l.window.use(k, hash, at)
	s.mu.Unlock()
	if found {
		return value, at, nil
	}
	if value, err = l.load(k); err != nil {
		return nil, 0, err
	}
	value, at = l.catchUp(k, value, at)
	return value, at, nil
}

// catchUp is for a value that was loaded because the window lacked it at an entry. The state may have had later entries by then.
func (l *leader) catchUp(k kv.Key, loaded []byte, lackedAt host.Seq) (value []byte, at host.Seq) {
	hash := hashOf(k)
	s := l.window.shardOf(hash)
	at = l.lockShard(s)
	value, found := l.window.use(k, hash, at)
	if !found {
		if value = loaded; lackedAt < s.floor {
			at = lackedAt // it may have been written and forgotten meanwhile
		}
		l.window.fill(k, hash, loaded, lackedAt)
	}
	s.mu.Unlock()
	if l.window.isFull() {
		l.steps.post(l.ageWindow)
	}
	return value, at
}

func (l *leader) load(k kv.Key) ([]byte, error) {
	d := l.term.Disk
	if err := d.Hold(); err != nil {
		return nil, err
	}
	defer d.Release()
	value, err := l.term.Lookup([]byte(k))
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
func (l *leader) loadRange(r kv.Range, limit int) (pairs []kv.Pair, end kv.Key, _ error) {
	return l.loadRows(r, limit, false)
}

func (l *leader) loadRows(r kv.Range, limit int, keysOnly bool) (pairs []kv.Pair, end kv.Key, _ error) {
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
		p := kv.Pair{Key: kv.Key(iter.Key())}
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
			reply.Pairs = []kv.Pair{{Value: value}}
		}
		return reply, err
	}
	if err := l.awaitReadable(ctx, reply.Read, request.Ticket); err != nil {
		return nil, err
	}
	if m := l.mirrorOf(reply.Read, request.Limit); m != nil && !request.KeysOnly && l.scanMirror(m, reply, request.Limit) {
		return reply, nil
	}
	reply.Read.At = l.term.Applied()
	unapplied := l.advance(&reply.Read)
	reply.Pairs, reply.Read.To, err = l.loadRows(kv.Range{From: request.From, To: request.To}, request.Limit, request.KeysOnly)
	if len(reply.Pairs) >= longScan && !request.KeysOnly {
		l.noteLongScan(read{From: request.From, To: request.To})
	}
	reply.Pairs = overlay(reply.Pairs, append(unapplied, l.advance(&reply.Read)...), kv.Range{From: request.From, To: reply.Read.To})
	return reply, err
}

// advance moves a scan on to the present, and returns the writes that it must take in for that.
// Otherwise a scan that takes longer than the time between two writes to its range would always lose, and then claim the range.
// It leaves behind a scan that has fallen below the window's floor.
func (l *leader) advance(scan *read) (missed []kv.Pair) {
	if now, ok := l.settled(); ok && l.window.isStill(*scan) {
		scan.At = now
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := l.term.Committed(); scan.At >= l.window.floor.load() {
		missed, scan.At = l.window.between(*scan, now), now
	}
	return missed
}

// validate is for a transaction that changes nothing. Writes that nobody can have
// seen yet do not trouble it, because it can be ordered before them.
// That does not hold of one that is past its deadline: its caller has moved on, and a later read in another partition may have seen what it did next.
func (l *leader) validate(ctx context.Context, p *part) error {
	return l.validateAsOf(ctx, p, math.MaxUint64)
}

// validateGlance is validate for a transaction that may take effect at its last read, so that no later write troubles it either.
// The exception is a prepared part, which took effect at its decision, and so before its place in this log.
func (l *leader) validateGlance(ctx context.Context, p *part) error {
	var last host.Seq
	for _, r := range p.Reads {
		last = max(last, r.At)
	}
	needsCompare := func(r read) bool { return r.At < last || !l.preparations.areWithin(r, last) }
	if !slices.ContainsFunc(p.Reads, needsCompare) && (last >= l.window.floor.load() || len(p.Reads) == 0) {
		return l.confirm(ctx)
	}
	return l.validateAsOf(ctx, p, last)
}

func (l *leader) validateAsOf(ctx context.Context, p *part, asOf host.Seq) error {
	l.mu.Lock()
	through := l.term.Committed()
	if asOf >= l.window.floor.load() { // or else the last read may have seen later entries
		through = min(through, max(asOf, l.preparations.all.lastFinish))
	}
	o, blocked := l.obstacleTo(&part{Term: p.Term, Reads: p.Reads}, through, ticket{}, false)
	for i := 0; asOf == math.MaxUint64 && i < len(p.Reads) && !blocked; i++ {
		o.entry = l.overdueWriter(p.Reads[i])
		blocked = o.entry != 0
	}
	l.mu.Unlock()
	if blocked {
		return l.lose(ctx, o)
	}
	return l.confirm(ctx)
}

func (l *leader) confirm(ctx context.Context) error {
	if kv.TrustsClocks(ctx) {
		return l.term.ConfirmByClock(ctx)
	}
	return l.term.Confirm(ctx)
}

func (l *leader) serveValidate(ctx context.Context, request *partRequest) (*verdict, error) {
	return judge(l.validate(ctx, &request.Part))
}
