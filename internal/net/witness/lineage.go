package witness

import (
	"math"
	"math/rand/v2"
	"slices"
)

// maxBoots bounds a lineage. The oldest are forgotten, and marks from before the rest pass for reached.
const maxBoots = 256

// Next returns the lineage with one more boot, which starts from a disk that has the given mark.
func (l Lineage) Next(from uint64, vouched bool) Lineage {
	next := append(l.EndedAt(from), Boot{ID: rand.Uint64() | 1, Last: math.MaxUint64, Vouched: vouched})
	return next[max(len(next)-maxBoots, 0):]
}

// EndedAt returns a copy of the lineage whose last boot went no further than the mark.
func (l Lineage) EndedAt(mark uint64) Lineage {
	ended := slices.Clone(l)
	if len(ended) > 0 {
		ended[len(ended)-1].Last = mark
	}
	return ended
}

// Lost reports whether the server once reached the mark, and has carried on from before it.
// What came before the first boot is unknown: it may have been on a disk that this one replaced.
func (l Lineage) Lost(m Mark) bool {
	reached := func(b Boot) bool { return b.ID == m.Boot && b.First <= m.Count && m.Count <= b.Last }
	return len(l) > 0 && m.Count > l[0].Last && !slices.ContainsFunc(l, reached)
}

// Abandons reports whether the server lost a recorded mark together with its witnesses.
// A boot that was vouched for may have lost it alone, and the others then know better than it does.
func (l Lineage) Abandons(m Mark) bool {
	return l.Lost(m) && !slices.ContainsFunc(l, func(b Boot) bool { return b.Vouched && m.Count <= b.Last })
}

// told returns the end of the lineage, which is all that a witness keeps.
func (l Lineage) told() Lineage { return l[max(len(l)-toldBoots, 0):] }
