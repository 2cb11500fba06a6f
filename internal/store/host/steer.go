package host

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const (
	// handOverPause spaces out the leads that a server gives away only for the sake of balance.
	handOverPause = second / 2
	// longestDeferral bounds how long one of those waits for its leader to finish what it is busy with.
	longestDeferral = 10 * second
	// unbegunPatience is how long a leader may be unwell before it gives up a term that has not begun.
	// It is long, or servers that are all slow would pass the lead round and none would begin.
	unbegunPatience = 4 * second
)

// steer takes the leader's next step from the members that it has towards those
// that the roster asks for. A replica joins as a learner and votes once it has
// caught up, and only then does another leave. If it replaces one whose server lost
// its disk, that one leaves just before it votes.
//
// Giving way comes first, since an ailing leader may be unable to apply its own change of members.
func (g *group) steer() {
	if g.node.now%2 != 0 || g.raw.BasicStatus().LeadTransferee != raft.None || g.yieldLead() || g.log.Progress.Applied.Index < g.members().Index {
		return
	}
	fit := g.fitness()
	if !g.goRoundCut(fit) && !g.enlist() && !g.settleLearners(fit) && !g.dismiss(fit) {
		g.considerBalance(fit)
	}
}

// fitness returns a test of whether a member is up and keeping up.
func (g *group) fitness() func(uint64) bool {
	lagging := g.lagging()
	return func(id uint64) bool { return g.node.isAlive(g.partition, id) && !slices.Contains(lagging, id) }
}

// giveWayUnbegun runs at each tick of a leader whose term has not begun.
func (g *group) giveWayUnbegun() {
	if g.node.ailment() <= missesFollower {
		g.unwellTicks = 0
	} else if g.unwellTicks++; g.unwellTicks > unbegunPatience && g.raw.BasicStatus().LeadTransferee == raft.None {
		g.yieldLead()
	}
}

func (g *group) change(kind pb.ConfChangeType, replica uint64) bool {
	g.node.Log.Debug("changing replicas", "partition", g.partition, "change", kind, "server", g.node.roster.NameOf(roster.ServerOf(replica)))
	// Raft turns this into an empty entry if another change is under way.
	g.raw.ProposeConfChange(&pb.ConfChange{Type: &kind, NodeId: &replica})
	g.stirred = true
	return true
}

// belongs reports whether the roster wants the member, and its server has not put another in its place.
func (g *group) belongs(replica uint64) bool {
	n, server := g.node, roster.ServerOf(replica)
	held := n.heldBy(server, g.partition)
	return n.roster.Places(g.partition, server) && (held == replica || !g.members().Has(held) || !n.isUp(server))
}

func (g *group) enlist() bool {
	for _, server := range g.node.roster.Placement[g.partition] {
		if held := g.node.heldBy(server, g.partition); held != 0 && g.node.isUp(server) && !g.members().Has(held) {
			return g.change(pb.ConfChangeAddLearnerNode, held)
		}
	}
	return false
}

func (g *group) settleLearners(fit func(uint64) bool) bool {
	for _, id := range g.members().Learners {
		if !g.belongs(id) {
			return g.change(pb.ConfChangeRemoveNode, id)
		} else if fit(id) {
			return g.promote(id)
		}
	}
	return false
}

// promote never gives a server two votes. One would be dead, and with both
// counted, the loss of that server alone would leave the rest no majority.
func (g *group) promote(learner uint64) bool {
	for _, voter := range g.members().Voters {
		if roster.ServerOf(voter) == roster.ServerOf(learner) {
			return g.change(pb.ConfChangeRemoveNode, voter)
		}
	}
	return g.change(pb.ConfChangeAddNode, learner)
}

// dismiss removes a voter that does not belong, if there are too many and a majority of the rest is fit.
func (g *group) dismiss(fit func(uint64) bool) bool {
	voters := g.members().Voters
	surplus := slices.DeleteFunc(slices.Clone(voters), g.belongs)
	if len(voters) <= len(g.node.roster.Placement[g.partition]) || len(surplus) == 0 {
		return false
	}
	leaver := surplus[max(slices.IndexFunc(surplus, func(id uint64) bool { return !fit(id) }), 0)]
	stayers := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == leaver || !fit(id) })
	if 2*len(stayers) <= len(voters)-1 {
		return false
	}
	if leaver != g.id {
		return g.change(pb.ConfChangeRemoveNode, leaver)
	}
	g.handLeadTo(stayers[max(slices.IndexFunc(stayers, g.belongs), 0)])
	return true
}

// candidates returns the other voters that could take the lead, in the roster's order.
func (g *group) candidates(fit func(uint64) bool) (all []candidate) {
	n := g.node
	for _, server := range n.roster.Placement[g.partition] {
		if peer, replica := n.peer(server), n.heldBy(server, g.partition); peer != nil && fit(replica) && slices.Contains(g.members().Voters, replica) {
			all = append(all, candidate{server, peer.report.ailment(), peer.isTrusted(n.now)})
		}
	}
	return all
}

// yieldLead reports whether the lead is being handed to a server that is better off.
func (g *group) yieldLead() bool {
	own := g.node.ailment()
	if own == sound {
		return false
	}
	to := successor(own, g.candidates(g.fitness()))
	if to != 0 {
		g.handOver(to)
	}
	return to != 0
}

// goRoundCut reports whether the lead is being handed to a server that is in touch with more of the replicas. One that is cut from its
// leader alone would otherwise stay behind for good, and never be rebuilt. It waits as long as for a dead one, so a flapping link moves nothing.
func (g *group) goRoundCut(fit func(uint64) bool) bool {
	n, place := g.node, g.node.roster.Placement[g.partition]
	var to roster.ServerID
	if most := n.reach(n.self, place); most < len(place) {
		for _, c := range g.candidates(fit) {
			if reach := n.reach(c.server, place); reach > most && c.ailment <= missesFollower && n.peer(c.server).report.Level >= 2 {
				to, most = c.server, reach
			}
		}
	}
	switch {
	case to == 0:
		g.outreachedAt = 0
	case g.outreachedAt == 0:
		g.outreachedAt = n.now
	case n.now-g.outreachedAt > tick(n.Grace/tickInterval):
		g.handOver(to)
		return true
	}
	return false
}

// considerBalance gives the lead to a server that would do better, once that is to be trusted.
func (g *group) considerBalance(fit func(uint64) bool) {
	n, place := g.node, g.node.roster.Placement[g.partition]
	for _, c := range g.candidates(fit) {
		if c.isTrusted && n.isBetterLedBy(g.partition, c.server) && n.reach(c.server, place) >= n.reach(n.self, place) && g.isGoodTimeToBalance() {
			g.handOver(c.server)
			return
		}
	}
}

func (g *group) handOver(to roster.ServerID) {
	g.node.noteMove(g.partition, to)
	g.handLeadTo(g.node.heldBy(to, g.partition))
}

func (g *group) isGoodTimeToBalance() bool {
	n := g.node
	if n.now-n.handedOverAt < handOverPause {
		return false
	}
	if n.now-g.deferredAt > 2*longestDeferral || g.deferredAt == 0 {
		g.deferredAt = n.now
	}
	return n.Busy == nil || !n.Busy(g.partition) || n.now-g.deferredAt >= longestDeferral
}

func (g *group) handLeadTo(replica uint64) {
	g.raw.TransferLeader(replica)
	g.stirred, g.deferredAt = true, 0
}
