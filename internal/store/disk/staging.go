package disk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const stagedTableBytes = 64 << 20

// A Staging gathers new contents for a span of the state, in tables on disk, and
// then puts them in place in one step. A crash before that step changes nothing.
//
// Each table also deletes its share of the span, so together they delete all of it.
type Staging struct {
	disk   *Disk
	name   string
	paths  []string
	table  *sstable.Writer
	from   []byte // where the open table's share begins
	end    []byte
	filled int
	// endedBytes is the size of the tables before the open one.
	endedBytes uint64
	// dry means that nothing is kept, and only Bytes is of use.
	dry bool
}

// Stage begins to replace the keys from start up to end. The name must be unique among open stagings.
func (d *Disk) Stage(name string, start, end []byte) *Staging {
	d.fs.MkdirAll(d.path(stagingDir), 0o700)
	s := &Staging{disk: d, name: name, from: start, end: end}
	s.beginTable()
	return s
}

// Measure returns a staging that takes no room, and says how much it would. It cannot be committed.
func (d *Disk) Measure(start, end []byte) *Staging {
	s := &Staging{disk: d, from: start, end: end, dry: true}
	s.beginTable()
	return s
}

// nowhere is a file that keeps nothing.
type nowhere struct{}

func (nowhere) Write([]byte) error { return nil }
func (nowhere) Finish() error      { return nil }
func (nowhere) Abort()             {}

func (s *Staging) beginTable() {
	state := s.disk.State
	s.table, s.filled = sstable.NewWriter(s.nextFile(), state.options.MakeWriterOptions(0, state.db.TableFormat())), 0
}

func (s *Staging) nextFile() objstorage.Writable {
	if s.dry {
		return nowhere{}
	}
	path := s.disk.path(stagingDir, fmt.Sprintf("%s-%d.sst", s.name, len(s.paths)))
	file, _ := s.disk.fs.Create(path, vfs.WriteCategoryUnspecified) // the breaker keeps any error
	s.paths = append(s.paths, path)
	// Syncing as the table grows keeps one long sync from holding up the log's.
	return objstorageprovider.NewFileWritable(vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.disk.State.options.BytesPerSync}))
}

func (s *Staging) endTable(before []byte) error {
	s.endedBytes = s.Bytes()
	err := errors.Join(s.table.DeleteRange(s.from, before), s.table.Close())
	s.table, s.from = nil, slices.Clone(before)
	return errors.Join(err, s.disk.Err())
}

// Add adds a pair. Keys must come in order.
func (s *Staging) Add(key, value []byte) error {
	if s.filled >= stagedTableBytes {
		if err := s.endTable(key); err != nil {
			return err
		}
		s.beginTable()
	}
	s.filled += len(key) + len(value)
	return s.table.Set(key, value)
}

// Bytes returns about how much room the staging has taken. It must not follow Commit.
func (s *Staging) Bytes() uint64 { return s.endedBytes + s.table.Raw().EstimatedSize() }

// Commit replaces the span, atomically and durably.
func (s *Staging) Commit() error {
	if err := s.endTable(s.end); err != nil {
		return err
	}
	defer s.disk.changes.Add(1)
	defer s.disk.kept.age.Add(1)
	return s.disk.State.write(func() error { return s.disk.State.db.Ingest(context.Background(), s.paths) })
}

// Close removes whatever was not committed.
func (s *Staging) Close() {
	if s.table != nil {
		s.table.Close()
	}
	for _, path := range s.paths {
		s.disk.fs.Remove(path)
	}
}
