package witness

import (
	"context"
	"slices"
)

// An *outsider* is a metadata server of another fixed set, or a spare. It has no seat, so no change waits for it, and a set and the
// block servers make a quorum by themselves. But the set may have gone back whole, and the outsiders are then left to know that.
//
// So they keep the marks that they overhear, and a start asks them too. It tells them nothing, and takes only its own mark from them:
// they keep no lineage of this set's servers, so neither side could tell a mark of an abandoned history from a later one.

// Overhear records marks that their own servers have reported in that incarnation. Each must be on its server's disk already.
func (w *Witness) Overhear(ctx context.Context, incarnation uint64, marks map[string]uint64) error {
	_, err := w.exchange(ctx, &statement{Testimony: testimony{Incarnation: incarnation, Marks: marks}})
	return err
}

// hearOutsider is hear for an outsider's answer.
func (p *Panel) hearOutsider(said *testimony) {
	p.known.absorb(&statement{Testimony: testimony{Founding: said.Founding, Incarnation: said.Incarnation, Marks: map[string]uint64{p.name: said.Marks[p.name]}}})
}

// hasLeftSet reports whether one of those that have answered cannot have gone back with the set, if the panel needs such a one.
func (p *Panel) hasLeftSet(answered map[string]bool) bool {
	for addr, counts := range answered {
		if counts && (p.outlived[addr] || slices.Contains(p.Outsiders, addr)) {
			return true
		}
	}
	return !p.AwaitsOutsider
}
