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

// writeLogs syncs, in one go, whatever all the groups have asked for since the last sync.
func (n *node) writeLogs(ctx context.Context) {
	var scratch []byte
	for {
		var writes []logWrite
		select {
		case writes = <-n.syncs:
		case raised := <-n.raises:
			mark := max(n.mark.Load(), n.panel.Own.Heard()[n.Name]) + 1
			if n.disk.Log.Set(markKey, disk.Encode(disk.Numbers{mark}), pebble.Sync) != nil {
				return
			}
			n.mark.Store(mark)
			n.written.Ring()
			n.unnoted.Ring()
			raised <- mark
			continue
		case <-ctx.Done():
			return
		}
		batch, began := n.disk.Log.NewBatch(), time.Now()
		for _, w := range writes {
			scratch = w.addTo(batch, scratch)
		}
		mark := n.mark.Load()
		if mark != 0 {
			batch.Set(markKey, disk.Encode(disk.Numbers{mark + 1}), nil)
		}
		if n.disk.Log.Commit(batch, pebble.Sync) != nil {
			return
		}
		if mark != 0 {
			n.mark.Store(mark + 1)
		}
		n.awaitsOnlyNote.Store(true)
		logged := time.Now()
		n.metrics.syncSeconds.Observe(logged.Sub(began).Seconds())
		n.written.Ring()
		if !n.awaitNote(ctx) {
			return
		}
		noted := time.Now()
		n.post(func() {
			for _, w := range writes {
				if w.group.term != nil {
					w.group.term.noteSynced(began, logged, noted)
				}
				w.group.synced(w)
			}
			n.syncing.Store(false)
		})
	}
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
