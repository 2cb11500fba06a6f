package host

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// A server may be put back together with all its witnesses, as the machines of one fixed set are. So where some servers have no seat,
// each keeps the marks in the others' reports, and a start asks those that have none: see witness/outsiders.go.
//
// An outsider that a start did not wait for, or a witness that has run on, shows its mark in every envelope, and takes nothing from the new boot until that has
// judged the mark. A server that has lost it stands by, however long it has been serving.

// overhearing is a node's share of this. It belongs to the loop.
type overhearing struct {
	// unsavedMarks and unsavedRecorded have what the peers have reported and the witness has yet to save, by name.
	unsavedMarks    map[string]uint64
	unsavedRecorded witness.Recorded
	// wentBack means that the node is about to start again, and stand by.
	wentBack bool
}

func newOverhearing() overhearing {
	return overhearing{unsavedMarks: map[string]uint64{}, unsavedRecorded: witness.Recorded{}}
}

// outsiders returns the addresses of the servers that are neither in this one's set nor have a seat.
// Each of the other sets is a partition that has no majority without them, so waiting for as many as one needs outlasts whatever the partitions do.
func (n *node) outsiders() (addrs []string, otherSets []witness.OtherSet) {
	r := n.seated.Load()
	seats := slices.Concat(n.panel.Peers, slices.Concat(n.panel.OtherPeers...))
	var mates []roster.ServerID
	if n.Founding.OnSets {
		mates = r.MatesOf(r.IDOf(n.Name))
	}
	outsidersAmong := func(ids []roster.ServerID) (addrs []string) {
		for _, id := range ids {
			if s := r.Servers[id-1]; !s.Removed && s.Name != n.Name && !slices.Contains(mates, id) && !slices.Contains(seats, s.Addr) {
				addrs = append(addrs, s.Addr)
			}
		}
		return addrs
	}
	for i := range r.Servers {
		addrs = append(addrs, outsidersAmong([]roster.ServerID{roster.ServerID(i + 1)})...)
	}
	for _, place := range r.Placement {
		set := outsidersAmong(place)
		if needed := len(place)/2 + 1 - (len(place) - len(set)); n.Founding.OnSets && needed > 0 {
			otherSets = append(otherSets, witness.OtherSet{Outsiders: set, Needed: needed})
		}
	}
	return addrs, otherSets
}

// hasBooted reports whether this start has its mark, and so its incarnation for good. It belongs to the loop.
func (n *node) hasBooted() bool { return n.started && !n.standingBy }

// reportedMark is zero if every other server has a seat.
func (n *node) reportedMark() uint64 {
	if !n.hasBooted() || !n.Founding.OnSets && len(n.roster.AddrsExcept(n.Name)) <= seatsIn(n.roster) {
		return 0
	}
	return n.mark.Load()
}

// overhear notes the marks in a report of this node's incarnation, which has passed passesUpheld.
func (n *node) overhear(from *peer, mark uint64, recorded witness.Mark) {
	if !n.hasBooted() {
		return
	}
	if n.panel.Own.Hear(n.incarnation.Load(), from.name, recorded); mark == 0 {
		return
	}
	if mark > max(n.unsavedMarks[from.name], n.panel.Own.Heard()[from.name]) {
		n.unsavedMarks[from.name] = mark
	}
	if _, isSeated := n.panel.Own.View().Seen[from.name]; !isSeated && recorded.Count > 0 && recorded != n.panel.Own.Overheard(from.name) {
		n.unsavedRecorded[from.name] = recorded
	}
}

// upheldOf returns the mark that the peer is to judge, or zero. A server that has not judged its own disk shows none.
func (n *node) upheldOf(p *peer) witness.Mark {
	if !n.hasBooted() {
		return witness.Mark{}
	}
	return n.panel.Own.Upheld(p.name)
}

// passesUpheld judges the mark that an envelope shows, and reports whether neither server can have lost what the other upholds.
func (n *node) passesUpheld(e *envelope) bool {
	own, from := n.panel.Own, n.peer(e.From)
	if e.Incarnation != n.incarnation.Load() {
		return true // a restore has made one side's marks void
	}
	if own.Abandons(e.Upheld) {
		n.standByFor(e.Addr)
	}
	if n.wentBack || from == nil {
		return !n.wentBack
	}
	if own.OwnMark().Boot != 0 {
		from.reached = e.Upheld
	}
	last := n.upheldOf(from)
	return last.Count == 0 || e.Recorded.Boot == 0 || e.Recorded.Boot == last.Boot || e.Reached == last
}

// standByFor has the node start again on a disk that is known to be old.
func (n *node) standByFor(knowing string) {
	if n.wentBack {
		return
	}
	n.wentBack = true
	n.Log.Error("another server has seen changes that this one has lost, so it was put back together with its witnesses, and stops serving", "addr", knowing)
	n.work(func() error {
		defer n.post(func() { n.restarting = true })
		return n.disk.Log.Set(wentBackKey, disk.Encode(disk.Numbers{1}), pebble.Sync)
	})
}

// keepOverheard saves all that was overheard at once, so it costs one sync in markInterval however many servers there are.
func (n *node) keepOverheard() {
	for wait.For(n.ctx, markInterval) {
		news, _ := ask(n.ctx, n, func() overhearing {
			return overhearing{unsavedMarks: maps.Clone(n.unsavedMarks), unsavedRecorded: maps.Clone(n.unsavedRecorded)}
		})
		if len(news.unsavedMarks)+len(news.unsavedRecorded) == 0 || n.panel.Own.Overhear(n.ctx, n.incarnation.Load(), news.unsavedMarks, news.unsavedRecorded) != nil {
			continue
		}
		n.post(func() {
			maps.DeleteFunc(n.unsavedMarks, func(name string, mark uint64) bool { return news.unsavedMarks[name] == mark })
			maps.DeleteFunc(n.unsavedRecorded, func(name string, mark witness.Mark) bool { return news.unsavedRecorded[name] == mark })
		})
	}
}

// overheardMoreOf reports whether this server has a mark of the other's that is past the end of the other's disk. One that has booted has no end.
func (s survivor) overheardMoreOf(other survivor) bool {
	boots := other.Lineage
	return s.OnSets && s.LatestIncarnation == other.Incarnation && len(boots) > 0 && s.Heard[other.Name] > boots[len(boots)-1].Last
}
