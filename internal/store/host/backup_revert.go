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
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// RestoredKey has the number of the last backup that the store was reverted to, if there was one.
var RestoredKey = append(raftlog.Numbered(paddock.Control), 0, 'b')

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
	return m.Roster.IDOf(name).FoundingReplica() + 1 + m.Backup%(1<<roster.ServerShift-1)
}

func readManifest(dir disk.Backup) (sealedBackup, error) {
	b := sealedBackup{dir: dir}
	err := dir.Read(manifestFile, func(record []byte) error {
		if b.Manifest != nil {
			b.own = bytes.Clone(record)
			return nil
		}
		b.Manifest = &Manifest{Format: 2}
		return disk.Decode(record, b.Manifest)
	})
	return b, err
}

// Title names the backup to an operator.
func (m *Manifest) Title() string { return "the backup of " + m.Began().Format(time.DateTime) }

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
	which := m.Title()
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

// takeOrder returns the order for the next node. If that is to restore or load a backup, the databases have been replaced.
func (h *Host) takeOrder() *order {
	o := cmp.Or(h.pending.Load(), &order{})
	var err error
	if o.load != nil {
		err = h.revertToBackup(o.load.backup, o.load.partitions)
	} else if o.restore != nil && o.restore.Backup != 0 {
		err = h.revertToBackup(o.restore.Backup, nil)
	}
	if err != nil {
		h.refuse(o, unusable(err))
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

// revertToBackup deletes the server's databases, which must not be open, and makes new ones from its
// part of the backup, which has been checked. Each partition's voters are then those that had saved it. If it is cut short, it must be repeated.
// A salvage names the only partitions that it wants. The rest of the filesystem does not go back then, so the block servers must not.
func (h *Host) revertToBackup(backup uint64, only []paddock.Partition) (err error) {
	b, err := readManifest(disk.Backup{Config: h.Disk, ID: backup})
	if err != nil {
		return err
	}
	if err := disk.Discard(h.Disk); err != nil {
		return err
	}
	d, err := disk.Open(h.Disk)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	for _, p := range b.heldBy(h.Name) {
		if only != nil && !slices.Contains(only, p) {
			continue
		}
		if err := b.load(d, p, b.replicaOn(h.Name), h.MigrateRow, only == nil); err != nil {
			return err
		}
		b.own = b.own.Append(string(raftlog.SlotKey(p)), disk.Encode(disk.Numbers{b.replicaOn(h.Name)}))
	}
	return b.loadOwn(d, func([]byte) bool { return true })
}

// loadOwn gives a log database the backup's roster, and the wanted rows of the server's own.
func (b *sealedBackup) loadOwn(d *disk.Disk, wanted func(key []byte) bool) error {
	batch := d.Log.NewBatch()
	err := b.own.Each(func(key, value []byte) error {
		if !wanted(key) {
			return nil
		}
		return batch.Set(key, value, nil)
	})
	if err != nil {
		return err
	}
	batch.Set(rosterKey, disk.Encode(&b.Roster), nil)
	return d.Log.Commit(batch, pebble.Sync)
}

// load installs a saved partition, as if it were a snapshot from a leader. Its file never changes, so its rows are migrated here.
func (b *sealedBackup) load(d *disk.Disk, p paddock.Partition, replica uint64, migrate disk.Rewrite, isRestore bool) error {
	m, dir := b.Manifest, b.dir
	start, end := raftlog.StateSpan(p)
	a := arrival{staging: d.Stage(stagingName(p, m.Backup), start, end)}
	defer a.staging.Close()
	c := chunk{Partition: p, Progress: raftlog.Progress{Replica: replica, Transplanted: true}}
	for _, holder := range m.Holders[p] {
		c.Progress.Members.Voters = append(c.Progress.Members.Voters, m.replicaOn(holder))
	}
	err := dir.Read(partitionFile(p), func(record []byte) error {
		if c.Progress.Applied.Index == 0 {
			return disk.Decode(record, &c.Progress.Applied)
		}
		rows, err := raftlog.Writes(record).Migrated(m.Format, migrate)
		if err != nil {
			return err
		}
		c.Progress.Members.Index, c.Writes = c.Progress.Applied.Index, rows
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
	batch.Set(raftlog.ProgressKey(p), disk.Encode(&c.Progress), nil)
	if p == paddock.Control && isRestore {
		batch.Set(RestoredKey, binary.BigEndian.AppendUint64(nil, m.Backup), nil)
	}
	return errors.Join(d.State.Commit(batch, pebble.NoSync), d.State.Flush())
}
