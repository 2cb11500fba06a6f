package store

import (
	"cmp"
	"slices"
	"sort"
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
	rowsPerChunk     = 128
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
	chunks    [][]pair // none is empty
	rows      int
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
	m.isEmptied, m.chunks, m.bytes = true, nil, 0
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

func (l *leader) extend(m *mirror, span read, chunk []pair, err error) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.span, m.rows = span, m.rows+len(chunk); len(chunk) > 0 {
		pack(chunk)
		m.chunks = append(m.chunks, chunk)
	}
	for _, p := range chunk {
		m.bytes += p.size()
	}
	if err != nil || m.isEmptied || !l.charge(m) {
		l.empty(m)
	}
	return !m.isEmptied
}

func (p pair) size() int64 { return int64(len(p.Key) + len(p.Value) + rowOverhead) }

// scanMirror answers as of the present, or reports false if the mirror has fallen behind the window or grown too large.
func (l *leader) scanMirror(m *mirror, reply *readReply, limit int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := l.term.Committed(); m.span.At < now && !m.isEmptied {
		for _, c := range l.advance(&m.span) {
			m.apply(pair{c.Key, c.Value})
		}
		if m.span.At < now || !l.charge(m) {
			l.empty(m)
		}
	}
	if m.isEmptied {
		return false
	}
	for ; m.strays > straysPerPacking && len(m.chunks) > 0; m.strays -= straysPerPacking {
		m.packed = (m.packed + 1) % len(m.chunks)
		pack(m.chunks[m.packed])
	}
	reply.Read.At, reply.Pairs = m.span.At, make([]pair, 0, min(limit, m.rows))
	size := 0
	for c, i, _ := m.find(reply.Read.From); c < len(m.chunks); c, i = c+1, 0 {
		for _, p := range m.chunks[c][i:] {
			if p.Key >= reply.Read.To {
				return true
			}
			if reply.Pairs, size = append(reply.Pairs, p), size+len(p.Key)+len(p.Value); len(reply.Pairs) >= limit || size >= scanBytes {
				reply.Read.To = p.Key + "\x00"
				return true
			}
		}
	}
	return true
}

// find returns where k is, or belongs.
func (m *mirror) find(k kv.Key) (c, i int, found bool) {
	if len(m.chunks) == 0 {
		return 0, 0, false
	}
	c = max(sort.Search(len(m.chunks), func(c int) bool { return m.chunks[c][0].Key > k })-1, 0)
	i, found = slices.BinarySearchFunc(m.chunks[c], k, func(p pair, k kv.Key) int { return cmp.Compare(p.Key, k) })
	return c, i, found
}

// pack moves a chunk's keys and values side by side. A listing otherwise misses the processor's cache twice for each name.
func pack(chunk []pair) {
	var keyBytes, valueBytes int
	for _, p := range chunk {
		keyBytes, valueBytes = keyBytes+len(p.Key), valueBytes+len(p.Value)
	}
	var keys strings.Builder
	keys.Grow(keyBytes)
	values := make([]byte, 0, valueBytes)
	for i, p := range chunk {
		keys.WriteString(string(p.Key))
		values = append(values, p.Value...)
		chunk[i] = pair{kv.Key(keys.String()[keys.Len()-len(p.Key):]), slices.Clip(values[len(values)-len(p.Value):])}
	}
}

func (m *mirror) apply(p pair) {
	c, i, found := m.find(p.Key)
	if m.strays++; found {
		m.bytes -= m.chunks[c][i].size()
	}
	if p.Value != nil {
		m.bytes += p.size()
	}
	switch {
	case found && p.Value != nil:
		m.chunks[c][i] = p
	case found:
		if m.rows, m.chunks[c] = m.rows-1, slices.Delete(m.chunks[c], i, i+1); len(m.chunks[c]) == 0 {
			m.chunks = slices.Delete(m.chunks, c, c+1)
		}
	case p.Value == nil:
	case len(m.chunks) == 0:
		m.rows, m.chunks = 1, [][]pair{{p}}
	default:
		if m.rows, m.chunks[c] = m.rows+1, slices.Insert(m.chunks[c], i, p); len(m.chunks[c]) >= 2*rowsPerChunk {
			m.chunks = slices.Insert(m.chunks, c+1, slices.Clone(m.chunks[c][rowsPerChunk:]))
			m.chunks[c] = slices.Delete(m.chunks[c], rowsPerChunk, len(m.chunks[c]))
		}
	}
}
