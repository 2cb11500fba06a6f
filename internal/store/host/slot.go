package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// A slot is what a node knows and holds of one partition.
type slot struct {
	// stateBytes is what the state took of the disk when it was last measured.
	stateBytes atomic.Int64
	// seen is the latest term that the replica has heard of. It is set before any
	// vote in that term can leave, and is nil while no group runs.
	seen    atomic.Pointer[sighting]
	term    atomic.Pointer[Term]
	cramped atomic.Bool
	// leastFree counts only while it is cramped.
	leastFree atomic.Int64
	// hashing is that of the last comparison.
	hashing atomic.Pointer[hashing]

	// Whoever has filled receiving owns arrival.
	receiving  chan struct{}
	arrival    *arrival
	restsUntil time.Time // before which a nearly full server stages no snapshot

	// The rest belongs to the loop.

	// replica is the ID of this server's replica, or zero. Its group is nil while it is reopening.
	replica   uint64
	group     *group
	reopening bool
	claim     claim
	claimedAt tick
	// letGoAt is when a leader's claim first left the replica out, or zero.
	letGoAt tick
}

type sighting struct{ replica, term uint64 }

func (s *slot) stopGroup() *group {
	g := s.group
	if g != nil {
		s.group = nil
		s.seen.Store(nil)
		g.stop()
	}
	return g
}

// reopen stops the slot's group, lets change do what it likes to the disk, and
// starts whatever replica the disk then holds. Every change that Raft's log does
// not make comes this way, so to Raft it looks like a restart, and whatever a crash
// in the middle leaves behind is met by the same code.
func (n *node) reopen(p paddock.Partition, change func() error) (done <-chan struct{}) {
	slot, finished := &n.slots[p], make(chan struct{})
	old := slot.stopGroup()
	slot.reopening = true
	self := n.self
	n.work(func() error {
		if old != nil {
			if _, err := await(n.ctx, n, old.quiet); err != nil {
				return nil
			}
			<-old.applierDone
		}
		if err := change(); err != nil {
			return err
		}
		log, err := n.openReplica(p, self)
		if err == nil {
			n.post(func() {
				n.startGroup(p, log)
				close(finished)
			})
		}
		return err
	})
	return finished
}

// openReplica returns nil if this server has no replica of p.
func (n *node) openReplica(p paddock.Partition, self roster.ServerID) (*raftlog.Log, error) {
	replica, err := disk.LoadNumber(n.disk.Log, raftlog.SlotKey(p))
	if replica == 0 {
		return nil, err
	}
	state, err := n.loadProgress(p, self)
	if err != nil {
		return nil, err
	}
	if state.Replica != replica {
		state = raftlog.Progress{Replica: replica}
	}
	return raftlog.Open(n.disk, p, state, n.logBytes/16)
}

// loadProgress says whose state p's keys are. A founder's begins as if from a snapshot of nothing.
func (n *node) loadProgress(p paddock.Partition, self roster.ServerID) (state raftlog.Progress, err error) {
	if err = disk.Load(n.disk.State, raftlog.ProgressKey(p), &state); state.Replica == 0 {
		state = raftlog.Progress{Replica: self.FoundingReplica(), Applied: raftlog.Position{Index: 1, Term: 1}, Transplanted: true}
		for _, id := range n.Founding.Placement[p] {
			state.Members.Voters = append(state.Members.Voters, id.FoundingReplica())
		}
	}
	return state, err
}

// leaveTime is how long a replica outstays its removal. The others count it until they hear that the
// removal is committed, and may need its vote. A leader that cannot tell them is deposed well within this.
const leaveTime = 15 * second

// followRoster makes an empty replica where one belongs, which the leader will
// notice and fill, and destroys one that the leader has let go.
func (n *node) followRoster(p paddock.Partition) {
	slot, belongs := &n.slots[p], n.roster.Places(p, n.self)
	// A server that a salvage forgot, and that was added again, has replicas under its former ID.
	if slot.replica == 0 && belongs || slot.replica != 0 && n.self != 0 && roster.ServerOf(slot.replica) != n.self {
		replica := n.self.NewReplica(n.random)
		n.reopen(p, func() error { return n.assign(p, replica) })
		return
	}
	leader := n.leaderOf(p)
	if slot.replica == 0 || belongs || leader == nil || leader.Members.Has(slot.replica) || leader.Members.Index < slot.group.members().Index {
		slot.letGoAt = 0
	} else if slot.letGoAt == 0 {
		slot.letGoAt = n.now
	} else if n.now-slot.letGoAt > leaveTime {
		placeholder := n.self.NewReplica(n.random)
		n.reopen(p, func() error { return n.destroy(p, placeholder) })
	}
}

// assign makes replica this server's replica of p. Its predecessor never speaks again.
func (n *node) assign(p paddock.Partition, replica uint64) error {
	batch := n.disk.Log.NewBatch()
	batch.Set(raftlog.SlotKey(p), disk.Encode(disk.Numbers{replica}), nil)
	return n.disk.Log.Commit(batch, pebble.Sync)
}

// destroy deletes all that this server has of p. The placeholder keeps the slot
// meanwhile, so that after a crash the work is taken up again.
func (n *node) destroy(p paddock.Partition, placeholder uint64) error {
	if err := n.assign(p, placeholder); err != nil {
		return err
	}
	if err := n.dropState(p); err != nil {
		return err
	}
	batch := n.disk.Log.NewBatch()
	start, end := raftlog.LogsSpan(p)
	batch.DeleteRange(start, end, nil)
	batch.Delete(raftlog.SlotKey(p), nil)
	return n.disk.Log.Commit(batch, pebble.Sync)
}

// dropState must follow the assigning of the slot to a replica that has never had any.
func (n *node) dropState(p paddock.Partition) error {
	start, end := raftlog.StateSpan(p)
	nothing := n.disk.Stage(stagingName(p, 0), start, end)
	defer nothing.Close()
	return nothing.Commit()
}

func (n *node) startGroup(p paddock.Partition, log *raftlog.Log) {
	slot := &n.slots[p]
	slot.reopening, slot.replica = false, 0
	if log == nil {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	g := newGroup(n, p, log, cancel)
	slot.replica, slot.group = g.id, g
	n.workers.Go(func() {
		defer close(g.applierDone)
		g.apply(ctx)
	})
}
