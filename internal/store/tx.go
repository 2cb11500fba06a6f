package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// maxChangeBytes bounds what one transaction may change, so that it fits in a message.
	maxChangeBytes = 8 << 20
	// rowBytes is what a row counts for beside its key and value.
	rowBytes = 16
	// Beyond searchedChanges, a transaction finds its own changes by an index.
	searchedChanges = 32
	// spareBytes is enough for the values of most transactions.
	spareBytes = 384
)

// A tx is the Tx of one Update or View, through all its attempts.
type tx struct {
	ctx   context.Context
	store *Store
	// home is set if this server led home at the start. The transaction then ends with that term.
	home   *leader
	ticket ticket
	// visited is where the ticket may have claims.
	visited []paddock.Partition

	// parts begins with home's.
	parts                  []part
	readBytes, changeBytes int
	// puts is the latest put of each key, once there are too many to search.
	puts *sortedRows
	// fetched has the values that Prefetch has read and compared.
	fetched map[kv.Key][]byte
	// spare is empty, and has room for values.
	spare []byte
	// broken is why a read failed, and failure what Fail was given.
	broken, failure error

	// room saves most transactions any further allocation.
	room struct {
		parts [1]part
		reads [6]read
	}
}

func newTx(ctx context.Context, s *Store, home paddock.Partition) *tx {
	t := &tx{ctx: ctx, store: s, home: s.homeLeader(ctx, home)}
	t.room.parts[0].Partition = home
	return t
}

// reset leaves the last attempt's other parts alone, since a leader on this server may have kept them as prepared.
func (t *tx) reset() {
	t.room.parts[0] = part{Partition: t.room.parts[0].Partition, Reads: t.room.reads[:0]}
	t.parts, t.readBytes, t.changeBytes, t.puts, t.fetched, t.broken, t.failure = t.room.parts[:], 0, 0, nil, nil, nil, nil
}

func (t *tx) close() {
	if t.ticket != (ticket{}) {
		t.releaseClaims()
	}
}

// partOf returns nil if the transaction is doomed.
func (t *tx) partOf(k kv.Key) *part {
	p := k.Partition()
	if t.broken != nil || t.failure != nil {
		return nil
	}
	if t.ticket != (ticket{}) && !slices.Contains(t.visited, p) {
		t.visited = append(t.visited, p)
	}
	for i := range t.parts {
		if t.parts[i].Partition == p {
			return &t.parts[i]
		}
	}
	if t.failure = t.store.check(p); t.failure != nil {
		return nil
	}
	t.parts = append(t.parts, part{Partition: p})
	return &t.parts[len(t.parts)-1]
}

func (t *tx) Get(k kv.Key) []byte { return t.get(k, t.ticket) }

// get claims the key for the ticket, unless that is zero.
func (t *tx) get(k kv.Key, place ticket) []byte {
	p := t.partOf(k)
	if p == nil {
		return nil
	}
	if value, own := t.ownPut(p, k); own {
		return value
	}
	if value, fetched := t.fetched[k]; fetched {
		return value
	}
	if t.home != nil && p == &t.parts[0] {
		value, at, err := t.home.get(t.ctx, k, place)
		t.record(p, t.home.term.Number, read{From: k, At: at}, err)
		t.readBytes += len(value)
		return value
	}
	if reply := t.read(p, &readRequest{From: k, Ticket: place}); reply != nil && len(reply.Pairs) > 0 {
		return reply.Pairs[0].Value
	}
	return nil
}

func (t *tx) Prefetch(keys []kv.Key) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(k kv.Key) bool {
		p := t.partOf(k)
		return p == nil || t.home != nil && p == &t.parts[0]
	})
	replies := make([]*readReply, len(keys))
	var reads errgroup.Group
	for i, k := range keys {
		reads.Go(func() (err error) {
			request := &readRequest{Partition: k.Partition(), From: k, Ticket: t.ticket}
			replies[i], err = ask(t.ctx, t.store, request.Partition, readCall, (*leader).serveRead, request)
			return err
		})
	}
	t.broken, t.fetched = cmp.Or(t.broken, reads.Wait()), make(map[kv.Key][]byte, len(keys))
	for i, k := range keys {
		p := t.partOf(k)
		if p == nil {
			return
		}
		t.recordReply(p, replies[i])
		if t.fetched[k] = nil; len(replies[i].Pairs) > 0 {
			t.fetched[k] = replies[i].Pairs[0].Value
		}
	}
}

// Peek claims nothing, since no change to the key can spoil the transaction.
func (t *tx) Peek(k kv.Key) []byte {
	p := t.partOf(k)
	if p == nil {
		return nil
	}
	compared := len(p.Reads)
	value := t.get(k, ticket{})
	p.Reads = p.Reads[:compared]
	return value
}

// isIndexed reports whether puts is in use.
func (t *tx) isIndexed(p *part) bool {
	if t.puts == nil && len(p.Changes) > searchedChanges {
		t.puts = new(sortedRows)
		for _, p := range t.parts {
			for _, c := range p.Changes {
				t.index(c)
			}
		}
	}
	return t.puts != nil
}

// ownPuts returns the transaction's puts and deletes within r.
func (t *tx) ownPuts(p *part, r kv.Range) (puts []kv.Pair) {
	if t.isIndexed(p) {
		for run := range t.puts.runs(r) {
			puts = append(puts, run...)
		}
		return puts
	}
	for i := range p.Changes {
		if c := &p.Changes[i]; c.Op == opPut && r.Contains(c.Key) {
			puts = append(puts, kv.Pair{Key: c.Key, Value: c.Value})
		}
	}
	return puts
}

func (t *tx) ownPut(p *part, k kv.Key) (value []byte, own bool) {
	if t.isIndexed(p) {
		return t.puts.get(k)
	}
	for i := len(p.Changes) - 1; i >= 0; i-- {
		if c := &p.Changes[i]; c.Op == opPut && c.Key == k {
			return c.Value, true
		}
	}
	return nil, false
}

func (t *tx) index(c change) {
	if t.puts != nil && c.Op == opPut {
		t.puts.put(kv.Pair{Key: c.Key, Value: c.Value})
	}
}

// read returns nil if it has doomed the transaction.
func (t *tx) read(p *part, request *readRequest) (reply *readReply) {
	request.Partition = p.Partition
	var err error
	if t.home != nil && p == &t.parts[0] {
		reply, err = t.home.serveRead(t.ctx, request)
	} else {
		reply, err = ask(t.ctx, t.store, p.Partition, readCall, (*leader).serveRead, request)
	}
	if t.broken = err; err == nil {
		t.recordReply(p, reply)
	}
	if t.broken != nil {
		return nil
	}
	return reply
}

func (t *tx) record(p *part, term uint64, r read, err error) {
	if t.broken = err; err == nil && len(p.Reads) > 0 && p.Term != term {
		t.broken = errConflict
	}
	p.Term, p.Reads = term, append(p.Reads, r)
	t.readBytes += len(r.From) + len(r.To) + rowBytes
}

func (t *tx) recordReply(p *part, reply *readReply) {
	t.record(p, reply.Term, reply.Read, nil)
	for _, row := range reply.Pairs {
		t.readBytes += len(row.Key) + len(row.Value)
	}
}

func (t *tx) Weight() int { return t.readBytes + t.changeBytes }

func (t *tx) Scan(r kv.Range, limit int) []kv.Pair { return t.scan(r, limit, false, t.ticket) }

func (t *tx) PeekRange(r kv.Range, limit int) []kv.Pair {
	p := t.partOf(r.From)
	if p == nil {
		return nil
	}
	compared := len(p.Reads)
	pairs := t.scan(r, limit, false, ticket{})
	p.Reads = p.Reads[:compared]
	return pairs
}

func (t *tx) ScanKeys(r kv.Range, limit int) []kv.Key {
	return kv.KeysIn(t.scan(r, limit, true, t.ticket))
}

func (t *tx) scan(r kv.Range, limit int, keysOnly bool, place ticket) (pairs []kv.Pair) {
	if r.From >= r.To {
		return nil
	}
	p := t.partOf(r.From)
	// Each read asks for as many more as our own deletes have hidden so far, so that a long run of them takes few reads.
	for hidden := 0; p != nil && len(pairs) < limit && r.From < r.To; {
		if hidden > 0 && t.ctx.Err() != nil {
			t.broken = paddock.Interrupted(t.ctx)
			return nil
		}
		reply := t.read(p, &readRequest{From: r.From, To: r.To, Limit: min(limit-len(pairs), math.MaxInt-hidden) + hidden, Ticket: place, KeysOnly: keysOnly})
		if reply == nil {
			return nil
		}
		covered := kv.Range{From: r.From, To: reply.Read.To}
		visible := overlay(reply.Pairs, t.ownPuts(p, covered), covered)
		if pairs == nil {
			pairs = visible
		} else {
			pairs = append(pairs, visible...)
		}
		r.From, hidden = reply.Read.To, hidden+max(len(reply.Pairs)-len(visible), 0)
	}
	return pairs[:max(min(len(pairs), limit), 0)]
}

func (t *tx) Put(k kv.Key, value []byte) {
	if len(value) == 0 {
		t.Fail(errors.New("a value must not be empty"))
	}
	t.change(change{Key: k, Value: t.keep(value)})
}

// keep copies a value. The small ones of a transaction share an allocation, which no later attempt overwrites.
func (t *tx) keep(value []byte) []byte {
	if len(value) > cap(t.spare) {
		t.spare = make([]byte, 0, max(len(value), min(max(t.changeBytes, spareBytes), 16*spareBytes)))
	}
	kept := append(t.spare, value...)
	t.spare = kept[len(kept):]
	return slices.Clip(kept)
}

func (t *tx) Delete(k kv.Key)           { t.change(change{Key: k}) }
func (t *tx) Add(k kv.Key, delta int64) { t.change(change{Key: k, Op: opAdd, Number: delta}) }
func (t *tx) Max(k kv.Key, value int64) { t.change(change{Key: k, Op: opMax, Number: value}) }

func (t *tx) MaxTime(k kv.Key, now int64) { t.change(maxTime(k, now)) }

func (t *tx) change(c change) {
	p := t.partOf(c.Key)
	if p == nil {
		return
	}
	if p.Changes == nil {
		p.Changes = make([]change, 0, 8)
	}
	p.Changes = append(p.Changes, c)
	t.index(c)
	if t.changeBytes += len(c.Key) + len(c.Value) + rowBytes; t.changeBytes > maxChangeBytes {
		t.Fail(fmt.Errorf("a transaction may change %d bytes at most: %w", maxChangeBytes, syscall.E2BIG))
	}
}

func (t *tx) Fail(err error) {
	if t.failure == nil {
		t.failure = err
	}
}
