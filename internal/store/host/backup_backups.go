package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// A server's part of a backup is these files:
//
//	partition-N   the position of the cut, and then the rows of its replica of N, as Writes
//	manifest      the Manifest, and then what its log database says of the server itself, as Writes
//	stopped       nothing; it is there from a clean stop to the next start, when the databases can be copied too
//
// The manifest is written only once the backup is whole.
const (
	manifestFile = "manifest"
	stoppedFile  = "stopped"
)

func partitionFile(p paddock.Partition) string { return fmt.Sprint("partition-", p) }

// saves has the files that a node is writing, or has failed to.
type saves struct {
	mu       sync.Mutex
	outcomes map[savedPartition]error // nil while it is under way
}

type savedPartition struct {
	backup    uint64
	partition paddock.Partition
}

func (s *saves) begin(id savedPartition) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, begun := s.outcomes[id]; begun {
		return false
	}
	if s.outcomes == nil {
		s.outcomes = map[savedPartition]error{}
	}
	s.outcomes[id] = nil
	return true
}

func (s *saves) end(id savedPartition, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outcomes[id] = err; err == nil {
		delete(s.outcomes, id)
	}
}

func (s *saves) describe(backup uint64, part *BackupPart) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, err := range s.outcomes {
		if id.backup == backup && err == nil {
			part.Saving = true
		} else if id.backup == backup {
			part.Failure = err.Error()
		}
	}
}

// save writes the state to its file in the background. A replay of the log may ask for the same again.
func (n *node) save(backup uint64, p paddock.Partition, state *markedState) {
	id, dir := savedPartition{backup, p}, disk.Backup{Config: n.Disk, ID: backup}
	if !n.saves.begin(id) {
		state.rows.close()
		return
	}
	n.workers.Go(func() {
		defer state.rows.close()
		var err error
		if !dir.Has(partitionFile(p)) {
			err = dir.Write(partitionFile(p), n.recordsOf(state))
		}
		n.saves.end(id, err)
	})
}

func (n *node) recordsOf(state *markedState) (next func() ([]byte, error)) {
	var record raftlog.Writes
	return func() ([]byte, error) {
		// A save that took the disk down to its reserve would have its partitions refuse to grow until the backup ended.
		if total, free := n.disk.Usage(); free < n.reserve(total)*9/8 {
			return nil, fmt.Errorf("its disk is nearly full: %w", syscall.ENOSPC)
		}
		if record == nil {
			record = disk.Encode(&state.at)
			return record, n.ctx.Err()
		}
		record = record[:0]
		_, err := state.rows.read(func(key, value []byte) bool {
			record = record.Append(string(key), value)
			return len(record) < n.ChunkBytes
		})
		return record, cmp.Or(err, n.ctx.Err())
	}
}

func (h *Host) handleBackups() {
	DescribeBackup.Handle(h.Server, h.describeBackup)
	SealBackup.Handle(h.Server, h.sealBackup)
	RemoveBackup.Handle(h.Server, func(_ context.Context, r *BackupRequest) (*wire.Empty, error) {
		n := h.node.Load()
		select {
		case <-n.marked:
			if err := n.changeNote(n.fillNote); err != nil { // from now on the copies are known for old
				return nil, err
			}
		default:
		}
		if err := (disk.Backup{Config: h.Disk, ID: r.Backup}).Remove(); err != nil {
			return nil, err
		}
		return nil, h.noteRemoval(r.Backup)
	})
	scanCopy.Handle(h.Server, h.scanCopy)
	checkBackup.Handle(h.Server, func(_ context.Context, r *BackupRequest) (*wire.Empty, error) { return nil, h.checkPart(r.Backup) })
}

// describeBackup fails while the server could note neither a seal nor a removal, so that backups do without it, as if it were down.
func (h *Host) describeBackup(_ context.Context, request *BackupRequest) (*BackupPart, error) {
	if h.isNoteHung() {
		return nil, fmt.Errorf("the storage of %s's note hangs", h.Name)
	}
	n, part := h.node.Load(), &BackupPart{}
	n.saves.describe(request.Backup, part) // first, so that a file which is just being finished shows one way or the other
	all, err := disk.Backups(h.Disk)
	for _, dir := range all {
		if dir.ID != request.Backup {
			part.Others = append(part.Others, dir.ID)
			continue
		}
		part.Sealed, part.Bytes = dir.Has(manifestFile), dir.Bytes()
		for p := range paddock.Partition(len(n.slots)) {
			if dir.Has(partitionFile(p)) {
				part.Saved = append(part.Saved, p)
			}
		}
	}
	return part, err
}

func (h *Host) sealBackup(_ context.Context, m *Manifest) (*wire.Empty, error) {
	dir := disk.Backup{Config: h.Disk, ID: m.Backup}
	for _, p := range m.heldBy(h.Name) {
		if !dir.Has(partitionFile(p)) {
			return nil, fmt.Errorf("%s no longer has its copy of partition %d", h.Name, p)
		}
	}
	own, err := h.node.Load().ownRows()
	if err != nil {
		return nil, err
	}
	if err := h.noteSeal(m.Backup); err != nil {
		return nil, err
	}
	records := [][]byte{disk.Encode(m), own, nil}
	return nil, dir.Write(manifestFile, func() (record []byte, _ error) {
		record, records = records[0], records[1:]
		return record, nil
	})
}

func (e *endings) holdNothing(partitions int) {
	e.Last, e.Voters, e.SeemsWhole = make([]raftlog.Position, partitions), make([][]uint64, partitions), false
	e.Runs = slices.Repeat([][]raftlog.Position{{{}}}, partitions)
}

// noteStop follows a clean stop. If it fails, the disk looks as it would after a crash.
func (n *node) noteStop() {
	if backup, _ := findBackup(n.Disk); backup != nil && (n.foundStopped || n.started && !n.standingBy && !n.restoring.Load()) {
		backup.dir.Write(stoppedFile, func() ([]byte, error) { return nil, nil })
	}
}

func takeNoteOfStop(config disk.Config) (found bool, _ error) {
	all, err := disk.Backups(config)
	for _, dir := range all {
		if dir.Has(stoppedFile) {
			found, err = true, errors.Join(err, dir.RemoveFile(stoppedFile))
		}
	}
	return found, err
}

// ownRows returns the rows of the log database that are not of any replica.
func (n *node) ownRows() (rows raftlog.Writes, _ error) {
	if err := n.disk.Hold(); err != nil {
		return nil, err
	}
	defer n.disk.Release()
	iter, err := n.disk.Log.NewIter(&pebble.IterOptions{})
	if err != nil {
		return nil, err
	}
	logs, _ := raftlog.LogsSpan(0)
	for iter.First(); iter.Valid(); {
		if table := iter.Key()[0]; table == logs[0] || table == raftlog.SlotKey(0)[0] {
			iter.SeekGE([]byte{table + 1})
			continue
		}
		rows = rows.Append(string(iter.Key()), iter.Value())
		iter.Next()
	}
	return rows, errors.Join(iter.Error(), iter.Close())
}
