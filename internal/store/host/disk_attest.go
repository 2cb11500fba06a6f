package host

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// The witnesses hear of a server's progress once a second, so they take a copy of its disk that is
// more recent than that for the disk itself. This file sees to it that such a copy costs no change.
//
// An entry is committed only in one of two ways:
//
//   - One more than a majority has it. If one of them forgets it unnoticed, a majority still has it.
//     This is the usual way, and needs no witness.
//   - A majority has it, and each of them has *attested* it: witnesses have recorded a mark that
//     was written with or after the entry. A disk that lacks the entry is then known to be old.
//
// Raft is not changed for this. The leader holds back its own acknowledgement from Raft, which so commits
// only what a majority of the voters has without counting the leader, until the entry is attested.
// And the leader applies nothing, and so answers nobody, before its own log has it.
//
// A vote is always attested before it counts, since a forgotten one could give a term two leaders.
//
// None of this is needed with two voters, as both take part in every election. With one it would
// not help, as nobody else has what the disk lacks.

const (
	// Servers go on attesting for attestFor after a leader was last short of followers. One that was only late
	// begins with brieflyFor, and each relapse doubles that. Attesting costs syncs and calls, which make a busy follower later still.
	attestFor       = second
	brieflyFor tick = 2
	// followerPatience is how long an entry that a majority has waits for one more before the leader asks for attestations.
	followerPatience = 20 * time.Millisecond
	// It grows to latePerUsual times what a majority usually takes, up to maxFollowerPatience.
	latePerUsual        = 4
	maxFollowerPatience = 200 * time.Millisecond
	// attestPatience is how long witnesses may take before status names them, and an operator may vouch.
	attestPatience = time.Second
)

// attestation is a node's share of this. It belongs to the loop.
type attestation struct {
	// This server's own leaders want attestations until askUntil, and any leader does until attestUntil.
	askUntil, attestUntil tick
	// askedFor is the length of the last spell that a late follower began.
	askedFor tick
	// usualToMajority is a moving mean of the time in which a majority has an entry.
	usualToMajority time.Duration
	// askedAt is when they last began to.
	askedAt time.Time
	// attesting means that a round is under way. The votes in heldVotes wait for the next.
	attesting bool
	heldVotes []heldVote
	// attested is how far each of this server's replicas has attested, and untold what the peers have yet to hear of that.
	attested, untold []holding
}

type heldVote struct {
	group *group
	vote  *pb.Message
}

// An attestRound is what may count once the witnesses have a mark that is as new as the round.
type attestRound struct {
	holdings []holding
	votes    []heldVote
}

// holdBack keeps a response to a synced write if it must wait for witnesses, and reports whether it did.
func (g *group) holdBack(m *pb.Message) bool {
	switch {
	case m.GetType() == pb.MsgAppResp && m.GetTo() == g.id:
		g.ownAck = raftlog.Position{Index: m.GetIndex(), Term: m.GetTerm()}
		return true
	case isVote(m) && g.needsAttesting():
		g.node.heldVotes = append(g.node.heldVotes, heldVote{g, m})
		return true
	}
	return false
}

func needAttesting(voters int) bool { return voters > 2 }

func (g *group) needsAttesting() bool { return needAttesting(len(g.members().Voters)) }

// acknowledge gives Raft as much of the leader's own acknowledgement as is safe.
func (g *group) acknowledge() {
	if !g.leading || g.ownAck.Term != g.log.Hard.Term || g.ownAck == g.ownAckGiven {
		return
	}
	safe := g.ownAck
	if g.needsAttesting() {
		safe.Index = min(safe.Index, max(g.log.Hard.Commit, g.attestedByMajority()))
	}
	if safe.IsAfter(g.ownAckGiven) {
		if g.ownAckGiven = safe; g.needsAttesting() && safe.Index > g.log.Hard.Commit {
			g.committingAttested = g.node.askedAt
		}
		g.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &g.id, To: &g.id, Term: &safe.Term, Index: &safe.Index})
		g.carryOut()
		g.committingAttested = time.Time{}
	}
	if safe != g.ownAck && !g.timingFollowers {
		// Until a majority has the entry, no witness can help it.
		if held := g.heldByMajority(); held > safe.Index {
			g.timeFollowers(raftlog.Position{Index: held, Term: safe.Term})
		}
	}
}

// heldByMajority returns the last entry that this leader has synced, and with it a majority.
func (g *group) heldByMajority() uint64 {
	matches := append(make([]uint64, 0, 8), g.ownAck.Index)
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) {
		if id != g.id && !member.IsLearner {
			matches = append(matches, min(member.Match, g.ownAck.Index))
		}
	})
	slices.Sort(matches)
	return matches[(len(matches)-1)/2]
}

// timeFollowers asks for attestations unless the entry is soon committed. A tick would notice later, while callers wait.
func (g *group) timeFollowers(entry raftlog.Position) {
	n := g.node
	if g.timingFollowers = true; g.term != nil {
		n.usualToMajority += (min(g.term.oldestWait(), maxFollowerPatience) - n.usualToMajority) / 16
	}
	// Where a majority is slow, as under overload, the rest are as much later without being at fault.
	time.AfterFunc(min(max(followerPatience, latePerUsual*n.usualToMajority), maxFollowerPatience), func() {
		n.post(func() {
			g.timingFollowers = false
			if g.leading && !g.stopped && entry.IsAfter(g.ownAckGiven) {
				n.noteLateFollower()
			}
		})
	})
}

func (n *node) noteLateFollower() {
	switch {
	case n.askedFor == 0 || n.now > n.askUntil+2*brieflyFor:
		n.askedFor = brieflyFor
	case n.now >= n.askUntil:
		n.askedFor = min(2*n.askedFor, attestFor)
	}
	n.askForAttestations(n.askedFor)
}

func (n *node) askForAttestations(length tick) {
	if n.now >= n.askUntil {
		n.announce, n.askedAt = true, time.Now()
	}
	n.askUntil = max(n.askUntil, n.now+length)
	n.attestUntil = max(n.attestUntil, n.askUntil)
}

// attestedByMajority returns the last entry of this leader's term that a majority has attested, or zero.
func (g *group) attestedByMajority() uint64 {
	voters := g.members().Voters
	indexes := make([]uint64, len(voters))
	for i, id := range voters {
		indexes[i] = g.attestedBy(id)
	}
	slices.Sort(indexes)
	return indexes[(len(voters)-1)/2]
}

func (g *group) attestedBy(replica uint64) uint64 {
	n := g.node
	h := n.attested[g.partition]
	if peer := n.peer(roster.ServerOf(replica)); peer != nil {
		h = peer.attested[g.partition]
	}
	// A log that ends in this leader's term is a beginning of this leader's log.
	if h.Replica != replica || h.End.Term != g.log.Hard.Term {
		return 0
	}
	return h.End.Index
}

// watchFollowers runs at each of a leader's ticks. It asks for attestations if too few followers keep up to commit without.
// One that is only late is left to timeFollowers. One that has fallen behind would otherwise hold up an entry after each spell.
func (g *group) watchFollowers() {
	keepingUp, voters := 0, g.members().Voters
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) {
		if id != g.id && !member.IsLearner && g.node.isAlive(g.partition, id) && member.Match >= g.syncedLately[0] {
			keepingUp++
		}
	})
	g.syncedLately[copy(g.syncedLately[:], g.syncedLately[1:])] = g.log.Last()
	if g.needsAttesting() && 2*keepingUp <= len(voters) {
		g.node.askForAttestations(attestFor)
	}
}

// considerAttesting begins a round if none is under way, and there is something new that somebody wants attested.
func (n *node) considerAttesting() {
	if n.attesting || n.standingBy || len(n.heldVotes) == 0 && n.now >= n.attestUntil {
		return
	}
	round := attestRound{votes: n.heldVotes}
	for p := range n.slots {
		if g := n.slots[p].group; g != nil {
			if h := (holding{g.partition, g.id, g.log.End()}); h != n.attested[p] {
				round.holdings = append(round.holdings, h)
			}
		}
	}
	if len(round.votes) > 0 || len(round.holdings) > 0 {
		n.attesting, n.heldVotes = true, nil
		n.attestRounds <- round
	}
}

// attest carries out the rounds. The mark that it reads is no older than any write that the loop had heard of.
func (n *node) attest() {
	recorder := n.newRecorder()
	defer recorder.Close()
	for {
		round, err := await(n.ctx, n, n.attestRounds)
		if err != nil {
			return
		}
		n.recordOrBeVouchedFor(recorder, n.mark.Load())
		if n.ctx.Err() != nil {
			return
		}
		n.post(func() { n.finishRound(round) })
	}
}

func (n *node) recordOrBeVouchedFor(recorder *witness.Recorder, mark uint64) {
	defer n.awaited.Store(nil)
	for n.ctx.Err() == nil && !n.waived.Load() {
		missing := n.record(recorder, mark)
		if len(missing) == 0 || n.ctx.Err() != nil {
			return
		}
		if before := n.awaited.Swap(&missing); before == nil {
			n.Log.Warn("changes wait for witnesses; if too many are gone for good, run: paddock meta vouch "+n.Name, "missing", missing)
		}
	}
}

func (n *node) finishRound(round attestRound) {
	n.attesting = false
	for _, h := range round.holdings {
		n.attested[h.Partition] = h
	}
	n.untold = append(n.untold, round.holdings...)
	for _, held := range round.votes {
		if !held.group.stopped {
			held.group.pass(held.vote)
		}
	}
}

// repeatAttestations runs at each tick, since an envelope may be lost, and a peer may have restarted.
func (n *node) repeatAttestations() {
	if n.now < n.attestUntil {
		n.untold = slices.DeleteFunc(slices.Clone(n.attested), func(h holding) bool { return h.Replica == 0 })
	}
}

// hearAttestations takes what an envelope has to say about this.
func (n *node) hearAttestations(from *peer, e *envelope) {
	for _, h := range e.Attested {
		if from.attested == nil {
			from.attested = map[paddock.Partition]holding{}
		}
		from.attested[h.Partition] = h
	}
	if e.Report != nil && e.Report.WantsAttestations {
		n.attestUntil = max(n.attestUntil, n.now+brieflyFor)
	}
}
