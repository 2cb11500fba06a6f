package host

import (
	"slices"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// One disk that lacks its last moments costs nothing: see disk_attest.go. This file limits the harm of several
// at once, or of one that an operator vouched for: a server that has just started
// elects nobody who lacks what a running voter has.

const (
	// For this long after its start, a server waits for voters that it has not heard from.
	waryOfSilence = 1 * second
	// For this long it waits for those that it has. One with a longer log may be unable to win, so there is an end.
	waryOfLongerLogs = 10 * second
)

// mayElect reports whether this replica may help a log that ends at last to lead.
func (g *group) mayElect(last raftlog.Position) bool {
	n := g.node
	uptime := n.now - n.startedAt
	isAwaited := func(v voter) bool {
		switch {
		case v.peer == nil:
			return false
		case len(v.peer.report.Ends) <= int(g.partition): // it is silent, or waiting for its witnesses
			return v.peer.up || uptime < waryOfSilence
		}
		end := v.peer.report.Ends[g.partition]
		return n.isAlive(g.partition, v.id) && (end == raftlog.Position{} || end.IsAfter(last))
	}
	return g.vetted || uptime >= waryOfLongerLogs || !slices.ContainsFunc(g.otherVoters(), isAwaited)
}

// vet takes a leader's heartbeat, and reports whether the replica has all that it acknowledged, as far as that leader can tell.
func (g *group) vet(heartbeat *message) bool {
	// A leader names no commit index beyond what this replica has acknowledged.
	if heartbeat.Commit > g.lastQueued {
		return false
	}
	if !g.vetted {
		term, err := g.log.Term(heartbeat.Commit)
		g.vetted = err == nil && term == heartbeat.Term
	}
	return true
}

// contradicts reports whether a leader's append differs from an entry that this replica knows to be committed.
// Raft takes that for impossible, and the two would each keep a history of their own.
func (g *group) contradicts(m *message) bool {
	committed := g.log.Progress.Applied.Index
	if g.unsynced == 0 {
		committed = g.log.Hard.Commit
	}
	if m.Index > committed {
		return false
	}
	theirs := raftlog.Position{Index: m.Index, Term: m.LogTerm}
	if shared := min(committed-m.Index, uint64(len(m.Entries))); shared > 0 {
		theirs = raftlog.Position{Index: m.Entries[shared-1].Index, Term: m.Entries[shared-1].Term}
	}
	term, err := g.log.Term(theirs.Index)
	return err == nil && term != theirs.Term
}

// retire gives the slot to an empty replica, which the leader will fill.
func (g *group) retire() {
	n, p := g.node, g.partition
	n.Log.Error("confirmed changes are lost: the leader lacks them, since a server came back on a recent copy of its disk; run paddock fsck --repair", "partition", p)
	replica := n.self.NewReplica(n.random)
	n.reopen(p, func() error { return n.assign(p, replica) })
}
