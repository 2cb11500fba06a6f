package sim

import (
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta"
	"github.com/paddockfs/paddock/internal/store"
	storedisk "github.com/paddockfs/paddock/internal/store/disk"
)

// A MetaServer is a metadata server, its disk, and another for its notes.
type MetaServer struct {
	*Node
	disk, notes *vfs.MemFS
	drive       *drive
	fillers     atomic.Int32
	tight       atomic.Bool
	store       atomic.Pointer[store.Store]
}

func (c *Cluster) newMetaServer(name string) *MetaServer {
	m := &MetaServer{disk: vfs.NewCrashableMem(), notes: vfs.NewCrashableMem()}
	m.Node = &Node{Name: name, cluster: c, role: paddock.RoleServer, program: m}
	return m
}

func (m *MetaServer) prepare(l *life) func() error {
	c := m.cluster
	m.drive = &drive{syncTime: c.Shape.SyncTime, stopped: l.ctx.Done()}
	config := meta.Config{
		Name: m.Name, Addr: m.Name, Filesystem: filesystem, Lease: c.Shape.Lease, Grace: c.Shape.Grace,
		Partitions: c.Shape.Partitions, Replicas: c.Shape.Replicas, Sets: c.Shape.Sets, Copies: c.Shape.Copies,
		BlockServers: Names(c.Blocks), ChunkBytes: c.Shape.ChunkBytes,
		Network: l.network, FS: sizedFS{errorfs.Wrap(m.disk, errorfs.InjectorFunc(m.drive.perform)), c.Shape.MetaDiskBytes, &m.fillers, &m.tight}, Dir: "store",
		Seed: c.fork().Uint64(), Log: l.log, Prepare: c.tap(m.Name), Opened: m.store.Store,
	}
	for _, name := range Names(c.Metas[:c.Shape.Meta]) {
		config.Founders = append(config.Founders, store.Member{Name: name, Addr: name})
	}
	m.keepNotes(&config)
	return func() error { return meta.Run(l.ctx, config) }
}

func (m *MetaServer) detach(spare *rand.Rand) {
	// The notes go first. One that was copied later could be ahead of the disk by more than any crash leaves it.
	m.notes = afterCrash(m.notes, spare)
	m.disk = afterCrash(m.disk, spare)
}

func copyOf(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// BackUp copies the disk. Restore puts the copy in its place, while the server is down.
func (m *MetaServer) BackUp() (restore func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	notes, backup := copyOf(m.notes), copyOf(m.disk)
	return func() { m.replaceDisk(backup, notes) }
}

// Wipe empties the disk of a server that is down.
func (m *MetaServer) Wipe() { m.replaceDisk(vfs.NewCrashableMem(), vfs.NewCrashableMem()) }

func (m *MetaServer) replaceDisk(disk, notes *vfs.MemFS) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disk = disk; !m.cluster.Shape.NotesStay {
		m.notes = notes
	}
}

// Damage flips a bit in the middle of the longest file with that suffix, on a server that is down.
// It reports whether there was one.
func (m *MetaServer) Damage(suffix string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	var longest string
	var size int64
	for _, dir := range []string{"store/log", "store/state"} {
		names, _ := m.disk.List(dir) // a server that has just lost its disk has neither
		for _, name := range names {
			if info, err := m.disk.Stat(dir + "/" + name); err == nil && strings.HasSuffix(name, suffix) && info.Size() > size {
				longest, size = dir+"/"+name, info.Size()
			}
		}
	}
	return size > 0 && m.flipBit(longest, size/2)
}

// Forget deletes rows from the state of a server that is down, and from no other replica.
// They must have been flushed, or the log would bring them back.
func (m *MetaServer) Forget(keys ...kv.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	d, err := storedisk.Open(storedisk.Config{FS: m.disk, Dir: "store", MemoryBytes: 4 << 20, Log: slog.New(slog.DiscardHandler)})
	m.cluster.Must(err)
	defer d.Close()
	batch := d.State.NewBatch()
	for _, k := range keys {
		if value, err := storedisk.Get(d.State, []byte(k)); value == nil {
			m.cluster.Fatalf("%s has not flushed %q: %v", m.Name, k, err)
		}
		batch.Delete([]byte(k), nil)
	}
	m.cluster.Must(d.State.Commit(batch, pebble.NoSync))
}

// DamageJournal flips a bit at the head of the log's journal, on a server that is down. It does so
// only if the journal goes back to the server's start, which the witnesses are sure to know of.
func (m *MetaServer) DamageJournal() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	names, _ := m.disk.List("store/log")
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	return len(names) == 1 && m.flipBit("store/log/"+names[0], 0)
}

func (m *MetaServer) flipBit(path string, offset int64) bool {
	file, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	m.cluster.Must(err)
	defer file.Close()
	b := []byte{0}
	if n, _ := file.ReadAt(b, offset); n == 0 {
		return false
	}
	file.WriteAt([]byte{b[0] ^ 1}, offset)
	return file.Sync() == nil
}

// Fill leaves next to no room on the disk.
func (m *MetaServer) Fill() (makeRoom func()) {
	m.fillers.Add(1)
	return sync.OnceFunc(func() { m.fillers.Add(-1) })
}

// Exhaust is Fill, and the running server's journal is refused even a byte.
func (m *MetaServer) Exhaust() (makeRoom func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	d := m.drive
	d.exhausted.Store(true)
	return all(m.Fill(), func() { d.exhausted.Store(false) })
}

// Slow adds to the time of each of the running server's syncs.
func (m *MetaServer) Slow(by time.Duration) (hurry func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	d := m.drive
	d.delay.Store(int64(by))
	return func() { d.delay.Store(0) }
}

// Stall holds up the syncs of the Raft log.
func (m *MetaServer) Stall() (resume func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	resumed := make(chan struct{})
	m.drive.stall.Store(&resumed)
	return sync.OnceFunc(func() { close(resumed) })
}

// FailSyncs makes the running server's syncs fail, and returns a channel that is closed once it has stopped.
func (m *MetaServer) FailSyncs() (stopped <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.drive.failing.Store(true)
	return m.doom()
}

// A drive is how one process's disk behaves.
type drive struct {
	syncTime           time.Duration
	stopped            <-chan struct{}
	failing, exhausted atomic.Bool
	delay              atomic.Int64
	stall              atomic.Pointer[chan struct{}]
}

// perform takes time only over the syncs that commit to the journal. Pebble makes
// the others while it holds a mutex, and whoever waited for that would stop virtual time.
func (d *drive) perform(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileWrite && d.exhausted.Load() && isCommit() {
		return syscall.ENOSPC
	}
	if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData {
		return nil
	}
	if isCommit() {
		if resumed := d.stall.Load(); resumed != nil {
			select {
			case <-*resumed:
			case <-d.stopped:
			}
		}
		time.Sleep(d.syncTime + time.Duration(d.delay.Load()))
	}
	if d.failing.Load() {
		return syscall.EIO
	}
	return nil
}

func isCommit() bool {
	var callers [16]uintptr
	return slices.ContainsFunc(callers[:runtime.Callers(0, callers[:])], func(pc uintptr) bool {
		return strings.HasSuffix(runtime.FuncForPC(pc).Name(), "(*LogWriter).flushLoop")
	})
}

// A sizedFS is a disk that says how full it is.
type sizedFS struct {
	vfs.FS
	bytes   uint64
	fillers *atomic.Int32
	// tight leaves a small disk a little more than its reserve, until it has a part of a backup.
	tight *atomic.Bool
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := fs.bytes
	if fs.tight.Load() {
		free = fs.bytes/4 + 1
		parts, _ := storedisk.Backups(storedisk.Config{FS: fs.FS, Dir: "store"})
		for _, part := range parts {
			free -= min(part.Bytes(), free)
		}
	}
	if fs.fillers.Load() > 0 {
		free = fs.bytes / 1000
	}
	return vfs.DiskUsage{TotalBytes: fs.bytes, AvailBytes: free, UsedBytes: fs.bytes - free}, nil
}

// ReuseForWrite opens the file anew, since errorfs would not watch one that is reused.
func (fs sizedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(old, name); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(name, category)
}
