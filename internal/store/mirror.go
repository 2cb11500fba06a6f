package store

import (
	"bytes"
	"strings"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
)

// A directory whose files come and go has far more tombstones than entries, and each listing walks over them all.
// So a stem that is scanned often, and at length, is copied into memory. The window keeps the copy up to date.
const (
	// A stem is mirrored after mirrorAfter long scans within mirrorIdle, and until that passes with none.
	mirrorAfter = 32
	mirrorIdle  = 5 * time.Second
	longScan    = 256
	// maxCandidates bounds the stems whose scans are being counted.
	maxCandidates = 1024
	// All of a server's mirrors take no more than its memory over mirrorShare.
	mirrorShare = 16
	// rowOverhead is what a row takes besides its key and value, with the room that its chunk keeps for more.
	rowOverhead      = 80
	straysPerPacking = rowsPerChunk / 8
)

type mirrors struct {
	mu     sync.Mutex
	byStem map[kv.Key]*mirror
}

// A mirror is all the pairs of one stem, exactly as of span.At once it has been scanned.
type mirror struct {
	// The mutex of mirrors guards these. One that is tried and never ready keeps its place until it is idle, so that it is not tried at each scan.
	scans   int
	usedAt  time.Time
	isReady bool

	mu        sync.Mutex
	isEmptied bool
	span      read
	rows      sortedRows
	// bytes is what the rows take, and charged is how much of that the server has been told of.
	bytes, charged int64
	// strays counts the rows that have changed and have not been paid for by packing.
	strays int
	packed int // the chunk whose turn was last
}

// mirrorOf returns the mirror of a scan's stem, if that is ready.
func (l *leader) mirrorOf(span read, limit int) *mirror {
	stem, narrow := span.stem()
	if !narrow || limit < longScan {
		return nil
	}
	ms := &l.mirrors
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if m := ms.byStem[stem]; m != nil && m.isReady {
		m.usedAt = time.Now()
		return m
	}
	return nil
}

// noteLongScan is for one that has read at least longScan rows from the state.
func (l *leader) noteLongScan(span read) {
	stem, narrow := span.stem()
	if !narrow {
		return
	}
	ms := &l.mirrors
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := ms.byStem[stem]
	if m == nil {
		if len(ms.byStem) >= maxCandidates {
			return
		}
		m = &mirror{usedAt: time.Now()}
		ms.byStem[stem] = m
		time.AfterFunc(mirrorIdle, func() { l.dropIfIdle(stem, m) })
	}
	if m.scans++; m.scans == mirrorAfter {
		m.usedAt = time.Now()
		go l.buildMirror(stem, m)
	}
}

// dropIfIdle also ends the mirrors of a term that is over, since nobody scans those.
func (l *leader) dropIfIdle(stem kv.Key, m *mirror) {
	ms := &l.mirrors
	ms.mu.Lock()
	left := mirrorIdle - time.Since(m.usedAt)
	if left <= 0 {
		delete(ms.byStem, stem)
	}
	ms.mu.Unlock()
	if left > 0 {
		time.AfterFunc(left, func() { l.dropIfIdle(stem, m) })
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l.empty(m)
}

// empty gives a mirror's memory back, for good. It needs the mirror's mutex.
func (l *leader) empty(m *mirror) {
	m.isEmptied, m.rows, m.bytes = true, sortedRows{}, 0
	l.charge(m)
	l.mirrors.mu.Lock()
	defer l.mirrors.mu.Unlock()
	m.isReady = false
}

// charge reports whether the server has room for the mirror. It needs the mirror's mutex.
func (l *leader) charge(m *mirror) bool {
	grown := m.bytes - m.charged
	m.charged = m.bytes
	return grown == 0 || l.store.mirrored.Add(grown) <= l.store.config.MemoryBytes/mirrorShare || grown < 0
}

// buildMirror reads a state that has every entry up to Applied, and perhaps some later. The first scan takes in all of those again.
func (l *leader) buildMirror(stem kv.Key, m *mirror) {
	rest := kv.Prefix(stem)
	span := read{From: rest.From, To: rest.To, At: l.term.Applied()}
	for rest.From < rest.To {
		pairs, end, err := l.loadRange(rest, rowsPerChunk)
		if rest.From = end; !l.extend(m, span, pairs, err) {
			return
		}
	}
	l.mirrors.mu.Lock()
	defer l.mirrors.mu.Unlock()
	m.isReady = true
}

func (l *leader) extend(m *mirror, span read, chunk []kv.Pair, err error) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.span = span; len(chunk) > 0 {
		pack(chunk)
		m.rows.chunks = append(m.rows.chunks, chunk)
	}
	for _, p := range chunk {
		m.bytes += sizeOf(p)
	}
	if err != nil || m.isEmptied || !l.charge(m) {
		l.empty(m)
	}
	return !m.isEmptied
}

func sizeOf(p kv.Pair) int64 {
	if p.Key == "" {
		return 0
	}
	return int64(len(p.Key) + len(p.Value) + rowOverhead)
}

// scanMirror answers as of the present, or reports false if the mirror has fallen behind the window or grown too large.
func (l *leader) scanMirror(m *mirror, reply *readReply, limit int) bool {
	pairs := make([]kv.Pair, 0, min(limit, 8*rowsPerChunk)) // first, since it may have to help the garbage collector
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := l.term.Committed(); m.span.At < now && !m.isEmptied {
		m.apply(l.advance(&m.span))
		if m.span.At < now || !l.charge(m) {
			l.empty(m)
		}
	}
	if m.isEmptied {
		return false
	}
	for ; m.strays > straysPerPacking && len(m.rows.chunks) > 0; m.strays -= straysPerPacking {
		m.packed = (m.packed + 1) % len(m.rows.chunks)
		pack(m.rows.chunks[m.packed])
	}
	size := 0
	reply.Read.At = m.span.At
	for run := range m.rows.runs(kv.Range{From: reply.Read.From, To: reply.Read.To}) {
		for i := range run {
			if size += len(run[i].Key) + len(run[i].Value); len(pairs)+i+1 >= limit || size >= scanBytes {
				reply.Pairs, reply.Read.To = append(pairs, run[:i+1]...), run[i].Key+"\x00"
				return true
			}
		}
		pairs = append(pairs, run...)
	}
	reply.Pairs = pairs
	return true
}

// apply copies the writes, or each would keep a page of the window from being freed.
func (m *mirror) apply(writes []kv.Pair) {
	for _, w := range writes {
		if w.Value == nil {
			m.bytes -= sizeOf(m.rows.remove(w.Key))
		} else {
			m.bytes += sizeOf(w) - sizeOf(m.rows.put(kv.Pair{Key: kv.Key(strings.Clone(string(w.Key))), Value: bytes.Clone(w.Value)}))
		}
	}
	m.strays += len(writes)
}
