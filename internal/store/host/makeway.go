package host

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// Deletes reach a replica that the log has left behind only in a snapshot, and a nearly full disk may have no room
// for that beside the state which it replaces. Such a replica acknowledges nothing, and so no change depends on it.
//
// The rest of the snapshot is therefore measured. If it would fit in the old state's place, and all other voters
// have what it holds, the replica makes way: an empty one takes its slot, as on a new disk, and the old state is deleted.

// measureIfShort gives up staging a snapshot for which there is no room.
func (n *node) measureIfShort(p paddock.Partition, a *arrival) {
	if a.measuring || n.affords(p, a.staging.Bytes()) {
		return
	}
	a.measuring, a.stagedBytes = true, a.staging.Bytes()
	a.staging.Close()
	a.staging = n.disk.Measure(raftlog.StateSpan(p))
}

// judgeMeasured follows each chunk that is only measured. It refuses the snapshot at its last, or once it is too large.
func (n *node) judgeMeasured(ctx context.Context, c *chunk, slot *slot) error {
	a := slot.arrival
	beside, instead := n.roomFor(c.Partition, int64(a.stagedBytes+a.staging.Bytes()))
	if instead && !c.Last {
		return nil
	}
	slot.restsUntil = time.Now().Add(max(flushInterval, refusalRest*time.Since(a.began)))
	slot.discardArrival()
	if !instead || beside {
		return errUnwanted
	}
	if done, _ := ask(ctx, n, func() <-chan struct{} { return n.makeWay(c) }); done != nil {
		slot.restsUntil = time.Now().Add(flushInterval)
		await(ctx, n, done)
	}
	return errUnwanted
}

// roomFor reports whether a snapshot that shrinks p's state would now fit beside that, and whether it would instead of it.
// The second must leave the whole reserve and a margin, since an empty replica gets no part of the reserve.
func (n *node) roomFor(p paddock.Partition, bytes int64) (beside, instead bool) {
	total, free := n.disk.Usage()
	replaced, err := n.disk.State.EstimateDiskUsage(raftlog.StateSpan(p))
	if err != nil || bytes > int64(replaced) {
		return false, false
	}
	return free-bytes >= n.reserve(total)/2, free+int64(replaced)-bytes-bytes/8 >= n.reserve(total)
}

// makeWay returns nil if the replica must stay.
func (n *node) makeWay(c *chunk) (done <-chan struct{}) {
	p := c.Partition
	if !n.wants(c) || !n.isDispensable(p, c.Progress.Applied) {
		return nil
	}
	n.Log.Warn("there is no room to bring a replica up to date beside its old state, so that is deleted, and it will be copied afresh", "partition", p)
	replica := n.self.NewReplica(n.random)
	return n.reopen(p, func() error {
		if err := n.assign(p, replica); err != nil {
			return err
		}
		if err := n.dropState(p); err != nil {
			return err
		}
		return n.dropOtherLogs(p, replica)
	})
}

// isDispensable reports whether this server's replica ends before a committed entry that every other voter has,
// and whether those are a majority and keep up. Two replicas cannot each find that of themselves.
func (n *node) isDispensable(p paddock.Partition, committed raftlog.Position) bool {
	leader := n.leaderOf(p)
	if leader == nil || n.slots[p].group.log.End().Index >= committed.Index {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(leader.Members.Voters), func(id uint64) bool { return roster.ServerOf(id) == n.self })
	lacks := func(id uint64) bool { return slices.Contains(leader.Lagging, id) || !n.hasEntry(p, id, committed) }
	return len(others) >= 2 && !slices.ContainsFunc(others, lacks)
}
