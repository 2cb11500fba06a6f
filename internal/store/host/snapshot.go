package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// chunkTimeout allows for the last chunk, whose answer waits for the whole to be put in place.
	chunkTimeout = 30 * time.Second
	// snapshotRetryPause keeps a snapshot that fails at once from being tried in a tight loop.
	snapshotRetryPause = 200 * time.Millisecond
	// A nearly full server that has found a snapshot too large rests this many times as long as that took.
	refusalRest = 9
)

var errUnwanted = errors.New("snapshot is not wanted")

// sendSnapshot streams the partition to a replica that the log can no longer bring up to date.
// It must not wait for the Term to begin, which may need that very replica for its majority.
//
// Raft asks again if the replica has left and rejoined, or the term has changed. A stream that is still
// under way then stands for both. Two would each spoil the other's arrival, and be retried for ever.
func (g *group) sendSnapshot(to uint64) {
	n, peer := g.node, g.node.peer(roster.ServerOf(to))
	if peer == nil || peer.report.Hung {
		g.raw.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	if g.streams[to] {
		return
	}
	g.streams[to] = true
	first := chunk{Partition: g.partition, Stream: 1 + n.random.Uint64N(1<<63)}
	n.workers.Go(func() {
		outcome := raft.SnapshotFinish
		if err := n.stream(n.ctx, peer, to, first); err != nil {
			outcome = raft.SnapshotFailure
			n.Log.Debug("snapshot failed", "partition", g.partition, "to", peer.addr, "error", err)
			wait.For(n.ctx, snapshotRetryPause)
		}
		n.post(func() {
			if delete(g.streams, to); g.leading {
				g.raw.ReportSnapshot(to, outcome)
				g.stirred = true
			}
		})
	})
}

func (n *node) stream(ctx context.Context, peer *peer, to uint64, c chunk) error {
	select {
	case peer.sending <- struct{}{}:
		defer func() { <-peer.sending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	start, end := raftlog.StateSpan(c.Partition)
	iter, err := n.disk.State.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	defer iter.Close()
	// One iterator sees one moment, so this progress describes these keys.
	if key := raftlog.ProgressKey(c.Partition); !iter.SeekGE(key) || !bytes.Equal(iter.Key(), key) {
		return errors.Join(errors.New("no state to send"), iter.Error())
	}
	if err := disk.Decode(iter.Value(), &c.Progress); err != nil {
		return err
	}
	c.Progress.Replica, c.Progress.Transplanted = to, true
	for iter.First(); !c.Last; c.Number++ {
		c.Writes = raftlog.Writes(c.Writes[:0]).Fill(iter, n.ChunkBytes)
		if c.Last = !iter.Valid(); iter.Error() != nil {
			return iter.Error()
		}
		call, cancel := context.WithTimeout(ctx, chunkTimeout)
		receipt, err := sendChunk.Call(call, peer.client, &c)
		cancel()
		if err != nil || receipt.CaughtUp {
			return err
		}
	}
	return errUnwanted
}

// An arrival is a snapshot that has come in part. It is staged on disk, where a crash leaves nothing of it.
type arrival struct {
	stream, next uint64
	staging      *disk.Staging
	began        time.Time
	// A snapshot for which there is no room is only measured from then on. See makeway.go.
	measuring   bool
	stagedBytes uint64 // until then
	// stopWatching calls off the dropping of it when its sender's connection ends.
	stopWatching func() bool
}

func stagingName(p paddock.Partition, stream uint64) string { return fmt.Sprintf("%d-%x", p, stream) }

// dropArrival gives up the snapshot of that stream, or of any if it is zero.
func (s *slot) dropArrival(stream uint64) {
	s.receiving <- struct{}{}
	defer func() { <-s.receiving }()
	if s.arrival != nil && (stream == 0 || stream == s.arrival.stream) {
		s.discardArrival()
	}
}

func (s *slot) discardArrival() {
	if s.arrival != nil {
		s.arrival.stopWatching()
		s.arrival.staging.Close()
		s.arrival = nil
	}
}

// receiveChunk answers by where the replica now stands. The sender may have missed
// the answer to an earlier snapshot, and would otherwise never learn that it worked.
func (n *node) receiveChunk(ctx context.Context, c *chunk) (*chunkReceipt, error) {
	err := n.stage(ctx, c)
	if err == nil && !c.Last || int(c.Partition) >= len(n.slots) {
		return &chunkReceipt{}, err
	}
	if caughtUp, _ := ask(ctx, n, func() bool {
		g := n.slots[c.Partition].group
		return g != nil && g.id == c.Progress.Replica && g.log.Hard.Commit >= c.Progress.Applied.Index
	}); caughtUp {
		return &chunkReceipt{CaughtUp: true}, nil
	}
	return &chunkReceipt{}, err
}

func (n *node) stage(ctx context.Context, c *chunk) error {
	if int(c.Partition) >= len(n.slots) {
		return errUnwanted
	}
	slot := &n.slots[c.Partition]
	select {
	case slot.receiving <- struct{}{}:
		defer func() { <-slot.receiving }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// Asking after the slot is taken means that a node which has stopped stages nothing more.
	if wanted, err := ask(ctx, n, func() bool { return n.wants(c) }); !wanted {
		return errors.Join(errUnwanted, err)
	}
	if n.full.Load() && time.Now().Before(slot.restsUntil) {
		slot.discardArrival()
		return errUnwanted
	}
	if c.Number == 0 {
		n.beginArrival(ctx, c, slot)
	}
	a := slot.arrival
	if a == nil || a.stream != c.Stream || a.next != c.Number {
		return errUnwanted
	}
	a.next++
	n.measureIfShort(c.Partition, a)
	if err := a.add(c); err != nil {
		slot.discardArrival()
		return err
	}
	n.measureIfShort(c.Partition, a)
	switch {
	case a.measuring:
		return n.judgeMeasured(ctx, c, slot)
	case c.Last:
		return n.install(ctx, c, slot)
	}
	return nil
}

func (n *node) beginArrival(ctx context.Context, c *chunk, slot *slot) {
	slot.discardArrival()
	a := &arrival{stream: c.Stream, began: time.Now(), measuring: !n.affords(c.Partition, 0)}
	if start, end := raftlog.StateSpan(c.Partition); a.measuring {
		a.staging = n.disk.Measure(start, end)
	} else {
		a.staging = n.disk.Stage(stagingName(c.Partition, c.Stream), start, end)
	}
	a.stopWatching = context.AfterFunc(wire.Lasting(ctx), func() { slot.dropArrival(c.Stream) })
	slot.arrival = a
}

// wants reports whether the snapshot is for a replica that is here, and would bring it forward.
// It may come from any leader of any term, since a state holds only what was committed.
func (n *node) wants(c *chunk) bool {
	g := n.slots[c.Partition].group
	return g != nil && g.id == c.Progress.Replica && !g.leading &&
		c.Progress.Members.Has(g.id) && c.Progress.Applied.Index > g.log.Hard.Commit
}

func (a *arrival) add(c *chunk) error {
	own := raftlog.ProgressKey(c.Partition)
	return raftlog.Writes(c.Writes).Each(func(key, value []byte) error {
		if bytes.Equal(key, own) {
			value = disk.Encode(&c.Progress)
		}
		return a.staging.Add(key, value)
	})
}

func (n *node) install(ctx context.Context, c *chunk, slot *slot) error {
	staging := slot.arrival.staging
	// Once the loop has begun, the staging is reopen's, whatever becomes of this call.
	done, err := ask(context.WithoutCancel(ctx), n, func() <-chan struct{} {
		if !n.wants(c) {
			return nil
		}
		slot.arrival.stopWatching()
		slot.arrival = nil
		return n.reopen(c.Partition, func() error {
			defer staging.Close()
			if err := staging.Commit(); err != nil {
				return err
			}
			n.metrics.snapshots.Inc()
			return n.dropOtherLogs(c.Partition, c.Progress.Replica)
		})
	})
	if err != nil {
		return err
	}
	if done == nil {
		slot.discardArrival()
		return errUnwanted
	}
	_, err = await(ctx, n, done)
	return err
}

// dropOtherLogs deletes the logs of this replica's predecessors, whose state has just been replaced.
func (n *node) dropOtherLogs(p paddock.Partition, replica uint64) error {
	batch, keys := n.disk.Log.NewBatch(), raftlog.KeysOf(p, replica)
	start, end := raftlog.LogsSpan(p)
	batch.DeleteRange(start, []byte(keys), nil)
	batch.DeleteRange(keys.End(), end, nil)
	return n.disk.Log.Commit(batch, pebble.NoSync)
}
