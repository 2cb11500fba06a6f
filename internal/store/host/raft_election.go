package host

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const (
	// electionTimeout is the silence after which a server counts as down, unless some are overloaded. See strain.go.
	electionTimeout tick = 8
	// Followers stand for election in the order of the placement, this far apart.
	standingGap tick = 2
	// A replica that has not won stands again after retryTimeout, or longer if votes seem slow to sync.
	retryTimeout    tick = 4
	maxRetryTimeout      = 4 * second
)

// An election is a group's timers.
//
// Raft's own clock runs only on a leader that has something to see to: a
// follower that is behind, or a majority that has gone quiet, in which case
// CheckQuorum deposes it. The rest of the time the servers' reports stand in for
// heartbeats, so an idle group costs a few bytes a tick. Followers are never
// ticked. They keep time here, which also lets them stand in a fixed order instead
// of at random, and a split vote is rare.
type election struct {
	heardAt tick
	// notBefore is the earliest that this replica will stand again, and retry the wait after that.
	notBefore, retry tick
	// votesUnderWay counts this replica's votes, for itself or another, that wait for the disk or for witnesses.
	// The last was cast at votedAt. Meanwhile the replica neither stands nor encourages anyone to: a new
	// election would void those votes, and its own would only queue up behind them.
	votesUnderWay int
	votedAt       tick

	// tickedAt is when Raft's own clock last ticked.
	tickedAt tick
	// announced is the commit index as of the last heartbeat.
	announced     uint64
	owesHeartbeat bool
	// oldCommit is the commit index of half a second to a second ago. A member that has it is keeping up.
	oldCommit, recentCommit uint64
}

// beginElections lets the placement's first choice stand at once. If there is a leader, its pre-vote disturbs nobody.
func (g *group) beginElections() {
	g.heardLeader()
	if n := g.node; n.roster.Placement[g.partition][0] == n.self || len(g.members().Voters) == 1 {
		g.heardAt = longAgo
		g.considerStanding()
	}
}

func (g *group) heardLeader() { g.heardAt, g.retry = g.node.now, retryTimeout }

func isVote(m *pb.Message) bool { return m.GetType() == pb.MsgVoteResp && !m.GetReject() }

// finishVote starts the election's timers again, since only now can the vote count.
func (g *group) finishVote(vote *pb.Message) {
	now := g.node.now
	g.votesUnderWay--
	if vote.GetTo() != g.id {
		g.heardAt = now // give the candidate time to win
	} else if g.raw.BasicStatus().RaftState == raft.StateCandidate {
		// The other votes wait for much the same disks, and may have just missed a round.
		// After a split vote, the candidates must again stand in turn.
		patience := min(2*(now-g.votedAt), maxRetryTimeout)
		g.notBefore = max(g.notBefore, now+patience+g.rank()*standingGap+g.jitter())
	}
}

// hearLeader treats a claim as the heartbeat that it stands for.
func (g *group) hearLeader(c claim) {
	status := g.raw.BasicStatus()
	if c.Term < status.GetTerm() {
		return
	}
	g.heardLeader()
	if c.Term > status.GetTerm() || status.Lead != c.Leader {
		g.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &c.Leader, To: &g.id, Term: &c.Term})
	}
}

func (g *group) tick() {
	if (g.node.now+tick(g.partition))%lazyTicks == 0 {
		g.wakeApplier()
	}
	g.watchApplier()
	g.trimLog()
	if !g.leading {
		g.considerStanding()
		return
	}
	g.watchFollowers()
	// The occasional heartbeat finds a follower that has lost what it acknowledged.
	due := (g.node.now+tick(g.partition))%(second/2) == 0
	if due {
		g.oldCommit, g.recentCommit = g.recentCommit, g.log.Hard.Commit
	}
	// Raft deposes a leader after a fixed number of its own ticks, so those are spread over the patience.
	if (due || g.isRestless()) && g.node.now-g.tickedAt >= g.node.patience/electionTimeout {
		g.tickedAt = g.node.now
		g.raw.Tick()
		g.stirred, g.owesHeartbeat, g.announced = true, false, g.log.Hard.Commit
	}
	if g.term != nil {
		g.term.probeVoters(true)
		g.steer()
	} else {
		g.giveWayUnbegun()
	}
}

func (g *group) considerStanding() {
	n := g.node
	silence := n.now - g.heardAt
	if silence < n.patience {
		return
	}
	g.raw.ForgetLeader()
	g.stirred = true
	if !g.mayElect(g.log.End()) {
		// Servers that started together end this wait together, and must still stand in turn.
		g.notBefore = max(g.notBefore, n.now+1+g.rank()*standingGap)
	}
	if !g.isVoter() || g.votesUnderWay > 0 || n.now < g.notBefore || silence <= n.patience+g.rank()*standingGap {
		return
	}
	if g.raw.BasicStatus().RaftState == raft.StateCandidate {
		g.retry = min(2*g.retry, maxRetryTimeout)
	}
	g.notBefore = n.now + g.retry + g.jitter()
	g.raw.Campaign()
}

func (g *group) jitter() tick { return tick(g.node.random.Int64N(int64(g.retry))) }

// rank counts the servers that are up and come before this one in the placement.
func (g *group) rank() (rank tick) {
	for _, id := range g.node.roster.Placement[g.partition] {
		if id == g.node.self {
			break
		}
		if g.node.isUp(id) {
			rank++
		}
	}
	return rank
}

func (g *group) isRestless() bool {
	restless := g.owesHeartbeat || g.announced != g.log.Hard.Commit || g.raw.BasicStatus().LeadTransferee != raft.None
	heard := 0
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) {
		if !g.node.isAlive(g.partition, id) {
			return
		}
		restless = restless || member.Match < g.lastQueued || member.State != tracker.StateReplicate
		if peer := g.node.peer(roster.ServerOf(id)); !member.IsLearner && (peer == nil || g.node.now-peer.heardAt <= 2) {
			heard++
		}
	})
	return restless || 2*heard <= len(g.members().Voters)
}

// lagging returns the members that lack entries which were committed a while ago.
func (g *group) lagging() (ids []uint64) {
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) {
		if member.Match == 0 || member.Match < g.oldCommit || g.node.heldBy(roster.ServerOf(id), g.partition) != id {
			ids = append(ids, id)
		}
	})
	return ids
}

func (g *group) claim() claim {
	c := claim{Partition: g.partition, Leader: g.id, Term: g.log.Hard.Term, Members: g.members(), Lagging: g.lagging()}
	if g.term != nil {
		c.Undecided = int(g.term.Undecided.Load())
	}
	return c
}
