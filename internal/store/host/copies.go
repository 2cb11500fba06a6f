package host

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// Nothing on a disk that was copied during a backup shows that it is a copy, and its databases may be of any later moment,
// or left over from whatever it was copied onto. So the server's note, which is not on the disk, says what became of the backup.
// A disk that has a backup which the note does not expect serves only once an operator has said what it is.

// A sealedBackup is one whose manifest is on the disk.
type sealedBackup struct {
	*Manifest
	dir disk.Backup
	// own has what the log database said of the server itself.
	own raftlog.Writes
}

// sealedBackups returns those in a data directory, the newest last. A server has one at most,
// but a directory that is copied into night after night gathers them.
func sealedBackups(config disk.Config) (sealed []sealedBackup, _ error) {
	all, err := disk.Backups(config)
	for _, dir := range all {
		if dir.Has(manifestFile) {
			backup, err := readManifest(dir)
			if err != nil {
				return nil, err
			}
			sealed = append(sealed, backup)
		}
	}
	slices.SortFunc(sealed, func(a, b sealedBackup) int { return slices.Compare(a.sealedAt(), b.sealedAt()) })
	return sealed, err
}

// sealedAt returns the incarnation and the mark that the server had, which no clock can put out of order.
func (b sealedBackup) sealedAt() disk.Numbers {
	at := make(disk.Numbers, 2)
	b.own.Each(func(key, value []byte) error { // the file's checksums have held
		switch string(key) {
		case string(incarnationKey):
			return disk.Decode(value, at[:1])
		case string(markKey):
			return disk.Decode(value, at[1:])
		}
		return nil
	})
	return at
}

// findBackup returns the newest backup in a data directory, or nil.
func findBackup(config disk.Config) (*sealedBackup, error) {
	sealed, err := sealedBackups(config)
	if len(sealed) == 0 {
		return nil, err
	}
	return &sealed[len(sealed)-1], err
}

// isCopy reports whether the disk has a backup that the server did not leave on it.
func (n *node) isCopy() bool {
	if n.NoteHighWater == nil {
		return false
	}
	all, _ := disk.Backups(n.Disk) // adoptBackup meets the same failure
	return slices.ContainsFunc(all, func(dir disk.Backup) bool { return dir.Has(manifestFile) && !n.highWater.Load().expects(dir.ID) })
}

func (w *HighWater) expects(backup uint64) bool {
	isOfFormat2 := w.Mark != 0 && w.Backup == 0 // which says nothing of backups
	return !w.Removed && (w.Backup == backup || isOfFormat2)
}

// adoptBackup has the note agree with the disk, once that is the server's own.
func (n *node) adoptBackup() error {
	sealed, err := sealedBackups(n.Disk)
	if errors.Is(err, paddock.ErrCorrupt) {
		return nil // the store is none the worse, and the backup goes when it ends
	}
	for ; len(sealed) > 1 && err == nil; sealed = sealed[1:] {
		err = sealed[0].dir.Remove()
	}
	if err != nil {
		return err
	}
	n.changeNote(func(w *HighWater) {
		if w.Removed = len(sealed) == 0; !w.Removed {
			id := sealed[0].Backup
			w.Backup, w.Unbroken = id, w.Backup == id && w.Unbroken || n.order.restore != nil && n.order.restore.Backup == id
		}
	})
	return n.noteHighWater() // which tries again, if that failed
}

func (h *Host) noteSeal(backup uint64) error {
	h.sealed.Store(backup)
	return h.changeNote(func(w *HighWater) { w.Backup, w.Removed, w.Unbroken = backup, false, false })
}

func (h *Host) noteRemoval(backup uint64) error {
	return h.changeNote(func(w *HighWater) {
		if w.Backup == backup {
			w.Removed, w.Unbroken = true, w.Unbroken || h.sealed.Load() == backup
		}
	})
}

// describeSealed reports whether the disk has a backup.
func (n *node) describeSealed(all *endings) (bool, error) {
	backup, err := findBackup(n.Disk)
	if backup == nil || err != nil {
		return false, err
	}
	all.Backup, all.SealedHere = backup.Manifest, backup.Backup == n.sealed.Load()
	mayHaveStopped := all.HighWater.Backup == backup.Backup && !all.HighWater.Unbroken
	all.SeemsWhole = n.foundStopped || all.Current && n.HighWater.Mark != 0 || mayHaveStopped && n.parked == nil
	all.Unchanged = !slices.ContainsFunc(backup.heldBy(n.Name), func(p paddock.Partition) bool { return n.checkUnchanged(p, backup) != nil })
	return true, nil
}

var errChanged = errors.New("the partition has changed since the backup")

// checkUnchanged reads p's log from the backup's cut on.
func (n *node) checkUnchanged(p paddock.Partition, backup *sealedBackup) error {
	var cut raftlog.Position
	if err := backup.dir.Read(partitionFile(p), func(first []byte) error { return cmp.Or(disk.Decode(first, &cut), io.EOF) }); err != io.EOF {
		return cmp.Or[error](err, paddock.ErrCorrupt)
	}
	state, last, err := n.loadCopy(p, backup.Roster.IDOf(n.Name))
	log := raftlog.Of(n.disk, p, state.Replica)
	for next := cut.Index + 1; err == nil && next <= last.Index; {
		var written raftlog.WriteSet
		entries, err := log.Read(next, last.Index+1, replayedBytes)
		if err := cmp.Or(err, written.Add(entries)); err != nil {
			return err
		}
		if slices.ContainsFunc(written.Writes, func(w raftlog.KeyValue) bool { return len(w.Value) > 0 && n.ShowsChange(w.Key) }) {
			return errChanged
		}
		next += uint64(len(entries))
	}
	return err
}

// checkCopied refuses to give up, unasked, what came after the backup on disks that may be whole.
// Some servers may have crashed before the rest were stopped.
func (m *Manifest) checkCopied(parts []survivor) error {
	opened := slices.DeleteFunc(slices.Clone(parts), func(s survivor) bool { return s.Mark == 0 })
	if err := checkJudged(opened); err != nil {
		return err
	}
	whole := slices.DeleteFunc(slices.Clone(parts), func(s survivor) bool { return !s.SeemsWhole })
	// Copies of servers that crashed together are of one moment, and all open, unless a minority has been damaged.
	ran := 2*len(opened) <= len(parts) || slices.ContainsFunc(parts, func(s survivor) bool {
		return s.HighWater.Backup == m.Backup && s.HighWater.Unbroken || slices.ContainsFunc(parts, s.isLaterThan)
	})
	later := slices.ContainsFunc(opened, func(s survivor) bool { return !s.Unchanged })
	if 2*len(whole) < len(parts) && (ran || !later) {
		return nil
	}
	return fmt.Errorf(`a backup has been open on these disks since %s, and they may be copies of stopped servers; `+
		`give "--to latest" to keep all that they have, or "--to backup" to give up what came after that`, m.Began().Format(time.DateTime))
}

// checkPart reads all that the server has saved.
func (h *Host) checkPart(backup uint64) error {
	b, err := readManifest(disk.Backup{Config: h.Disk, ID: backup})
	if err == nil {
		for _, p := range b.heldBy(h.Name) {
			err = cmp.Or(err, b.dir.Read(partitionFile(p), func([]byte) error { return nil }))
		}
	}
	return unusable(err)
}

func unusable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("its part of the backup cannot be used, so copy that again, or stop this server: %v", err)
}
