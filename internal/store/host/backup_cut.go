package host

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// A cut is one moment of every partition. Each leader writes a marker, and proposes nothing after it until
// every other has committed its own. So nothing before a marker can depend on anything after one, and
// the states at the markers are what a loss of power could have left. Each replica saves its own (backup_backups.go).

var errPauseEnded = fmt.Errorf("%w: the partition did not stay paused", paddock.ErrUnavailable)

// cutKey is followed by the backup's number. The marker deletes that key, which never exists.
func cutKey(p paddock.Partition) []byte { return append(raftlog.Numbered(p), 0, '|') }

// A pause keeps the entries after a cut's marker from Raft.
type pause struct {
	backup uint64 // zero if there is none
	marker Seq
}

func (p pause) holdsBack(e *Entry) bool { return p.backup != 0 && e.Seq > p.marker }

// Cut returns once the backup's marker is committed. Nothing later is, until Resume or for as long as limit.
// It must be called only once for a partition and a backup.
func (t *Term) Cut(ctx context.Context, backup uint64, limit time.Duration) error {
	t.mu.Lock()
	marker, err := t.write(raftlog.Writes{}.Append(string(binary.BigEndian.AppendUint64(cutKey(t.Partition), backup)), nil))
	if err == nil {
		t.pause = pause{backup, marker.Seq}
	}
	t.mu.Unlock()
	if err != nil {
		return err
	}
	time.AfterFunc(limit, func() { t.endPause(backup) })
	return marker.Wait(ctx)
}

// Resume ends the pause. It returns nil only if the partition had committed nothing since the marker.
func (t *Term) Resume(ctx context.Context, backup uint64) error {
	if !t.endPause(backup) {
		return errPauseEnded
	}
	return t.Confirm(ctx)
}

func (t *Term) endPause(backup uint64) (ended bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pause.backup != backup {
		return false
	}
	t.pause = pause{}
	t.group.node.inbox.Ring()
	return true
}

// noticeCut begins to save the state if the jobs, which are yet to be applied, have a cut's marker. It belongs to the applier.
func (g *group) noticeCut(jobs []applyJob) error {
	prefix := cutKey(g.partition)
	marked, err := g.stateAtMarker(jobs, prefix)
	if marked != nil {
		g.node.save(binary.BigEndian.Uint64(marked.key[len(prefix):]), g.partition, marked)
	}
	return err
}
