package block

import (
	"maps"
	"sync"

	"github.com/paddockfs/paddock"
)

// A full disk has tens of millions of records, and those of one arena do not depend on another's.
// So a start deals them out, by arena, to several indexes that are built at once, and then joins those.
const (
	replayShares    = 8
	recordsPerBatch = 4096
)

// A share is the part of an index that has some of the arenas.
type share struct {
	index
	batch []record
	// A batch goes to the share's goroutine through full, and its memory comes back through spent.
	full, spent chan []record
}

func (s *share) add(r record) {
	if s.batch = append(s.batch, r); len(s.batch) == recordsPerBatch {
		s.full <- s.batch
		s.batch = <-s.spent
	}
}

func (s *share) build() {
	for batch := range s.full {
		for _, r := range batch {
			s.apply(r)
		}
		s.spent <- batch[:0]
	}
}

// applyAll does to an empty index what apply would, for each record that source gives.
func (x *index) applyAll(source func(apply func(record))) {
	const spareBatches = 8
	var shares [replayShares]share
	var building sync.WaitGroup
	for i := range shares {
		s := &shares[i]
		s.holdings, s.full, s.spent = map[paddock.ArenaID]*holding{}, make(chan []record, spareBatches), make(chan []record, spareBatches+1)
		for range spareBatches {
			s.spent <- nil
		}
		building.Go(s.build)
	}
	// The multiplier keeps the shares even if the arenas' numbers have a stride.
	shareOf := func(arena paddock.ArenaID) *share { return &shares[uint64(arena)*0x9e3779b97f4a7c15>>32%replayShares] }
	source(func(r record) {
		switch r.kind {
		case recordMark, recordTally, recordPatrol:
			x.apply(r)
		case recordPin:
			x.apply(r)
			for i := range shares {
				shares[i].add(r)
			}
		case recordSumsOf:
			x.apply(r)
			shareOf(r.arena).add(r)
		case recordSum:
			shareOf(x.sumsOf).add(r)
		default:
			shareOf(r.arena).add(r)
		}
	})
	for i := range shares {
		shares[i].full <- shares[i].batch
		close(shares[i].full)
	}
	building.Wait()
	for i := range shares {
		x.join(&shares[i].index)
	}
}

// join adds an index of other arenas. A pinned chunk never passes to another arena, so each has counted its own dead bytes right.
func (x *index) join(other *index) {
	maps.Copy(x.holdings, other.holdings)
	x.heldBytes, x.drops, x.withheld = x.heldBytes+other.heldBytes, x.drops+other.drops, append(x.withheld, other.withheld...)
	x.pin.deadBytes += other.pin.deadBytes
	for k, pinned := range other.pin.chunks {
		if pinned {
			x.pin.chunks.add(chunk(k))
		}
	}
}
