package host

import (
	"context"
	"io"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// A group is this server's replica of a partition, at work. It belongs to the loop.
type group struct {
	node      *node
	slot      *slot
	partition paddock.Partition
	id        uint64
	raw       *raft.RawNode
	log       *raftlog.Log
	// stirred means that Raft may have something to be done.
	stirred bool
	// asked means that, in this turn, a follower has shown that it may have missed a message.
	asked bool

	// lastQueued is the last index of the log once the unsynced writes are done.
	lastQueued uint64
	unsynced   int
	// ownAck is how far a leader has synced its own entries, and ownAckGiven how much of that Raft has been told. See disk_attest.go.
	ownAck, ownAckGiven raftlog.Position
	// syncedLately is how far the leader's log reached at its last few ticks, the oldest first.
	syncedLately    [maxFollowerPatience / tickInterval]uint64
	timingFollowers bool
	// committingAttested is the node's askedAt while attestations are committing entries, and otherwise zero.
	committingAttested time.Time

	applyJobs       *mailbox[applyJob]
	unappliedBytes  int
	checkpoints     []raftlog.Position
	sinceCheckpoint int
	// flushed is the last entry that the applier has found in the state's tables.
	flushed atomic.Uint64
	// applierSteps rises as each batch begins and ends. The loop last saw the applier idle, or moving, at applierMovedAt.
	applierSteps   atomic.Uint64
	seenSteps      uint64
	applierMovedAt tick
	// streams has the replicas that are being sent a snapshot.
	streams map[uint64]bool

	election
	// vetted means that the log is known to reach a leader's own term, so that nothing is missing from before this start.
	vetted  bool
	leading bool
	term    *Term // nil until a leader has caught up
	// deferredAt is when this term's lead was first due to be handed over, if that has lately been put off.
	deferredAt tick
	// unwellTicks counts how long the server has been unwell while this term waits to begin.
	unwellTicks tick
	// outreachedAt is when another voter began to be in touch with more of the replicas than this leader, or zero.
	outreachedAt tick

	stopped     bool
	stopApplier context.CancelFunc
	// stopComparing belongs to the applier.
	stopComparing context.CancelFunc
	// quiet is closed once the group has stopped and its log writes are done.
	quiet       chan struct{}
	applierDone chan struct{}
}

func newGroup(n *node, p paddock.Partition, storage *raftlog.Log, stopApplier context.CancelFunc) *group {
	g := &group{
		node: n, slot: &n.slots[p], partition: p, id: storage.Progress.Replica, log: storage,
		stirred: true, lastQueued: storage.Last(), applyJobs: newMailbox[applyJob](), streams: map[uint64]bool{},
		stopApplier: stopApplier, quiet: make(chan struct{}), applierDone: make(chan struct{}),
	}
	g.raw, _ = raft.NewRawNode(&raft.Config{ // it panics rather than fail
		ID: g.id, Storage: storage, Applied: storage.Progress.Applied.Index,
		ElectionTick: int(electionTimeout) + 2, HeartbeatTick: 1,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		AsyncStorageWrites: true,
		MaxSizePerMsg:      entryBytes, MaxInflightMsgs: 256, MaxInflightBytes: 4 * entryBytes,
		MaxCommittedSizePerReady: uint64(max(4<<20, 8*n.gatheredBytes())),
		Logger:                   &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	g.slot.seen.Store(&sighting{g.id, storage.Hard.Term})
	g.beginElections()
	return g
}

func (g *group) members() roster.Membership { return g.log.Progress.Members }

func (g *group) stop() {
	g.endTerm()
	g.stopApplier()
	if g.stopped = true; g.unsynced == 0 {
		close(g.quiet)
	}
}

func (g *group) step(m *pb.Message) {
	g.stirred = true
	g.raw.Step(m) // it refuses only answers from replicas that have left
}

func (g *group) receive(m *message) {
	current := m.Term >= g.log.Hard.Term
	switch m.Type {
	case pb.MsgHeartbeat:
		if current && !g.vet(m) {
			g.node.disk.Fail(errBehind)
			return
		}
		if current {
			g.heardLeader()
		}
	case pb.MsgApp:
		if current && g.contradicts(m) {
			g.retire()
			return
		}
		if current {
			g.heardLeader()
		}
		if g.node.putsOff(m) {
			return
		}
	case pb.MsgHeartbeatResp:
		g.asked = true
	case pb.MsgVote, pb.MsgPreVote:
		g.owesHeartbeat = true
		if m.Type == pb.MsgPreVote && (g.votesUnderWay > 0 || !g.mayElect(raftlog.Position{Index: m.Index, Term: m.LogTerm})) {
			return
		}
	case pb.MsgPreVoteResp:
		g.learnCommit(m)
	}
	g.step(m.unpack())
}

// tellCommit has the answer to a pre-vote name the last change of members. The asker may have it, and not know that
// it is committed. It would then wait for the vote of a replica that has left, whose log may be too long to give it.
func (g *group) tellCommit(answer *pb.Message) {
	index := g.members().Index
	if term, err := g.log.Term(index); err == nil {
		answer.Commit, answer.LogTerm = &index, &term
	}
}

// learnCommit passes the news to Raft as an empty append, which commits the entry only if the log has that very one.
func (g *group) learnCommit(answer *message) {
	if status := g.raw.BasicStatus(); status.RaftState == raft.StatePreCandidate && answer.Commit > status.GetCommit() && answer.Reject {
		g.step(&pb.Message{
			Type: pb.MsgApp.Enum(), From: &answer.From, To: &g.id, Term: new(status.GetTerm()),
			Index: &answer.Commit, LogTerm: &answer.LogTerm, Commit: &answer.Commit,
		})
		g.raw.ForgetLeader()
	}
}

// propose returns the last entry that it gave to Raft, or nil.
func (g *group) propose() *Entry {
	if g.term == nil || !g.term.waiting.Load() {
		return nil
	}
	count, last := g.term.propose(g.raw.Propose)
	if count > 0 {
		g.stirred = true
		g.node.metrics.entries.Add(float64(count))
		g.carryOut()
	}
	return last
}

// carryOut does what Raft has asked for, or hands it to whoever does.
func (g *group) carryOut() {
	for g.stirred && g.raw.HasReady() {
		ready := g.raw.Ready()
		voted := g.noteRole(ready)
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				g.queueWrite(m, voted)
			case pb.MsgStorageApply:
				g.queueApply(m)
			case pb.MsgSnap:
				g.sendSnapshot(m.GetTo())
			case pb.MsgApp:
				// An empty append only brings news of a commit, which can wait for
				// the next entry or heartbeat, unless it is how a follower is probed.
				if len(m.GetEntries()) > 0 || g.asked {
					g.node.send(g.partition, m)
				}
			default:
				g.node.send(g.partition, m)
			}
		}
	}
	g.stirred, g.asked = false, false
}

// noteRole follows changes of term and role, and reports whether the term or the vote changed.
func (g *group) noteRole(ready raft.Ready) (voted bool) {
	if !raft.IsEmptyHardState(ready.HardState) {
		was, now := g.log.Hard, raftlog.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
		g.log.Hard, voted = now, now.Term != was.Term || now.Vote != was.Vote
		if now.Term != was.Term {
			g.endTerm()
			g.slot.seen.Store(&sighting{g.id, now.Term})
		}
		if voted && now.Vote != raft.None && now.Vote != g.id {
			g.heardLeader() // give the candidate time to win
		}
	}
	if ready.SoftState != nil {
		was := g.leading
		if g.leading = ready.RaftState == raft.StateLeader; was && !g.leading {
			g.endTerm()
			g.heardLeader()
		}
		if g.leading {
			clear(g.syncedLately[:])
			g.notBefore = 0
			g.watchFollowers() // the first entry need not wait for a tick
		}
	}
	return voted
}

// queueWrite writes nothing for a commit index alone: that goes along with the next entries.
// Raft asks for it to be durable, and needs it for two things. It must not be behind the state, which openLog
// sees to, nor behind a change of members, which changeMembers does. A leader tells a replica the rest again.
func (g *group) queueWrite(m *pb.Message, voted bool) {
	w := logWrite{entries: m.GetEntries(), responses: m.GetResponses()}
	for _, response := range w.responses {
		if isVote(response) {
			g.votesUnderWay, g.votedAt = g.votesUnderWay+1, g.node.now
		}
	}
	if len(w.entries) > 0 || voted {
		w.hard = g.log.Hard
	} else if g.unsynced == 0 || len(w.responses) == 0 {
		g.respond(w.responses)
		return
	}
	if len(w.entries) > 0 {
		w.replaces = w.entries[0].GetIndex() <= g.lastQueued
		g.lastQueued = w.entries[len(w.entries)-1].GetIndex()
	}
	g.write(w)
}

func (g *group) write(w logWrite) {
	w.group = g
	g.unsynced++
	g.node.logWrites = append(g.node.logWrites, w)
}

func (g *group) synced(w logWrite) {
	if g.unsynced--; g.stopped {
		if g.unsynced == 0 {
			close(g.quiet)
		}
		return
	}
	if len(w.entries) > 0 {
		g.log.Append(w.entries)
	}
	g.respond(w.responses)
}

func (g *group) respond(responses []*pb.Message) {
	for _, m := range responses {
		if !g.holdBack(m) {
			g.pass(m)
		}
	}
}

// pass gives a response to the replica that it is for.
func (g *group) pass(m *pb.Message) {
	if isVote(m) {
		g.finishVote(m)
	}
	if m.GetTo() == g.id {
		g.step(m)
		return
	}
	if m.GetType() == pb.MsgPreVoteResp {
		g.tellCommit(m)
	}
	g.node.send(g.partition, m)
}

func (g *group) applied(through raftlog.Position, responses []*pb.Message) {
	if g.stopped {
		return
	}
	g.log.Progress.Applied = through
	g.respond(responses)
	if g.leading && g.term == nil && through.Term == g.log.Hard.Term {
		g.beginTerm()
	}
}

func (g *group) beginTerm() {
	n := g.node
	n.termsBegun++
	t := &Term{Partition: g.partition, Number: g.log.Hard.Term, Disk: n.disk, group: g, serial: n.termsBegun}
	t.ctx, t.stop = context.WithCancel(n.ctx)
	t.quorum = quorum{voters: g.otherVoters(), answered: map[uint64]uint64{}}
	t.quorum.hedge = time.AfterFunc(minHedgeDelay, func() { t.probeVoters(true) })
	g.term, g.vetted, n.announce = t, true, true
	t.beginComparing()
	g.slot.term.Store(t)
	g.oldCommit, g.recentCommit = g.log.Hard.Commit, g.log.Hard.Commit
	n.metrics.terms.Inc()
	n.Log.Debug("leading", "partition", g.partition, "term", t.Number)
	n.workers.Go(func() { n.Lead(t) })
}

func (g *group) endTerm() {
	g.deferredAt, g.unwellTicks, g.outreachedAt = 0, 0, 0
	if g.term != nil {
		g.slot.term.Store(nil)
		g.term.end()
		g.term = nil
	}
}

func (g *group) otherVoters() (voters []voter) {
	for _, id := range g.members().Voters {
		if id != g.id {
			voters = append(voters, voter{id, g.node.peer(roster.ServerOf(id))})
		}
	}
	return voters
}

func (g *group) isVoter() bool { return slices.Contains(g.members().Voters, g.id) }
