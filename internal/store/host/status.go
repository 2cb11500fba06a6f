package host

import (
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// A Status is one server's view of the store, from what the others last told it.
type Status struct {
	Members    []MemberStatus
	Partitions []PartitionStatus
	// Moves is how many replicas have yet to reach the server where they belong.
	Moves int
	// GrowthHeldUp says why partitions are not given the further replicas that they are due, if that is so.
	GrowthHeldUp string
	// Stranded has the servers that are due to be lost, and whose replicas no others have room for. Only the control leader knows them.
	Stranded []string
	// SpareBytes is as in this server's report.
	SpareBytes int64
	// Seats are this server's witnesses. One of level 1 gives neither these nor SpareBytes.
	Seats *witness.Seats
	// Detoured has the block servers among them that it reaches only by way of another metadata server.
	Detoured []string

	// These are not sent. Sizes has the bytes of each partition's largest replica, and the next two are as in roster.Room.
	sizes        []int64
	spareBytes   map[string]int64
	slackBytes   map[string]int64
	inLeaderless map[string]bool
}

// A MemberStatus describes a metadata server.
type MemberStatus struct {
	Name, Addr string
	// Up means that it has been heard from lately.
	Up bool
	// CatchingUp means that it lacks something that it should hold, or is down and may.
	CatchingUp bool
	// Waiting means that it is up, and has yet to hear from its witnesses.
	Waiting bool
	// Awaits has the addresses of the witnesses that keep its start, or its changes, waiting.
	// StandingBy means that its disk is empty or old, and is not yet being refilled. Only the server itself knows these.
	Awaits     []string
	StandingBy bool
	Draining   bool
	// Lost means that it was down for so long that its replicas were given to others.
	Lost bool
	// Full means that its disk is so full that its partitions refuse to grow.
	Full bool
	// Hung means that it is up, and that its disk has left a read or a sync unanswered.
	Hung bool
	// NoteHung means the same of the storage of its note. Only the server itself knows it.
	NoteHung bool
	// Deaf means that it is heard, and hears no other server.
	Deaf bool
	// Unsteady means that it has lately fallen silent again and again.
	Unsteady bool
}

// Works reports whether the server can keep a replica.
func (m *MemberStatus) Works() bool { return m.Up && !m.Hung && !m.Deaf }

// A PartitionStatus describes a partition. Servers are given by name.
type PartitionStatus struct {
	// Leader is empty if there is none. Of two reports, the one with the greater Term is newer.
	Leader string
	Term   uint64
	// Replicas vote. Learners will, once they have caught up.
	Replicas, Learners []string
	// Undecided is how many cross-partition transactions are prepared here and not yet finished.
	Undecided int
}

func (n *node) status() *Status {
	status, lacking := &Status{sizes: make([]int64, len(n.slots)), spareBytes: map[string]int64{}, slackBytes: map[string]int64{}, inLeaderless: map[string]bool{}}, map[roster.ServerID]bool{}
	status.Seats, status.SpareBytes = n.presentSeats(), n.spareBytes.Load()
	status.Detoured = slices.DeleteFunc(slices.Concat(status.Seats.Blocks, status.Seats.Spread), func(addr string) bool { return !n.Pool.To(addr).IsOnDetour() })
	for i := range n.slots {
		p := paddock.Partition(i)
		last := n.lastKnown(p)
		status.Partitions = append(status.Partitions, n.describe(p, last))
		place, missing := n.roster.Placement[p], 0
		for _, server := range place {
			if status.Partitions[p].Leader == "" {
				status.inLeaderless[n.roster.NameOf(server)] = true
			}
			if n.isUp(server) && !slices.Contains(last.Members.Voters, n.heldBy(server, p)) || countOn(server, last.Members.Voters) != 1 {
				missing++
				lacking[server] = true
			} else if !n.isUp(server) {
				lacking[server] = true // there is no knowing what it will come back with
			}
		}
		// Only a leader's heartbeat can show that a replica which has just started lacks its last moments.
		if g := n.slots[p].group; g != nil && !g.vetted && slices.Contains(place, n.self) {
			lacking[n.self] = true
		}
		status.Moves += max(missing, len(last.Members.Voters)-len(place))
		for _, replica := range last.Lagging {
			lacking[roster.ServerOf(replica)] = true
		}
	}
	for i, server := range n.roster.Servers {
		id := roster.ServerID(i + 1)
		m := MemberStatus{Name: server.Name, Addr: server.Addr, Up: n.isUp(id), CatchingUp: lacking[id], Draining: server.Draining, Lost: server.Lost}
		if peer := n.peer(id); id == n.self {
			m.Waiting, m.Full, m.Hung = !n.started, n.full.Load(), n.isHung()
			m.Awaits, m.StandingBy, m.NoteHung = n.awaitedWitnesses(), n.standingBy || n.parked != nil, n.isNoteHung()
			status.noteSpace(m.Name, status.SpareBytes, n.reserveBytes.Load(), n.replicaSizes())
		} else if m.Up {
			m.Waiting, m.Full, m.Hung = len(peer.report.Held) == 0, peer.report.Full, peer.report.Hung
			m.Deaf = n.now-peer.deafSince > max(second, n.patience)
		}
		if peer := n.peer(id); peer != nil && len(peer.report.Sizes) > 0 { // its last word, even if it is down
			m.Unsteady = peer.keepsDropping(n.now - unsteadyWithin)
			status.noteSpace(m.Name, peer.report.SpareBytes, peer.report.ReserveBytes, peer.report.Sizes)
		}
		if !server.Removed {
			status.Members = append(status.Members, m)
		}
	}
	return status
}

// IsInLeaderless reports whether the server belongs in a partition that has no leader.
func (s *Status) IsInLeaderless(server string) bool { return s.inLeaderless[server] }

func (s *Status) noteSpace(server string, spareBytes, reserveBytes int64, sizes []int64) {
	s.spareBytes[server], s.slackBytes[server] = spareBytes, reserveBytes
	for p := range min(len(sizes), len(s.sizes)) {
		s.sizes[p] = max(s.sizes[p], sizes[p])
		if !slices.Contains(s.Partitions[p].Replicas, server) { // it is about to be deleted, or is counted as owed
			s.slackBytes[server] += sizes[p]
		}
	}
}

func (n *node) awaitedWitnesses() []string {
	if missing := n.awaited.Load(); missing != nil {
		return *missing
	}
	if !n.started && n.parked == nil && n.now > second {
		return n.panel.Missing()
	}
	return nil
}

// lastKnown returns the last claim to p, with this server's own list of members if that is newer.
func (n *node) lastKnown(p paddock.Partition) claim {
	last := n.slots[p].claim
	if g := n.slots[p].group; g != nil && g.members().Index >= last.Members.Index && len(g.members().Voters) > 0 {
		last.Members = g.members()
	}
	return last
}

func (n *node) describe(p paddock.Partition, last claim) PartitionStatus {
	status := PartitionStatus{Term: last.Term, Replicas: n.names(last.Members.Voters), Learners: n.names(last.Members.Learners), Undecided: last.Undecided}
	if n.leaderOf(p) != nil {
		status.Leader = n.roster.NameOf(roster.ServerOf(last.Leader))
	}
	if t := n.slots[p].term.Load(); t != nil {
		status.Undecided = int(t.Undecided.Load())
	}
	return status
}

func (n *node) names(replicas []uint64) (names []string) {
	for _, replica := range slices.Sorted(slices.Values(replicas)) {
		names = append(names, n.roster.NameOf(roster.ServerOf(replica)))
	}
	return slices.Compact(names)
}

func countOn(server roster.ServerID, replicas []uint64) (count int) {
	for _, replica := range replicas {
		if roster.ServerOf(replica) == server {
			count++
		}
	}
	return count
}
