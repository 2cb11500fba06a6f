package data

import (
	"slices"
	"time"
)

const (
	// A copy is late if it takes lateFactor times as long as the others of its piece, and minLateness longer.
	lateFactor  = 4
	minLateness = 10 * time.Millisecond
	// A late copy counts this much against its server, and a prompt one counts 1 for it.
	lateMarks, maxMarks = 2, 8
	// benefitOfDoubt lets a server have a hiccup, unless it was shunned lately.
	benefitOfDoubt = time.Second
	// A server is shunned twice as long each time, since the only way to try it again is to be slow again.
	minShunning, maxShunning = 30 * time.Second, 8 * time.Minute
)

// laggards finds the block servers that do answer, but keep doing so late. It compares the
// copies of one piece, so neither a large piece nor a busy writer is held against a server.
type laggards map[string]*laggard

type laggard struct {
	marks        int
	markedSince  time.Time
	shunning     time.Duration // the last
	shunnedUntil time.Time
}

// A timing says how long one copy of a piece took, beside the others.
type timing struct {
	addr        string
	others, all time.Duration
}

func (t timing) late() bool { return t.all > lateFactor*t.others && t.all-t.others > minLateness }

// note reports whether the server is shunned from now on. One that is shunned
// already gets pieces only for want of another, and there is no use in leaving it.
func (ls laggards) note(t timing) (shun bool) {
	l, now := ls[t.addr], time.Now()
	if !t.late() {
		if l != nil {
			l.marks = max(0, l.marks-1)
		}
		return false
	}
	if l == nil {
		l = &laggard{}
		ls[t.addr] = l
	}
	if ls.shuns(t.addr) {
		return false
	}
	if l.marks == 0 {
		l.markedSince = now
	}
	if now.Sub(l.shunnedUntil) > maxShunning {
		l.shunning = 0
	}
	if l.marks = min(l.marks+lateMarks, maxMarks); l.marks < maxMarks || l.shunning == 0 && now.Sub(l.markedSince) < benefitOfDoubt {
		return false
	}
	ls.shun(t.addr)
	return true
}

func (ls laggards) shun(addr string) {
	if ls[addr] == nil {
		ls[addr] = &laggard{}
	}
	if l := ls[addr]; !ls.shuns(addr) {
		l.shunning = min(max(2*l.shunning, minShunning), maxShunning)
		l.marks, l.shunnedUntil = 0, time.Now().Add(l.shunning)
	}
}

func (ls laggards) shuns(addr string) bool {
	return ls[addr] != nil && time.Now().Before(ls[addr].shunnedUntil)
}

func (ls laggards) shunned() (addrs []string) {
	for addr := range ls {
		if ls.shuns(addr) {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}
