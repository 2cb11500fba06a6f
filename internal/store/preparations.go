package store

import (
	"math"

	"github.com/paddockfs/paddock/internal/store/host"
)

// unfinished is later than any entry.
const unfinished = host.Seq(math.MaxUint64)

// preparations tells a read, without the leader's mutex, that no prepared part has changed its keys or is about to.
type preparations struct {
	all    preparation
	byHash [256]preparation
}

// A preparation is of the changes to some keys. All but a load of through needs the leader's mutex.
type preparation struct {
	// through is unfinished while any is locked, and otherwise lastFinish.
	through    atomicSeq
	locked     int
	lastFinish host.Seq
}

// areWithin is true only if every change that was ever prepared to what r reads is finished, and no later than that entry.
func (ps *preparations) areWithin(r read, seq host.Seq) bool {
	return ps.all.through.load() <= seq || r.To == "" && slot(ps.byHash[:], hashOf(r.From)).through.load() <= seq
}

// note counts a part in as it is locked, and out once the entry that finishes it has been committed.
func (ps *preparations) note(p *part, delta int, finish host.Seq) {
	for i := range p.Changes {
		ps.all.note(delta, finish)
		slot(ps.byHash[:], hashOf(p.Changes[i].Key)).note(delta, finish)
	}
}

func (p *preparation) note(delta int, finish host.Seq) {
	if p.locked, p.lastFinish = p.locked+delta, max(p.lastFinish, finish); p.locked > 0 {
		p.through.store(unfinished)
	} else {
		p.through.store(p.lastFinish)
	}
}
