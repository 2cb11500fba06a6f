package host

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/paddockfs/paddock/internal/store/disk"
)

const (
	// A follower leaves committed entries to gather for lazyTicks, or until they
	// come to lazyBytes. Nobody is waiting for them, and one large batch is cheaper.
	lazyTicks tick = 4
	lazyBytes      = 256 << 10
	// The log is cut at checkpoints. A replica keeps the last keptCheckpoints of them,
	// and a leader up to maxCheckpoints for a follower that is catching up.
	keptCheckpoints = 4
	maxCheckpoints  = 64
)

// An applyJob is committed entries to apply, or else a position up to which the log may go.
type applyJob struct {
	entries   []*pb.Entry
	progress  progress
	term      *Term // nil unless the entries are this server's own proposals
	responses []*pb.Message

	truncate position
}

// handOver gives committed entries to the applier.
func (g *group) handOver(m *pb.Message) {
	job := applyJob{entries: m.GetEntries(), term: g.term, responses: m.GetResponses()}
	for _, e := range job.entries {
		job.progress.Applied = position{e.GetIndex(), e.GetTerm()}
		if e.GetType() == pb.EntryConfChange {
			g.changeMembers(e)
		}
		g.unappliedBytes += sizeOf(e)
		if g.sinceCheckpoint += sizeOf(e); g.sinceCheckpoint >= g.node.logBytes/keptCheckpoints {
			g.checkpoints, g.sinceCheckpoint = append(g.checkpoints, job.progress.Applied), 0
		}
	}
	job.progress.Replica, job.progress.Members = g.id, g.log.progress.Members
	g.applyJobs.add(job)
	if g.leading || g.unappliedBytes >= lazyBytes {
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
	g.log.progress.Members = membership{e.GetIndex(), conf.GetVoters(), conf.GetLearners()}
	// A restart must not go back to members whose majority may be gone by then.
	g.write(logWrite{hard: g.log.hard})
	if g.term != nil {
		g.term.setVoters(g.otherVoters())
	}
}

// apply is the applier. Only the disk's failure stops it before ctx does.
func (g *group) apply(ctx context.Context) {
	var jobs []applyJob
	var gathered writeSet
	for {
		select {
		case <-g.applyJobs.Bell:
		case <-ctx.Done():
			return
		}
		jobs = g.applyJobs.take(jobs)
		if err := g.applyAll(jobs, &gathered); err != nil {
			g.node.disk.Fail(err)
			return
		}
	}
}

func (g *group) applyAll(jobs []applyJob, gathered *writeSet) error {
	var all applyJob
	var proposals Seq
	for _, job := range jobs {
		if len(job.entries) == 0 {
			all.truncate = job.truncate
			continue
		}
		count, err := gathered.add(job.entries)
		if err != nil {
			return err
		}
		if job.term != all.term {
			proposals = 0 // the earlier term is over, and its waiters have been told
		}
		proposals += count
		all.term, all.progress, all.responses = job.term, job.progress, append(all.responses, job.responses...)
	}
	if len(all.responses) > 0 {
		state := g.node.disk.State
		batch := gathered.drain(state.NewBatch())
		batch.Set(progressKey(g.partition), encode(&all.progress), nil)
		if err := all.term.show(proposals, func() error { return state.Commit(batch, pebble.NoSync) }); err != nil {
			return err
		}
		g.node.post(func() { g.applied(all.progress.Applied, all.responses) })
	}
	if all.truncate.Index > 0 {
		return g.truncate(all.truncate)
	}
	return nil
}

// trimLog lets go of the oldest checkpoint's entries if nobody is likely to need them.
func (g *group) trimLog() {
	for len(g.checkpoints) > keptCheckpoints {
		oldest := g.checkpoints[0]
		if oldest.Index > g.log.progress.Applied.Index || g.streams > 0 ||
			len(g.checkpoints) < maxCheckpoints && g.isAwaited(oldest.Index) {
			return
		}
		g.checkpoints, g.log.start = g.checkpoints[1:], oldest
		g.applyJobs.add(applyJob{truncate: oldest})
		g.applyJobs.Ring()
	}
}

// truncate deletes entries, once the state no longer needs them to recover from a crash.
func (g *group) truncate(through position) error {
	d := g.node.disk
	var durable progress
	value, err := disk.GetDurable(d.State, progressKey(g.partition))
	if value != nil {
		err = decode(value, &durable)
	}
	if err == nil && durable.Applied.Index < through.Index {
		err = d.State.Flush()
	}
	if err != nil {
		return err
	}
	batch := d.Log.NewBatch()
	batch.DeleteRange(g.log.keys.entry(0), g.log.keys.entry(through.Index+1), nil)
	batch.Set(g.log.keys.truncation(), encode(&through), nil)
	return d.Log.Commit(batch, pebble.NoSync)
}
