package witness

import (
	"cmp"
	"slices"
)

// A disk can also be too new. If the other servers were all put back to a backup, one that was left out
// has a history that they have abandoned, in which the terms are as high as theirs or higher.
//
// Marks show this too. A start skips from the disk's mark to the time of day, and the witnesses remember
// that gap. No server reaches a mark in one of its own gaps, except in a history that it has lost.
// So a disk whose ledger has such marks was part of that history.

// maxGaps keeps a ledger within the room that a block server has for it. The oldest are forgotten.
const maxGaps = 128

// mergeGaps returns the newest of the gaps in either list, the newest first.
func mergeGaps(gaps, more []gap) []gap {
	merged := slices.Concat(gaps, more)
	slices.SortFunc(merged, func(a, b gap) int {
		return cmp.Or(cmp.Compare(b.Before, a.Before), cmp.Compare(a.After, b.After), cmp.Compare(a.Server, b.Server))
	})
	merged = slices.Compact(merged)
	return merged[:min(len(merged), maxGaps)]
}

// Skip notes that this server has carried on from a disk with one mark, and raised it to another. Record tells the witnesses.
func (p *Panel) Skip(from, to uint64) {
	p.known.Gaps = mergeGaps(p.known.Gaps, []gap{{p.name, from, to}})
}

// IsAbandoned reports, after Ask, whether a majority of the metadata servers have carried on from before what
// this server once heard of them. Ledger is what its own Ledger held before anybody could call it.
// Fewer prove nothing, since one server may come back without a mark that only this one had heard.
func (p *Panel) IsAbandoned(ledger []byte) bool {
	wentBack := 0
	for name, mark := range decode(ledger).Marks {
		skipped := func(g gap) bool { return g.Server == name && g.After < mark && mark < g.Before }
		if name != p.name && slices.ContainsFunc(p.known.Gaps, skipped) {
			wentBack++
		}
	}
	return 2*wentBack > len(p.Peers)+1
}
