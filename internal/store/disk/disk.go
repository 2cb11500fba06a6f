// Package disk is a metadata server's data directory: two Pebble databases, and
// the rules for when they cannot be trusted.
//
//	STAMP     whose directory this is
//	log/      every partition's Raft log. It is synced, and one sync serves them all.
//	state/    every partition's keys. It has no journal of its own: after a crash
//	          it is as of its last flush, and the Raft logs bring it forward.
//	staging/  a snapshot that is still arriving
//	backups/  the partitions as of an open backup
//	damaged/  the last databases that failed a checksum, kept for a post-mortem
//	abandoned-MARK/  a history that the other servers left though no restore was declared
//
// The two are apart so that log entries, which die young, never cost the state a
// compaction, and so that a stall in the state never delays a sync of the log.
package disk

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	logDir     = "log"
	stateDir   = "state"
	stagingDir = "staging"
	damagedDir = "damaged"
)

var errClosed = fmt.Errorf("%w: the store is closed", paddock.ErrUnavailable)

// Config says where a disk is, and how much memory it may use.
type Config struct {
	FS          vfs.FS
	Dir         string
	MemoryBytes int64
	Log         *slog.Logger
}

// A Disk is an open data directory. Its first failure is its last: from then on
// every write reports that failure, and nothing more reaches the directory.
type Disk struct {
	Log, State *Database
	// Patient makes a write that finds no room wait for some, where it would have failed.
	Patient atomic.Bool

	config Config
	fs     vfs.FS
	reads  wait.UnderWay
	// changes counts the finished writes that an entry of a log may rest on: all to Log, and the flushes and stagings of State.
	changes atomic.Uint64
	// syncedAt is when a sync of Log last ended.
	syncedAt atomic.Pointer[time.Time]
	healthy  context.Context
	fail     context.CancelCauseFunc

	// users counts the owner and all who hold the disk open. It never rises from zero.
	users   atomic.Int64
	unused  chan struct{}
	closing atomic.Bool

	// unflushed is the state's. That has no journal, so its memtables start empty.
	unflushed unflushed
	kept      keptIterators
}

// A Database is one of a disk's two. It hides Pebble's ways of writing, since those report success after a fatal error, or once the breaker has tripped.
type Database struct {
	readable
	db      *pebble.DB
	disk    *Disk
	options *pebble.Options
	// writers admits those who may be inside Pebble's commit path. The rest wait
	// here, because waiting on Pebble's own mutex would stop virtual time.
	writers chan struct{}
	dir     string
	id      fileID
}

// readable is as much of a pebble.DB as changes nothing. A batch is for Database.Commit.
type readable interface {
	pebble.Reader
	NewBatch(...pebble.BatchOption) *pebble.Batch
	NewIndexedBatch() *pebble.Batch
	NewSnapshot() *pebble.Snapshot
}

// Open opens a directory that has been claimed. Damage is reported as paddock.ErrCorrupt.
func Open(config Config) (*Disk, error) {
	d := &Disk{config: config, unused: make(chan struct{})}
	d.healthy, d.fail = context.WithCancelCause(context.Background())
	d.fs = breaker{paver{readWatcher{config.FS, &d.reads}, &d.syncedAt}, d}
	d.syncedAt.Store(new(time.Time))
	d.users.Store(1)
	if err := config.FS.RemoveAll(d.path(stagingDir)); err != nil {
		return nil, err
	}
	if err := d.checkManifest(); err != nil {
		return nil, err
	}
	cache := pebble.NewCache(config.MemoryBytes * 3 / 4)
	defer cache.Unref()
	var err error
	if d.Log, err = d.open(logDir, d.logOptions(cache), 1); err != nil {
		return nil, err
	}
	if d.State, err = d.open(stateDir, d.stateOptions(cache), d.parallelism()); err != nil {
		d.Log.Close()
		return nil, err
	}
	return d, nil
}

func (d *Disk) open(name string, options *pebble.Options, writers int) (*Database, error) {
	options.EnsureDefaults()
	db, err := pebble.Open(d.path(name), options)
	switch {
	case err == nil:
		id, err := d.identify(name)
		if err != nil {
			db.Close()
			return nil, err
		}
		return &Database{db, db, d, options, make(chan struct{}, writers), name, id}, nil
	case d.Err() != nil:
		return nil, d.Err()
	case isEnvironment(err):
		return nil, err
	}
	return nil, fmt.Errorf("%s: %w: %v", d.path(name), paddock.ErrCorrupt, err)
}

func (d *Disk) path(names ...string) string {
	return d.config.FS.PathJoin(append([]string{d.config.Dir}, names...)...)
}

// Fail ends the disk's use. An error that is paddock.ErrCorrupt means that its contents are wrong.
func (d *Disk) Fail(err error) { d.fail(err) }

// Failed is closed once the disk has failed.
func (d *Disk) Failed() <-chan struct{} { return d.healthy.Done() }

// WhileHealthy returns a context that also ends if the disk fails.
func (d *Disk) WhileHealthy(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(d.healthy, cancel)
	return ctx, func() { stop(); cancel() }
}

// Err returns the disk's failure, or nil.
func (d *Disk) Err() error { return context.Cause(d.healthy) }

// Hold keeps the disk open until Release. Anyone whom its owner does not wait for must call it.
func (d *Disk) Hold() error {
	for !d.closing.Load() {
		if users := d.users.Load(); users > 0 && d.users.CompareAndSwap(users, users+1) {
			return nil
		}
	}
	return errClosed
}

// Release undoes Hold.
func (d *Disk) Release() {
	if d.users.Add(-1) == 0 {
		close(d.unused)
	}
}

// Close waits for those who hold the disk, closes it, and returns its failure if it had one.
func (d *Disk) Close() error {
	d.closing.Store(true)
	d.Release()
	<-d.unused
	d.kept.close()
	// The flush only spares the next start from replaying the logs.
	d.State.Flush()
	d.State.Close()
	d.Log.Close()
	return d.Err()
}

// Usage returns the size of the filesystem and how much of it is free, or zeros if it will not say.
func (d *Disk) Usage() (totalBytes, freeBytes int64) {
	usage, err := d.config.FS.GetDiskUsage(d.config.Dir)
	if err != nil {
		return 0, 0
	}
	return int64(usage.TotalBytes), int64(usage.AvailBytes)
}

// Commit writes the batch and closes it.
func (db *Database) Commit(batch *pebble.Batch, options *pebble.WriteOptions) error {
	defer batch.Close()
	if db.dir == stateDir {
		defer db.disk.unflushed.add(batch, int(min(max(db.options.MemTableSize/256, 64), keysPerFilter)))()
	}
	return db.write(func() error { return batch.Commit(options) })
}

// SyncBeside commits a batch to Log, syncs it and closes it. While the disk is at work it calls meanwhile, which is told how many changes
// came before this one. If that is one more than it was told for the last batch, nothing else that an entry may rest on was written in between.
func (d *Disk) SyncBeside(batch *pebble.Batch, meanwhile func(changes uint64)) error {
	defer batch.Close()
	return d.Log.write(func() error {
		if err := d.Log.db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
			return err
		}
		meanwhile(d.changes.Load())
		return batch.SyncWait()
	})
}

// SyncedAt returns when a sync of Log last ended.
func (d *Disk) SyncedAt() time.Time { return *d.syncedAt.Load() }

// Set writes one key.
func (db *Database) Set(key, value []byte, options *pebble.WriteOptions) error {
	batch := db.NewBatch()
	batch.Set(key, value, nil)
	return db.Commit(batch, options)
}

// Flush returns once all that has been committed is durable.
func (db *Database) Flush() error {
	defer db.disk.changes.Add(1)
	var flushed <-chan struct{}
	if err := db.write(func() (err error) { flushed, err = db.db.AsyncFlush(); return err }); err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-db.disk.Failed():
	}
	return db.disk.Err()
}

func (db *Database) write(do func() error) error {
	db.writers <- struct{}{}
	defer func() { <-db.writers }()
	if db.dir == logDir {
		defer db.disk.changes.Add(1)
	}
	if db.disk.Err() == nil {
		if err := do(); err != nil {
			db.disk.Fail(err)
		}
	}
	return db.disk.Err()
}

// Get returns a copy of the key's value, or nil if it is absent. It goes through
// an iterator because Pebble's own Get skips the filters of the last level,
// and most keys that get this far are absent.
func Get(from pebble.Reader, key []byte) ([]byte, error) {
	return get(from, key, &pebble.IterOptions{UseL6Filters: true})
}

// GetDurable is Get, but sees only what has been flushed.
func GetDurable(from pebble.Reader, key []byte) ([]byte, error) {
	return get(from, key, &pebble.IterOptions{OnlyReadGuaranteedDurable: true})
}

func get(from pebble.Reader, key []byte, options *pebble.IterOptions) (value []byte, _ error) {
	iter, err := from.NewIter(options)
	if err != nil {
		return nil, err
	}
	if iter.SeekPrefixGE(key) {
		value = bytes.Clone(iter.Value())
	}
	return value, iter.Close()
}
