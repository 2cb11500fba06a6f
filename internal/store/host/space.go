package host

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/wait"
)

// A full disk's state is flushed every flushInterval. Deletes give no room back while they sit in memory.
const flushInterval = 2 * time.Second

// After a look for room to free, the disk rests this many times as long as that took.
const shrinkRest = 3

// While there is no room to spare, replicas that catch up take one part in catchUpShare of what is free, from one look at that to the next.
const catchUpShare = 64

// watchSpace notices a disk that is filling up, while there is still room for the
// flushes and compactions that deletes need before they give any back. It also notices one that is gone.
func (n *node) watchSpace() error {
	for flushedAt := time.Now(); ; {
		if err := n.disk.CheckPresent(); err != nil {
			return err
		}
		n.measureReplicas()
		total, free := n.disk.Usage()
		reserve := n.reserve(total)
		full := free < reserve
		if !n.full.Swap(full) && full {
			n.Log.Warn("the disk is nearly full, so this server's partitions refuse to grow", "free_bytes", free, "wanted_bytes", reserve)
		}
		if full && time.Since(flushedAt) >= flushInterval {
			if err := n.disk.State.Flush(); err != nil {
				return err
			}
			flushedAt = time.Now()
		}
		if total > 0 {
			n.reserveBytes.Store(reserve)
			n.spareBytes.Store(free - 2*reserve)
		}
		pause, catchUpBytes := time.Second, int64(math.MaxInt64)
		if free < 2*reserve {
			pause, catchUpBytes = pause/10, free/catchUpShare
			n.wantsRoom.Ring()
		}
		n.catchUpBytes.Store(catchUpBytes)
		if !wait.For(n.ctx, pause) {
			return nil
		}
	}
}

// putsOff reports whether to ignore entries that are committed already, which their leader will send again. All partitions
// together could send more than there is room for, before any was truncated. And a disk that is quite full can free nothing.
func (n *node) putsOff(m *message) bool {
	if len(m.Entries) == 0 || m.Entries[len(m.Entries)-1].Index > m.Commit {
		return false
	}
	if n.catchUpBytes.Load() < 0 {
		return true
	}
	for _, e := range m.Entries {
		n.catchUpBytes.Add(-int64(len(e.Data)))
	}
	return false
}

// makeRoom frees truncated entries and deleted rows while there is no room to spare. Pebble does so only as more are written, and on a full disk none are.
func (n *node) makeRoom() error {
	for {
		if _, err := await(n.ctx, n, n.wantsRoom); err != nil {
			return nil
		}
		began := time.Now()
		if err := n.disk.Log.Shrink(n.ctx, uint64(2*n.logBytes*len(n.slots))); err != nil {
			return err
		}
		// A purge only takes room while a snapshot of the host's filesystem keeps the old tables.
		if total, free := n.disk.Usage(); free >= n.reserve(total)/4 {
			if err := n.disk.State.Purge(n.ctx); err != nil {
				return err
			}
		}
		wait.For(n.ctx, shrinkRest*time.Since(began))
	}
}

func (n *node) reserve(totalBytes int64) int64 {
	return min(totalBytes/4, n.Disk.MemoryBytes+totalBytes/100)
}

// affords reports whether a snapshot may go on arriving. A nearly full disk takes one only while it is smaller than the state
// that it replaces, and leaves half of the reserve. Deletes can reach a replica that the log has left behind in no other way.
func (n *node) affords(p paddock.Partition, stagedBytes uint64) bool {
	if !n.full.Load() {
		return true
	}
	total, free := n.disk.Usage()
	replaced, err := n.disk.State.EstimateDiskUsage(raftlog.StateSpan(p))
	return err == nil && stagedBytes <= replaced && free >= n.reserve(total)/2
}

// givenRoom repeats a step of opening the disk for as long as it finds no room, and ctx lasts.
func (h *Host) givenRoom(ctx context.Context, step func() error) error {
	for warned := false; ; warned = true {
		err := step()
		if !disk.IsFull(err) {
			return err
		}
		if !warned {
			h.Log.Error("the disk is full, so this server waits for room to start", "error", err)
		}
		if !wait.For(ctx, time.Second) {
			return errors.Join(err, ctx.Err())
		}
	}
}

func (n *node) isCramped(p paddock.Partition) bool {
	for _, id := range n.roster.Placement[p] {
		if peer := n.peer(id); id == n.self && n.full.Load() || peer != nil && peer.up && peer.report.Full {
			return true
		}
	}
	return false
}

// leastFree returns about what is free on the fullest of p's disks that are nearly full. A peer reports what it has beyond its reserves, which are taken to be like ours.
func (n *node) leastFree(p paddock.Partition) int64 {
	spare, reserve := int64(0), n.reserveBytes.Load()
	for _, id := range n.roster.Placement[p] {
		if peer := n.peer(id); id == n.self && n.full.Load() {
			spare = min(spare, n.spareBytes.Load())
		} else if peer != nil && peer.up && peer.report.Full {
			spare = min(spare, peer.report.SpareBytes)
		}
	}
	return max(spare+2*reserve, reserve/64, 1<<20)
}

// LeastFree is for a partition that is Cramped. It returns about how many bytes are free on the fullest disk that holds it.
func (h *Host) LeastFree(p paddock.Partition) int64 { return h.node.Load().slots[p].leastFree.Load() }
