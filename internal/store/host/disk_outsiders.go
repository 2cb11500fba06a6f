package host

import (
	"slices"

	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// The machines of one fixed set may be put back together, and they are each other's witnesses. So every server of a filesystem
// on sets keeps the marks in the others' reports, and a start asks those that have no seat: see witness/outsiders.go.

// outsiders returns the addresses of the servers that are neither in this one's set nor have a seat.
// They are vital if some partition has no majority without them, so that waiting for one of them outlasts whatever the partitions do.
func (n *node) outsiders() (addrs []string, areVital bool) {
	if !n.Founding.OnSets {
		return nil, false
	}
	r := n.seated.Load()
	seats, mates := slices.Concat(n.panel.Peers, slices.Concat(n.panel.OtherPeers...)), r.MatesOf(r.IDOf(n.Name))
	isInside := func(id roster.ServerID) bool {
		s := r.Servers[id-1]
		return s.Name == n.Name || slices.Contains(mates, id) || slices.Contains(seats, s.Addr)
	}
	for i, s := range r.Servers {
		if !s.Removed && !isInside(roster.ServerID(i+1)) {
			addrs = append(addrs, s.Addr)
		}
	}
	return addrs, len(addrs) > 0 && slices.ContainsFunc(r.Placement, func(place []roster.ServerID) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(place), isInside)) >= len(place)
	})
}

// hasBooted reports whether this start has its mark, and so its incarnation for good. It belongs to the loop.
func (n *node) hasBooted() bool { return n.started && !n.standingBy }

// reportedMark is zero unless there are sets.
func (n *node) reportedMark() uint64 {
	if !n.Founding.OnSets || !n.hasBooted() {
		return 0
	}
	return n.mark.Load()
}

// overhear notes the mark in a report of this node's incarnation.
func (n *node) overhear(from *peer, mark uint64) {
	if n.hasBooted() && mark > max(n.overheard[from.name], n.panel.Own.Heard()[from.name]) {
		n.overheard[from.name] = mark
	}
}

// keepOverheard saves all that was overheard at once, so it costs one sync in markInterval however many servers there are.
func (n *node) keepOverheard() {
	for wait.For(n.ctx, markInterval) {
		marks, _ := ask(n.ctx, n, func() (marks map[string]uint64) {
			marks, n.overheard = n.overheard, map[string]uint64{}
			return marks
		})
		if len(marks) > 0 {
			n.panel.Own.Overhear(n.ctx, n.incarnation.Load(), marks) // if there is no room, the next reports bring them again
		}
	}
}

// overheardMoreOf reports whether this server has a mark of the other's that is past the end of the other's disk. One that has booted has no end.
func (s survivor) overheardMoreOf(other survivor) bool {
	boots := other.Lineage
	return s.OnSets && s.LatestIncarnation == other.Incarnation && len(boots) > 0 && s.Heard[other.Name] > boots[len(boots)-1].Last
}
