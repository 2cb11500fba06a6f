package witness

import (
	"cmp"
	"context"
	"maps"
	"slices"
)

// An *outsider* is a metadata server that has no seat: one of another fixed set, a spare, or one beyond the number of seats.
// No change waits for it. But a server may have gone back with all its witnesses, and the outsiders are then left to know that.
//
// So they keep the marks that they overhear, and a start asks them too. It tells them nothing, and takes only its own mark from them:
// they keep no lineage, so neither side could tell a mark of an abandoned history from a later one.
//
// A start cannot wait for them all. So they also keep each server's last recorded mark, which names its boot, and show that to its next boot.
// So does a metadata server with a seat, if its process has heard that mark. It never gives that history up.

// Overhear records what servers have reported of themselves in that incarnation: the marks on their disks, and the recorded ones.
// One of those that names another boot than the last must follow that boot's verdict on the last.
func (w *Witness) Overhear(ctx context.Context, incarnation uint64, marks map[string]uint64, recorded Recorded) error {
	_, err := w.update(ctx, func(t *testimony) bool {
		rose := t.absorb(&statement{Testimony: testimony{Incarnation: incarnation, Marks: marks}})
		if t.Incarnation != incarnation || len(recorded) == 0 {
			return rose
		}
		next := Recorded{}
		maps.Copy(next, t.Overheard)
		maps.Copy(next, recorded)
		t.Overheard = next
		return true
	})
	return err
}

type heardMark struct {
	incarnation uint64
	Mark
}

// Hear notes a server's report of its last recorded mark. As with Overhear, a new boot must first have judged the last.
func (w *Witness) Hear(incarnation uint64, server string, recorded Mark) {
	if recorded.Count > 0 && recorded != w.lastHeard(server) {
		w.heard.Store(server, heardMark{incarnation, recorded})
	}
}

func (w *Witness) lastHeard(server string) Mark {
	stored, _ := w.heard.Load(server)
	if last, _ := stored.(heardMark); last.incarnation == w.Incarnation() {
		return last.Mark
	}
	return Mark{}
}

// Upheld returns the recorded mark without which the server must stand by, or zero.
func (w *Witness) Upheld(server string) Mark {
	if w.IsAbandoned() {
		return Mark{}
	}
	return cmp.Or(w.lastHeard(server), w.Overheard(server))
}

// Overheard returns the server's last recorded mark as it was saved, if this witness has no seat.
func (w *Witness) Overheard(server string) Mark {
	known := w.latest.Load()
	if _, isSeated := known.Seen[server]; isSeated {
		return Mark{}
	}
	return known.Overheard[server]
}

// upholdsAgainst reports whether this process has heard another boot of the server, which that one has yet to answer for.
func (w *Witness) upholdsAgainst(server string, boot uint64) bool {
	last := w.lastHeard(server)
	return last.Count > 0 && last.Boot != boot
}

// OwnMark returns the last recorded mark of this witness's own server. It is zero before SpeakFor, and has only its boot at first.
func (w *Witness) OwnMark() Mark {
	if s := w.self.Load(); s != nil {
		return s.mark()
	}
	return Mark{}
}

// hearOutsider is hear for an outsider's answer.
func (p *Panel) hearOutsider(addr string, said *testimony) {
	p.known.absorb(&statement{Testimony: testimony{Founding: said.Founding, Incarnation: said.Incarnation, Marks: map[string]uint64{p.name: said.Marks[p.name]}}})
	p.remembers[addr] = said.Overheard[p.name].Count > 0
}

// An OtherSet has the outsiders among a partition's servers, and how many of them it needs for a majority.
type OtherSet struct {
	Outsiders []string
	Needed    int
}

// hasLeftSet reports whether those that have answered are unlikely to have gone back with the set, if the panel needs such ones.
// One outsider may well have, and an empty one knows nothing. So it takes a majority of another set that remembers this server, or all of that set.
func (p *Panel) hasLeftSet(answered map[string]bool) bool {
	for addr, counts := range answered {
		if counts && p.outlived[addr] {
			return true
		}
	}
	return len(p.OtherSets) == 0 || slices.ContainsFunc(p.OtherSets, func(set OtherSet) bool {
		return count(set.Outsiders, func(addr string) bool { return answered[addr] && p.remembers[addr] }) >= set.Needed ||
			count(set.Outsiders, func(addr string) bool { return answered[addr] }) == len(set.Outsiders)
	})
}
