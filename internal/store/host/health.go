package host

import (
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const (
	// stallTimeout is how long a sync may take before the server gives up its leads.
	stallTimeout = second
	// A disk is hung once a read or a sync has taken hangTime.
	hangTime = 5 * time.Second
)

// An ailment is the worst thing that a server knows of itself. Each is worse for a leader than the one before.
// The numbers are part of the protocol.
type ailment uint8

const (
	sound ailment = iota
	// missesFollower: it does not hear a server that another does. No transaction needs that one, so the fault may well be there.
	missesFollower
	// slow: its machine is slow beside the others, or its link loses packets.
	slow
	// missesLeader: it does not hear a leader that another server does, or cannot reach the block servers.
	// Raft would let it lead on, while the transactions that need both waited for the cut to heal.
	missesLeader
	// stalled: its disk has taken no write for a second.
	stalled
	// hung: its disk has left a read or a sync unanswered for hangTime.
	hung
)

// A candidate is a voter that is up and keeping up.
type candidate struct {
	server  roster.ServerID
	ailment ailment
	// isTrusted says that it has been sound for its probation.
	isTrusted bool
}

// successor returns the server to which a leader gives way at once, or zero. That one is better off, so a lead never comes back for the same reason.
func successor(own ailment, candidates []candidate) roster.ServerID {
	if own <= missesFollower {
		return 0
	}
	best := candidate{ailment: own, isTrusted: true}
	for _, c := range candidates {
		if c.ailment < best.ailment || c.ailment == best.ailment && c.isTrusted && !best.isTrusted {
			best = c
		}
	}
	return best.server
}

// takesEntries reports whether log and snapshots are worth keeping for a server.
func (a ailment) takesEntries() bool { return a < stalled }

// health is what a node has found out about itself. It belongs to the loop.
type health struct {
	// hears counts the peers that are up.
	hears int
	// At heardAllAt no peer heard more servers than this one, and at heardLeadersAt none heard a leader that this one did not.
	heardAllAt, heardLeadersAt tick
	// ailsUntil has how long each ailment lasts, for all that ail has been told.
	ailsUntil [hung + 1]tick
}

func (n *node) ail(a ailment, lasting tick) { n.ailsUntil[a] = max(n.ailsUntil[a], n.now+lasting) }

// StandAside makes this server give up its leads for that long, as one that is cut off.
func (h *Host) StandAside(length time.Duration) {
	n := h.node.Load()
	n.post(func() { n.ail(missesLeader, tick(length/tickInterval)) })
}

func (n *node) ailment() ailment {
	switch {
	case n.isHung():
		return hung
	case n.now < n.ailsUntil[stalled] || n.hasSyncedLongerThan(max(stallTimeout, n.patience)):
		return stalled
	case n.now < n.ailsUntil[missesLeader] || n.now-n.heardLeadersAt > n.patience:
		return missesLeader
	case n.now < n.ailsUntil[slow]:
		return slow
	case n.now-n.heardAllAt > n.patience:
		return missesFollower
	}
	return sound
}

// ailment takes a server of level 1, which does not say why it is unwell, for stalled.
func (r *report) ailment() ailment {
	switch {
	case r.Hung:
		return hung
	case r.Unwell && r.Level < 2:
		return stalled
	}
	return ailment(r.Ailment)
}

func (n *node) isHung() bool {
	return n.hasSyncedLongerThan(tick(hangTime/tickInterval)) || n.disk.LongestRead() > hangTime
}

// hasSyncedLongerThan reports whether the present sync of the log, or else of the note, has lasted more than the limit.
func (n *node) hasSyncedLongerThan(limit tick) bool {
	return n.syncing.Load() && n.now-n.syncBeganAt > limit && (!n.awaitsOnlyNote.Load() || n.hasNotedLongerThan(time.Duration(limit)*tickInterval))
}

// judgePeers runs at each tick.
func (n *node) judgePeers() {
	peers, most := *n.peers.Load(), 0
	n.hears = 0
	steady, dropping := 0, 0
	for _, peer := range peers {
		if peer == nil {
			continue
		}
		peer.nextProbe(0)
		if peer.judge(n.now, n.patience); peer.up {
			n.hears, most = n.hears+1, max(most, peer.report.Hears)
		}
		if peer.keepsDropping(n.now - lossyWithin) {
			dropping++
		} else if peer.up {
			steady++
		}
	}
	if dropping > max(steady, 1) {
		n.ail(slow, noticeLasts)
	}
	if n.hears >= most {
		n.heardAllAt = n.now
	}
	if !slices.ContainsFunc(peers, func(p *peer) bool { return p != nil && p.up && p.report.hearsLeaderBeyond(n.hears, n.isUp) }) {
		n.heardLeadersAt = n.now
	}
}

// hearsLeaderBeyond reports whether the server hears a leader that another does not. One of level 1 names none, so any that it hears may lead.
func (r *report) hearsLeaderBeyond(hears int, isHeard func(roster.ServerID) bool) bool {
	if r.Level < 2 {
		return r.Hears > hears
	}
	return slices.ContainsFunc(r.HeardLeaders, func(id uint16) bool { return !isHeard(roster.ServerID(id)) })
}

// hearsLeader reports whether the server hears that one lead. One of level 1 names none, and upholds no history against a leader.
func (r *report) hearsLeader(id roster.ServerID) bool {
	return r.Level < 2 || slices.Contains(r.HeardLeaders, uint16(id))
}

// heardLeaders returns the peers that are up, and lead something.
func (n *node) heardLeaders() (ids []uint16) {
	for id, peer := range *n.peers.Load() {
		if peer != nil && peer.up && len(peer.report.Claims) > 0 {
			ids = append(ids, uint16(id))
		}
	}
	return ids
}

func (n *node) unheard() (ids []uint16) {
	for id, peer := range *n.peers.Load() {
		if peer != nil && !peer.up {
			ids = append(ids, uint16(id))
		}
	}
	return ids
}

// reach counts those of the servers that the first hears and is heard by, as far as their reports have come here.
func (n *node) reach(from roster.ServerID, servers []roster.ServerID) (count int) {
	misses := func(a, b roster.ServerID) bool {
		if a == n.self {
			return !n.isUp(b)
		}
		return n.isUp(a) && slices.Contains(n.peer(a).report.Unheard, uint16(b))
	}
	for _, other := range servers {
		if !misses(from, other) && !misses(other, from) {
			count++
		}
	}
	return count
}
