package fusedev

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/boottime"
	"github.com/paddockfs/paddock/internal/mount/guard"
)

func TestARequestKeepsItsPlaceAmongThoseThatTheGuardHasRead(t *testing.T) {
	frame := func(opcode uint32, unique uint64) []byte {
		in := fuse.WriteIn{InHeader: fuse.InHeader{Opcode: opcode, Unique: unique}, WriteFlags: fuse.WRITE_CACHE}
		return unsafe.Slice((*byte)(unsafe.Pointer(&in)), unsafe.Sizeof(in))
	}
	for want, own := range map[string][]byte{
		"[2 4! 4 8 99]":  frame(opWrite, 2),
		"[4! 4 6 8 99]":  frame(opRead, 6),
		"[4! 4 8 10 99]": frame(opRead, 10),
		"[4! 4 8 1 99]":  frame(opNotifyReply, 1),
	} {
		var got []string
		for _, r := range merge([]request{{frame: own}}, [][]byte{frame(opNotifyReply, 99), frame(opWrite, 4), frame(guard.OpAnswered, 4), frame(opFsync, 8)}) {
			if got = append(got, fmt.Sprint(r.header().Unique)); (*fuse.WriteIn)(unsafe.Pointer(&r.frame[0])).WriteFlags&WriteAnswered != 0 {
				got[len(got)-1] += "!"
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("the order is %v, want %s", got, want)
		}
	}
}

// A sluggard has one file, and takes no write until it is woken.
type sluggard struct {
	racer
	woken chan struct{}
	mu    sync.Mutex
	bytes []byte
}

func (s *sluggard) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	out.NodeId, out.Attr = theFile, s.attr()
	return fuse.OK
}

func (s *sluggard) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if out.Attr = s.attr(); in.NodeId != theFile {
		out.Attr = fuse.Attr{Ino: in.NodeId, Mode: syscall.S_IFDIR | 0o755}
	}
	return fuse.OK
}

func (s *sluggard) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.OK }

func (s *sluggard) Read(_ <-chan struct{}, in *fuse.ReadIn, into []byte) (fuse.ReadResult, fuse.Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return fuse.ReadResultData(into[:copy(into[:in.Size], s.bytes[in.Offset:])]), fuse.OK
}

func (s *sluggard) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if turn := s.device.Turn(&in.InHeader); turn != nil {
		<-turn
	}
	<-s.woken
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint32(copy(s.bytes[in.Offset:], data)), fuse.OK
}

func TestTheGuardAnswersWriteBacksAndALoadWaitsForTheirBytes(t *testing.T) {
	const pages = 8
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	size, dir := pages*os.Getpagesize(), t.TempDir()
	s := &sluggard{racer: racer{RawFileSystem: fuse.NewDefaultRawFileSystem()}, woken: make(chan struct{}), bytes: make([]byte, size)}
	s.size.Store(uint64(size))
	d, err := Mount(dir, theTop, s, &fuse.MountOptions{FsName: "sluggard", Name: "sluggard", MaxWrite: 1 << 17, MaxBackground: 1000})
	must(err)
	s.device = d
	must(d.StartGuard(slog.Default()))
	var answered atomic.Int64
	d.Overdue, d.Answered = time.Hour, func(uint64) { answered.Add(1) }
	served, wake := make(chan error), sync.OnceFunc(func() { close(s.woken) })
	go func() { served <- d.Serve() }()
	defer func() {
		must(syscall.Unmount(dir, syscall.MNT_DETACH))
		must(<-served)
	}()
	fd, err := unix.Open(filepath.Join(dir, "file"), unix.O_RDWR|unix.O_CLOEXEC, 0)
	must(err)
	defer unix.Close(fd)
	mapped, err := unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(err)
	defer unix.Munmap(mapped)
	defer unix.Fsync(fd) // or munmap would wait for a write-back, and keep this process from serving it
	defer wake()
	// A fault outside a system call could stop the runtime that must serve it.
	want, source := bytes.Repeat([]byte("n"), size), filepath.Join(t.TempDir(), "source")
	must(os.WriteFile(source, want, 0o600))
	_, err = unix.Pread(fd, make([]byte, size), 0)
	must(err)
	from, err := os.Open(source)
	must(err)
	defer from.Close()
	_, err = from.Read(mapped)
	must(err)
	must(unix.SyncFileRange(fd, 0, 1, unix.SYNC_FILE_RANGE_WRITE)) // so that one is in hand before the guard begins

	d.Guard.SetLastCall(boottime.Now(), 0)
	d.Guard.KeepPages(theFile, guard.Pages{Due: boottime.Now(), Storable: true})
	held := bytes.Repeat([]byte{1}, pages)
	for deadline := time.Now().Add(time.Minute); slices.Contains(held, 1); time.Sleep(10 * time.Millisecond) {
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(size), uintptr(unsafe.Pointer(&held[0]))); errno != 0 || time.Now().After(deadline) {
			t.Fatalf("these pages are left: %v (%v)", held, errno)
		}
	}
	got, read := make([]byte, size), make(chan error, 1)
	go func() {
		_, err := unix.Pread(fd, got, 0)
		read <- err
	}()
	for len(read) == 0 && !slices.ContainsFunc(d.Unanswered(), func(u Unanswered) bool { return u.Header.Opcode == opRead }) {
		time.Sleep(time.Millisecond)
	}
	wake()
	if must(<-read); !bytes.Equal(got, want) || answered.Load() == 0 {
		t.Errorf("%d bytes of %d were read as they had been stored, and the guard told of %d answers", bytes.Count(got, want[:1]), size, answered.Load())
	}
}
