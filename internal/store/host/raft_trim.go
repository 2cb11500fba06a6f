package host

import (
	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// A log is cut at checkpoints. Entries go as soon as every member has them, and the state has flushed them.
// Until then a replica keeps the node's logBytes of them, and what the other replicas leave unused. A leader keeps up to catchUpFactor times logBytes for a follower that is catching up.
const (
	leastCheckpoints   = 4
	maxCheckpointBytes = 4 << 20
	catchUpFactor      = 16
)

func (n *node) checkpointBytes() int { return min(n.logBytes/leastCheckpoints, maxCheckpointBytes) }

// excessBytes returns by how much the checkpoints span more than logBytes.
func (g *group) excessBytes() int {
	return len(g.checkpoints)*g.node.checkpointBytes() - g.node.logBytes
}

// logsFit reports whether all the logs together are within their shares. One busy partition's own would outlast only a short pause.
func (n *node) logsFit() bool {
	checkpoints := 0
	for p := range n.slots {
		if g := n.slots[p].group; g != nil {
			checkpoints += len(g.checkpoints)
		}
	}
	return checkpoints*n.checkpointBytes() <= n.logBytes*len(n.slots)
}

// trimLog lets go of the entries that nobody is likely to need.
func (g *group) trimLog() {
	start := g.log.Start
	for len(g.checkpoints) > 0 {
		oldest := g.checkpoints[0]
		if oldest.Index > g.log.Progress.Applied.Index || !g.isUnneeded(oldest) && (g.excessBytes() <= 0 || g.node.logsFit() || g.isAwaited(oldest.Index)) {
			break
		}
		g.checkpoints, g.log.Start = g.checkpoints[1:], oldest
	}
	if g.log.Start != start {
		g.applyJobs.add(applyJob{truncate: g.log.Start})
		g.applyJobs.Ring()
	}
}

// isUnneeded reports whether neither a crash nor any member could ask for the committed entry again.
func (g *group) isUnneeded(at raftlog.Position) bool {
	if at.Index > g.flushed.Load() || len(g.streams) > 0 {
		return false
	}
	for _, ids := range [][]uint64{g.members().Voters, g.members().Learners} {
		for _, id := range ids {
			if id != g.id && !g.node.hasEntry(g.partition, id, at) {
				return false
			}
		}
	}
	return true
}

// hasEntry reports whether another server's replica is alive, and has said that it holds the committed entry.
func (n *node) hasEntry(p paddock.Partition, replica uint64, committed raftlog.Position) bool {
	peer := n.peer(roster.ServerOf(replica))
	if peer == nil || !n.isAlive(p, replica) {
		return false
	}
	ends := peer.report.Ends
	return int(p) < len(ends) && ends[p].Index >= committed.Index && !committed.IsAfter(ends[p])
}

// isAwaited reports whether the entry is to be kept for a follower. One whose disk hangs goes on reporting, but takes nothing,
// and the log would grow until this disk was full too. A snapshot is given up last, since the next might fare no better.
func (g *group) isAwaited(index uint64) (awaited bool) {
	n := g.node
	// Every partition may keep as much, and a compaction holds it twice.
	extraBytes := 2 * int64(g.excessBytes()) * int64(len(n.slots))
	spareBytes := n.spareBytes.Load()
	hasRoom := g.excessBytes() < (catchUpFactor-1)*n.logBytes && extraBytes < spareBytes
	isWell := func(replica uint64) bool {
		peer := n.peer(roster.ServerOf(replica))
		return n.isAlive(g.partition, replica) && (peer == nil || peer.report.ailment().takesEntries())
	}
	for replica := range g.streams {
		awaited = awaited || extraBytes < spareBytes || isWell(replica)
	}
	if g.leading && hasRoom {
		g.raw.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) {
			awaited = awaited || member.Match < index && isWell(id)
		})
	}
	return awaited
}

// noteFlushed looks how far the state would reach after a crash. It belongs to the applier.
func (g *group) noteFlushed() error {
	var durable raftlog.Progress
	value, err := disk.GetDurable(g.node.disk.State, raftlog.ProgressKey(g.partition))
	if value != nil {
		err = disk.Decode(value, &durable)
	}
	g.flushed.Store(durable.Applied.Index)
	return err
}

// truncate deletes entries, once the state no longer needs them to recover from a crash.
func (g *group) truncate(through raftlog.Position) error {
	d := g.node.disk
	err := g.noteFlushed()
	if err == nil && g.flushed.Load() < through.Index {
		err = d.State.Flush()
	}
	if err != nil {
		return err
	}
	batch := d.Log.NewBatch()
	batch.DeleteRange(g.log.Keys.Entry(0), g.log.Keys.Entry(through.Index+1), nil)
	batch.Set(g.log.Keys.Truncation(), disk.Encode(&through), nil)
	return d.Log.Commit(batch, pebble.NoSync)
}
