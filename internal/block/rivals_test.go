package block

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
)

// The rivals of the chunk layout. They keep no index, which flatters them.
func init() {
	layouts["slots"] = func(b *testing.B) layout { return newSlots(b, 1) }
	layouts["slots4"] = func(b *testing.B) layout { return newSlots(b, 4) }
	layouts["files"] = func(b *testing.B) layout { return newFiles(b) }
	layouts["logged"] = newLogged
	layouts["direct"] = newDirect
}

// A sharedSync lets all who wait share the next sync.
type sharedSync struct {
	mu      sync.Mutex
	next    chan struct{}
	running bool
	sync    func() error
}

func (s *sharedSync) wait() {
	s.mu.Lock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	next := s.next
	if !s.running {
		s.running = true
		go s.run()
	}
	s.mu.Unlock()
	<-next
}

func (s *sharedSync) run() {
	for {
		s.mu.Lock()
		next := s.next
		s.next, s.running = nil, next != nil
		s.mu.Unlock()
		if next == nil {
			return
		}
		s.sync()
		close(next)
	}
}

// slots gives each arena a fixed place in one of a few sparse files, and punches out what dies.
type slots struct {
	files []*File
	syncs []*sharedSync
}

func newSlots(b *testing.B, count int) *slots {
	s := &slots{}
	for range count {
		f := openTestFile(b, b.TempDir())
		s.files, s.syncs = append(s.files, f), append(s.syncs, &sharedSync{sync: f.Sync})
	}
	return s
}

func (s *slots) append(arena paddock.ArenaID, r Range, data []byte) error {
	i := int(arena) % len(s.files)
	_, err := s.files[i].WriteAt(data, int64(arena)*ArenaBytes+int64(r.From))
	s.syncs[i].wait()
	return err
}

func (s *slots) bury(arena paddock.ArenaID, ranges []Range) uint64 {
	for _, r := range ranges {
		s.files[int(arena)%len(s.files)].Trim(int64(arena)*ArenaBytes+int64(r.From), int64(r.Length()))
	}
	return 0
}

func (s *slots) syncLog() error { return nil }

// files gives each arena a file, and a sync, of its own.
type files struct {
	dir   string
	mu    sync.Mutex
	open  map[paddock.ArenaID]*os.File
	dirty map[*os.File]bool
}

func newFiles(b *testing.B) *files {
	f := &files{dir: b.TempDir(), open: map[paddock.ArenaID]*os.File{}, dirty: map[*os.File]bool{}}
	b.Cleanup(func() {
		for _, file := range f.open {
			file.Close()
		}
	})
	return f
}

func (f *files) file(arena paddock.ArenaID) *os.File {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open[arena] == nil {
		f.open[arena], _ = os.Create(filepath.Join(f.dir, fmt.Sprint(arena)))
	}
	f.dirty[f.open[arena]] = true
	return f.open[arena]
}

func (f *files) append(arena paddock.ArenaID, r Range, data []byte) error {
	file := f.file(arena)
	if _, err := file.WriteAt(data, int64(r.From)); err != nil {
		return err
	}
	return unix.Fdatasync(int(file.Fd()))
}

func (f *files) bury(arena paddock.ArenaID, ranges []Range) uint64 {
	for _, r := range ranges {
		unix.Fallocate(int(f.file(arena).Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(r.From), int64(r.Length()))
	}
	return 0
}

func (f *files) syncLog() error { return nil }

// logged is files, but small pieces are made durable in a ring, and the files are synced when half of it is used.
type logged struct {
	*files
	ring        *File
	ringSync    sharedSync
	at          int64
	checkpoints sync.WaitGroup
}

const ringBytes = 256 << 20

func newLogged(b *testing.B) layout {
	l := &logged{files: newFiles(b), ring: openTestFile(b, b.TempDir())}
	l.ringSync.sync = l.ring.Sync
	for at := int64(0); at <= ringBytes; at += pageBytes * 16 {
		l.ring.WriteAt(benchData[:pageBytes*16], at)
	}
	l.ring.Sync()
	b.Cleanup(l.checkpoints.Wait)
	return l
}

func (l *logged) append(arena paddock.ArenaID, r Range, data []byte) error {
	if len(data) >= largeWriteBytes {
		return l.files.append(arena, r, data)
	}
	l.file(arena).WriteAt(data, int64(r.From))
	l.mu.Lock()
	at := l.at
	if l.at += int64(len(data)); l.at/(ringBytes/2) != at/(ringBytes/2) {
		dirty := l.dirty
		l.dirty = map[*os.File]bool{}
		l.checkpoints.Go(func() {
			for file := range dirty {
				unix.Fdatasync(int(file.Fd()))
			}
		})
	}
	l.mu.Unlock()
	_, err := l.ring.WriteAt(data, at%ringBytes)
	l.ringSync.wait()
	return err
}

// direct is the chunk layout with its data written past the page cache.
type direct struct {
	*File
	uncached *os.File
	buffers  chan []byte
}

func newDirect(b *testing.B) layout {
	d := &direct{File: openTestFile(b, b.TempDir()), buffers: make(chan []byte, 32)}
	d.uncached, _ = os.OpenFile(d.file.Name(), os.O_WRONLY|unix.O_DIRECT, 0)
	b.Cleanup(func() { d.uncached.Close() })
	for range cap(d.buffers) {
		buffer, _ := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		d.buffers <- buffer
	}
	return openTestVolume(b, d)
}

func (d *direct) WriteAt(data []byte, offset int64) (int, error) {
	if isData := cap(data) > 0 && &data[:cap(data)][cap(data)-1] == &benchData[len(benchData)-1]; !isData {
		return d.File.WriteAt(data, offset)
	}
	buffer := <-d.buffers
	defer func() { d.buffers <- buffer }()
	copy(buffer, data)
	_, err := d.uncached.WriteAt(buffer[:(len(data)+pageBytes-1)/pageBytes*pageBytes], offset)
	return len(data), err
}
