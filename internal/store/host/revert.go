package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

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

// FindBackup returns the manifest in a data directory, or nil. No backup is sealed while another's files are there.
func FindBackup(config disk.Config) (*Manifest, error) {
	all, err := disk.Backups(config)
	for _, dir := range all {
		if dir.Has(manifestFile) {
			m, _, err := readManifest(dir)
			return m, err
		}
	}
	return nil, err
}

// RevertToBackup sets aside the databases of the named server, which must not be open, and makes new ones from its
// part of the backup. Each partition's voters are then those that had saved it. If it is cut short, it must be repeated.
func RevertToBackup(config disk.Config, name string, backup uint64) (err error) {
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
