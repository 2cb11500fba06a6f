package host

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// A logWrite is what one group must have on disk before it may send some responses.
type logWrite struct {
	group   *group
	hard    raftlog.HardState
	entries []*pb.Entry
	// replaces means that the log goes on beyond the first of the entries.
	replaces  bool
	responses []*pb.Message
}

// A logWriter belongs to the goroutine that writes the logs.
type logWriter struct {
	writeCopier
	scratch []byte
}

// writeLogs syncs, in one go, whatever all the groups have asked for since the last sync.
func (n *node) writeLogs(ctx context.Context) {
	w := logWriter{writeCopier: writeCopier{node: n}}
	for err := error(nil); err == nil; {
		select {
		case writes := <-n.syncs:
			err = w.sync(writes)
		case raised := <-n.raises:
			err = w.raise(raised)
		case <-ctx.Done():
			return
		}
	}
}

func (n *logWriter) raise(raised chan<- uint64) error {
	mark := max(n.mark.Load(), n.panel.Own.Heard()[n.Name]) + 1
	if err := n.disk.Log.Set(markKey, disk.Encode(disk.Numbers{mark}), pebble.Sync); err != nil {
		return err
	}
	n.mark.Store(mark)
	n.written.Ring()
	n.unnoted.Ring()
	raised <- mark
	return nil
}

// sync tells the loop once the writes are in the log, and the note has followed it.
func (n *logWriter) sync(writes []logWrite) error {
	batch, began := n.disk.Log.NewBatch(), time.Now()
	for _, w := range writes {
		n.scratch = w.addTo(batch, n.scratch)
	}
	mark := n.mark.Load()
	if mark != 0 {
		mark++
		batch.Set(markKey, disk.Encode(disk.Numbers{mark}), nil)
	}
	n.prepare(batch, mark)
	isNoted, noted := mark == 0, began
	err := n.disk.SyncBeside(batch, func(changes uint64) {
		if n.save(began, changes) {
			isNoted, noted = true, time.Now()
		}
	})
	if err != nil {
		return err
	}
	if mark != 0 {
		n.mark.Store(mark)
	}
	logged := n.disk.SyncedAt()
	n.metrics.syncSeconds.Observe(logged.Sub(began).Seconds())
	n.written.Ring()
	if !isNoted {
		n.awaitsOnlyNote.Store(true)
		if err := n.noteHighWater(); err != nil {
			return err
		}
		noted = time.Now()
	}
	if noted.Before(logged) {
		logged = time.Now()
	}
	n.post(func() {
		for _, w := range writes {
			if w.group.term != nil {
				w.group.term.noteSynced(began, logged, noted)
			}
			w.group.synced(w)
		}
		n.syncing.Store(false)
	})
	return nil
}

func (w logWrite) addTo(batch *pebble.Batch, scratch []byte) []byte {
	keys := w.group.log.Keys
	if w.replaces {
		batch.DeleteRange(keys.Entry(w.entries[0].GetIndex()), keys.EntriesEnd(), nil)
	}
	for _, e := range w.entries {
		scratch, _ = (&raftlog.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: e.GetType(), Data: e.GetData()}).MarshalMsg(scratch[:0])
		batch.Set(keys.Entry(e.GetIndex()), scratch, nil)
	}
	if w.hard != (raftlog.HardState{}) {
		batch.Set(keys.HardState(), w.hard.Encode(), nil)
	}
	return scratch
}
