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
// So does a metadata server with a seat, if its process has run since before that boot. It never gives that history up.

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

// Upheld returns the recorded mark without which the server must stand by, or zero.
func (w *Witness) Upheld(server string) Mark {
	known := w.latest.Load()
	switch seen, isSeated := known.Seen[server]; {
	case known.Abandoned, isSeated && !w.ranThrough(server, w.bootsOf(server).last):
		return Mark{}
	case isSeated:
		return seen
	}
	return known.Overheard[server]
}

// heardBoots are the first and the last of a server's that this process has heard running.
type heardBoots struct{ first, last uint64 }

func (w *Witness) bootsOf(server string) heardBoots {
	stored, _ := w.metBoots.Load(server)
	heard, _ := stored.(heardBoots)
	return heard
}

// MeetBoot notes that another server is running in that boot. It is for one goroutine.
func (w *Witness) MeetBoot(server string, id uint64) {
	if heard := w.bootsOf(server); id != 0 && id != heard.last {
		w.metBoots.Store(server, heardBoots{cmp.Or(heard.first, id), id})
	}
}

// ranThrough reports whether this is a running metadata server, which has heard the other in an earlier boot than that one.
func (w *Witness) ranThrough(server string, boot uint64) bool {
	first := w.bootsOf(server).first
	return first != 0 && first != boot && w.self.Load() != nil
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
	p.remembers[addr] = said.Marks[p.name] > 0
}

// hasLeftSet reports whether those that have answered are unlikely to have gone back with the set, if the panel needs such ones.
// One outsider may well have, and an empty one knows nothing. So it takes a majority of another set that remembers this server, or all of that set.
func (p *Panel) hasLeftSet(answered map[string]bool) bool {
	for addr, counts := range answered {
		if counts && p.outlived[addr] {
			return true
		}
	}
	return len(p.OtherSets) == 0 || slices.ContainsFunc(p.OtherSets, func(set []string) bool {
		return 2*count(set, func(addr string) bool { return answered[addr] && p.remembers[addr] }) > len(set) ||
			count(set, func(addr string) bool { return answered[addr] }) == len(set)
	})
}
