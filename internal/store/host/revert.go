package host

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// RestoredKey has the number of the last backup that the store was reverted to, if there was one.
var RestoredKey = append(numbered(paddock.Control), 0, 'b')

func (m *Manifest) heldBy(name string) (held []paddock.Partition) {
	for p, holders := range m.Holders {
		if slices.Contains(holders, name) {
			held = append(held, paddock.Partition(p))
		}
	}
	return held
}

// replicaOn returns the ID of the server's replicas after a restore. Every server must come to the same.
func (m *Manifest) replicaOn(name string) uint64 {
	return m.Roster.idOf(name).foundingReplica() + 1 + m.Backup%(1<<serverShift-1)
}

func readManifest(dir disk.Backup) (m *Manifest, own Writes, err error) {
	err = dir.Read(manifestFile, func(record []byte) error {
		if m != nil {
			own = bytes.Clone(record)
			return nil
		}
		m = new(Manifest)
		return decode(record, m)
	})
	return m, own, err
}

// findBackup returns the manifest in a data directory, or nil. No backup is sealed while another's files are there.
func findBackup(config disk.Config) (*Manifest, error) {
	all, err := disk.Backups(config)
	for _, dir := range all {
		if dir.Has(manifestFile) {
			m, _, err := readManifest(dir)
			return m, err
		}
	}
	return nil, err
}

// Began returns when the cut was taken.
func (m *Manifest) Began() time.Time { return time.Unix(0, m.Time) }

// backupAmong returns the backup that was open when any of the servers' disks was copied, or nil.
func backupAmong(servers []survivor) *Manifest {
	for _, s := range servers {
		if s.Backup != nil {
			return s.Backup
		}
	}
	return nil
}

// parts returns the servers that have a part of the backup, if those are enough. What their databases say does not count.
func (m *Manifest) parts(servers []survivor) (parts []survivor, _ error) {
	which := "the backup of " + m.Began().Format(time.DateTime)
	for _, s := range servers {
		switch {
		case s.SealedHere:
			return nil, fmt.Errorf("%s has run since %s began, so its disk has not been put back; stop every node first", s.Name, which)
		case s.Backup != nil && s.Backup.Backup == m.Backup:
			parts = append(parts, s)
		case s.Backup != nil || s.Mark != 0 && len(m.heldBy(s.Name)) > 0:
			return nil, fmt.Errorf("some disks were copied during %s, and %s's was not; stop the servers whose disks are the wrong ones", which, s.Name)
		}
	}
	for p, holders := range m.Holders {
		count := func(among []survivor) int {
			return len(slices.DeleteFunc(slices.Clone(among), func(s survivor) bool { return !slices.Contains(holders, s.Name) }))
		}
		// A server that was down when a backup ended still has its part, so one that happens to answer first must not decide.
		if count(parts) == 0 || 2*count(servers) <= len(holders) {
			return nil, fmt.Errorf("%w from enough of %v, which have partition %d of %s; start them", paddock.ErrUnavailable, holders, p, which)
		}
	}
	return parts, nil
}

// checkCopied refuses to give up, unasked, what came after the backup on disks that may be whole. Some servers may have crashed before the rest were stopped.
func (m *Manifest) checkCopied(parts []survivor) error {
	if err := checkJudged(slices.DeleteFunc(slices.Clone(parts), func(s survivor) bool { return s.Mark == 0 })); err != nil {
		return err
	}
	whole := slices.DeleteFunc(slices.Clone(parts), func(s survivor) bool { return !s.SeemsWhole })
	if 2*len(whole) < len(parts) {
		return nil
	}
	return fmt.Errorf(`a backup has been open on these disks since %s, but they do not seem to be copies of running servers; `+
		`give "--to latest" to keep all that they have, or "--to backup" to give up what came after that`, m.Began().Format(time.DateTime))
}

// takeOrder returns the order for the next node. If that is to restore a backup, the databases have been replaced.
func (h *Host) takeOrder() *order {
	o := cmp.Or(h.pending.Load(), &order{})
	if o.restore == nil || o.restore.Backup == 0 {
		return o
	}
	if err := revertToBackup(h.Disk, h.Name, o.restore.Backup); err != nil {
		h.refuse(o, fmt.Errorf("its part of the backup cannot be used, so copy that again, or stop this server: %v", err))
		return &order{}
	}
	return o
}

// refuse answers an order that no node has.
func (h *Host) refuse(o *order, why error) {
	h.pending.Store(nil)
	o.done <- why
}

// removeRestored keeps a second restore from going back to a backup whose pins have been lifted.
func (n *node) removeRestored() error {
	if n.order.restore == nil {
		return nil
	}
	return disk.Backup{Config: n.Disk, ID: n.order.restore.Backup}.Remove()
}

// revertToBackup sets aside the databases of the named server, which must not be open, and makes new ones from its
// part of the backup. Each partition's voters are then those that had saved it. If it is cut short, it must be repeated.
func revertToBackup(config disk.Config, name string, backup uint64) (err error) {
	dir := disk.Backup{Config: config, ID: backup}
	m, own, err := readManifest(dir)
	if err != nil {
		return err
	}
	if err := disk.SetAside(config); err != nil {
		return err
	}
	d, err := disk.Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	for _, p := range m.heldBy(name) {
		if err := m.load(d, dir, p, m.replicaOn(name)); err != nil {
			return err
		}
		own = own.Append(string(slotKey(p)), encode(numbers{m.replicaOn(name)}))
	}
	batch := d.Log.NewBatch()
	err = own.Append(string(rosterKey), encode(&m.Roster)).each(func(key, value []byte) error { return batch.Set(key, value, nil) })
	if err != nil {
		return err
	}
	return d.Log.Commit(batch, pebble.Sync)
}

// load installs a saved partition, as if it were a snapshot from a leader.
func (m *Manifest) load(d *disk.Disk, dir disk.Backup, p paddock.Partition, replica uint64) error {
	start, end := stateSpan(p)
	a := arrival{staging: d.Stage(stagingName(p, m.Backup), start, end)}
	defer a.staging.Close()
	c := chunk{Partition: p, Progress: progress{Replica: replica, Transplanted: true}}
	for _, holder := range m.Holders[p] {
		c.Progress.Members.Voters = append(c.Progress.Members.Voters, m.replicaOn(holder))
	}
	err := dir.Read(partitionFile(p), func(record []byte) error {
		if c.Progress.Applied.Index == 0 {
			return decode(record, &c.Progress.Applied)
		}
		c.Progress.Members.Index, c.Writes = c.Progress.Applied.Index, record
		return a.add(&c)
	})
	if err != nil {
		return err
	}
	if err := a.staging.Commit(); err != nil {
		return err
	}
	// A founder's state has no progress until its first batch, which the marker may have been in.
	batch := d.State.NewBatch()
	batch.Set(progressKey(p), encode(&c.Progress), nil)
	if p == paddock.Control {
		batch.Set(RestoredKey, binary.BigEndian.AppendUint64(nil, m.Backup), nil)
	}
	return errors.Join(d.State.Commit(batch, pebble.NoSync), d.State.Flush())
}
