package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/paddockfs/paddock"
)

// parallelism is how many goroutines may write to the state at once, and how many compactions may run.
func (d *Disk) parallelism() int { return int(min(max(d.config.MemoryBytes>>28, 1), 8)) }

// writeBufferBytes is small on a small disk, because the log keeps several files of a quarter of it, used or not.
func (d *Disk) writeBufferBytes() int64 {
	size := min(d.config.MemoryBytes/16, 256<<20)
	if total, _ := d.Usage(); total > 0 {
		size = min(size, max(total/64, 256<<10))
	}
	return size
}

func (d *Disk) options(cache *pebble.Cache, memTableBytes int64) *pebble.Options {
	o := &pebble.Options{
		FS:    d.fs,
		Cache: cache,
		// From this version on, damage inside the journal is told apart from a torn tail.
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000,
		MaxOpenFiles:                16 << 10,
		CompactionConcurrencyRange:  func() (int, int) { return 1, d.parallelism() },
		Logger:                      pebbleLog{d},
		EventListener:               &pebble.EventListener{DataCorruption: d.noteDamage},
	}
	o.Experimental.FileCacheShards = d.parallelism()
	o.TargetFileSizes[0] = max(memTableBytes/8, 1<<20)
	return o
}

// noteDamage fails the disk. Pebble tries a failed compaction again at once, until it is closed, so repeats are slowed down.
func (d *Disk) noteDamage(info pebble.DataCorruptionInfo) {
	if d.Err() != nil {
		time.Sleep(10 * time.Millisecond)
	}
	if isEnvironment(info.Details) {
		d.Fail(fmt.Errorf("reading %s: %w", info.Path, info.Details))
		return
	}
	d.Fail(fmt.Errorf("%s: %w: %v", info.Path, paddock.ErrCorrupt, info.Details))
}

func (d *Disk) logOptions(cache *pebble.Cache) *pebble.Options {
	o := d.options(cache, d.writeBufferBytes()/4)
	// Entries are seldom read back, so let files pile up: a compaction then finds much of them truncated.
	o.L0CompactionThreshold = 16
	o.LBaseMaxBytes = 4 << 30
	o.Levels[0].BlockSize = 64 << 10
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return o
}

func (d *Disk) stateOptions(cache *pebble.Cache) *pebble.Options {
	o := d.options(cache, d.writeBufferBytes())
	o.DisableWAL = true
	o.EventListener.FlushEnd = d.noteFlush
	o.L0CompactionThreshold = 2
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Without a journal, an ingestion is durable only if it goes straight into the tree.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	return o
}

// isEnvironment reports whether a failure to open or read says nothing about the files' contents.
func isEnvironment(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && !errors.Is(errno, fs.ErrNotExist)
}

// pebbleLog keeps Pebble quiet, and from ending the process.
type pebbleLog struct{ disk *Disk }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	if l.disk.Err() == nil {
		l.disk.config.Log.Warn("pebble: " + fmt.Sprintf(format, args...))
	}
}

func (l pebbleLog) Fatalf(format string, args ...any) {
	l.disk.Fail(errors.New("pebble: " + fmt.Sprintf(format, args...)))
}
