package host

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

const (
	// Committed entries gather for lazyTicks, or until they come to the node's gatheredBytes. Nobody is waiting for them.
	lazyTicks tick = 4
	// replayedBytes is how much of a log is read back at a time.
	replayedBytes = 256 << 10
	// applyStallTimeout is how long one batch may take before the server gives up its leads. It may include a flush.
	applyStallTimeout = 10 * second
)

// gatheredBytes makes a batch span the life of most intents and temporary names, and many writes of each receipt and counter.
// One of 1 MiB costs under half as much for each commit as one of 32 KiB. A leader's window must hold it meanwhile, and its scans look through it.
func (n *node) gatheredBytes() int { return int(min(max(n.Disk.MemoryBytes>>10, 32<<10), 1<<20)) }

// An applyJob is committed entries to apply, or else a position up to which the log may go.
type applyJob struct {
	entries   []*pb.Entry
	progress  raftlog.Progress
	term      *Term // nil unless the entries are this server's own proposals
	through   Seq   // the term's last among them
	responses []*pb.Message
	// hasCheckpoint says that the log may be cut at one of the entries.
	hasCheckpoint bool

	truncate raftlog.Position
}

// queueApply confirms committed entries to their writers, and gives them to the applier.
func (g *group) queueApply(m *pb.Message) {
	job := applyJob{entries: m.GetEntries(), term: g.term, responses: m.GetResponses()}
	// A term cannot begin, nor the members change again, until the state has caught up.
	awaited := g.leading && g.term == nil
	for _, e := range job.entries {
		job.progress.Applied = raftlog.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		if e.GetType() == pb.EntryConfChange {
			g.changeMembers(e)
			awaited = g.leading
		} else if g.term != nil && raftlog.HasWrites(e) {
			g.term.commit()
		}
		g.unappliedBytes += raftlog.SizeOf(e)
		if g.sinceCheckpoint += raftlog.SizeOf(e); g.sinceCheckpoint >= g.node.checkpointBytes() {
			job.hasCheckpoint = true
			g.checkpoints, g.sinceCheckpoint = append(g.checkpoints, job.progress.Applied), 0
		}
	}
	job.progress.Replica, job.progress.Members = g.id, g.log.Progress.Members
	if g.term != nil {
		job.through = g.term.Committed()
	}
	g.applyJobs.add(job)
	if awaited || g.unappliedBytes >= g.node.gatheredBytes() {
		g.wakeApplier()
	}
}

func (g *group) wakeApplier() {
	if g.unappliedBytes > 0 {
		g.unappliedBytes = 0
		g.applyJobs.Ring()
	}
}

func (g *group) changeMembers(e *pb.Entry) {
	var change pb.ConfChange
	if err := proto.Unmarshal(e.GetData(), &change); err != nil {
		g.node.disk.Fail(err)
		return
	}
	conf := g.raw.ApplyConfChange(&change)
	g.log.Progress.Members = roster.Membership{Index: e.GetIndex(), Voters: conf.GetVoters(), Learners: conf.GetLearners()}
	// A restart must not go back to members whose majority may be gone by then.
	g.write(logWrite{hard: g.log.Hard})
	if g.term != nil {
		g.term.setVoters(g.otherVoters())
	}
	if g.raw.BasicStatus().RaftState == raft.StateLeader {
		// This sends a heartbeat. Until the followers hear of the commit they count a replica that may be switched off at any moment.
		g.raw.Tick()
	}
}

// apply is the applier. Only the disk's failure stops it before ctx does.
func (g *group) apply(ctx context.Context) {
	var jobs []applyJob
	var gathered raftlog.WriteSet
	for {
		select {
		case <-g.applyJobs.Bell:
		case <-ctx.Done():
			return
		}
		jobs = g.applyJobs.take(jobs)
		g.countLoad(jobs)
		err := errors.Join(g.noticeMarker(ctx, jobs), g.noticeCut(jobs))
		if err == nil {
			g.applierSteps.Add(1)
			err = g.applyAll(jobs, &gathered)
			g.applierSteps.Add(1)
		}
		if err != nil {
			g.node.disk.Fail(err)
			return
		}
	}
}

// watchApplier notices a state that takes no writes, as when it has no room to flush. The log may
// go on syncing into files that it reuses, but Raft commits only so far ahead of the applier.
func (g *group) watchApplier() {
	n := g.node
	if steps := g.applierSteps.Load(); steps%2 == 0 || steps != g.seenSteps {
		g.seenSteps, g.applierMovedAt = steps, n.now
	} else if n.now-g.applierMovedAt > applyStallTimeout {
		n.ail(stalled, second)
	}
}

func (g *group) applyAll(jobs []applyJob, gathered *raftlog.WriteSet) error {
	var all applyJob
	for _, job := range jobs {
		if len(job.entries) == 0 {
			all.truncate = job.truncate
			continue
		}
		if err := gathered.Add(job.entries); err != nil {
			return err
		}
		all.term, all.through = job.term, job.through // any earlier term is over, and its waiters have been told
		all.progress, all.responses = job.progress, append(all.responses, job.responses...)
		all.hasCheckpoint = all.hasCheckpoint || job.hasCheckpoint
	}
	if len(all.responses) > 0 {
		state := g.node.disk.State
		if gathered.Condense(); all.term != nil {
			g.node.recent.add(all.term.serial, gathered.Writes)
		}
		batch := gathered.Drain(state.NewBatch())
		batch.Set(raftlog.ProgressKey(g.partition), disk.Encode(&all.progress), nil)
		if err := state.Commit(batch, pebble.NoSync); err != nil {
			return err
		}
		if all.term != nil {
			all.term.noteApplied(all.through)
		}
		g.node.post(func() { g.applied(all.progress.Applied, all.responses) })
	}
	if all.truncate.Index > 0 {
		return g.truncate(all.truncate)
	}
	if all.hasCheckpoint {
		return g.noteFlushed()
	}
	return nil
}
