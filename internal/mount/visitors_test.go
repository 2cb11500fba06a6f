package mount_test

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// expectToEnd forces the mount off if the call hangs, since nothing else would end it.
func expectToEnd(t *testing.T, place string, call func() error) {
	t.Helper()
	ended := make(chan error, 1)
	go func() { ended <- call() }()
	select {
	case err := <-ended:
		must(t, err)
	case <-time.After(30 * time.Second):
		unix.Unmount(place, unix.MNT_FORCE)
		t.Fatal("the call hangs")
	}
}

func TestVisitorsNeedNoLockOfTheRoot(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]scenario{
		"link":  linkOfAGrownFileEnds,
		"times": timesOfAMappedFileAreSetBesideRenames,
		"watch": watchOfTheRootGetsTrueNames,
	} {
		t.Run(name, func(t *testing.T) {
			c := smallCluster(t)
			run(t, c.Mount(1), c.Mount(2))
		})
	}
}

// With fs.protected_hardlinks, the kernel asks for the file's attributes while it holds the directory's lock.
func linkOfAGrownFileEnds(t *testing.T, here, there string) {
	put(t, here, "f", []byte("old"))
	write(t, open(t, there, "f", os.O_WRONLY|os.O_APPEND|os.O_SYNC), []byte("new"))
	expectToEnd(t, here, func() error { return os.Link(filepath.Join(here, "f"), filepath.Join(here, "link")) })
	expectContent(t, here, "link", []byte("oldnew"))
}

// A rename holds the root's lock while it waits for the file's.
func timesOfAMappedFileAreSetBesideRenames(t *testing.T, here, _ string) {
	put(t, here, "f", []byte("old"))
	f := open(t, here, "f", os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	var done atomic.Bool
	var renamer sync.WaitGroup
	defer renamer.Wait()
	defer done.Store(true)
	renamer.Go(func() {
		for from, to := f.Name(), f.Name()+"~"; !done.Load(); from, to = to, from {
			unix.Rename(from, to)
		}
	})
	for range 30 {
		mapped[0]++
		must(t, unix.Futimes(int(f.Fd()), make([]unix.Timeval, 2)))
	}
}

func watchOfTheRootGetsTrueNames(t *testing.T, here, _ string) {
	must(t, os.Mkdir(filepath.Join(here, "sub"), 0o755))
	put(t, here, "sub/f", []byte("old"))
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	must(t, err)
	defer unix.Close(watch)
	_, err = unix.InotifyAddWatch(watch, here, unix.IN_ALL_EVENTS)
	must(t, err)
	f := open(t, here, "sub/f", os.O_RDWR)
	sent(t, f)
	must(t, unix.Futimes(int(f.Fd()), make([]unix.Timeval, 2))) // a visitor drops the page
	if n, err := unix.Read(watch, make([]byte, 4096)); err != unix.EAGAIN {
		t.Fatalf("nothing happened in the root, but its watch gave %d bytes and %v", n, err)
	}
}

func TestABystandersStatNeedsNoBlockServer(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	place := c.Mount(1)
	f := open(t, place, "f", os.O_CREATE|os.O_WRONLY)
	c.Pause("block1")
	defer c.Resume("block1")
	clustertest.Eventually(t, "the block server has stopped", func() bool { return isStopped(c.Node("block1").Pid()) })
	runtime.LockOSThread() // so that another thread makes the stat
	defer runtime.UnlockOSThread()
	write(t, f, randomBytes(100<<10))
	var info unix.Stat_t
	expectToEnd(t, place, func() error { return unix.Stat(f.Name(), &info) })
	if info.Size != 100<<10 {
		t.Fatalf("the size is %d", info.Size)
	}
}

// A rename holds the root's lock, which the visitor then needs, while it waits for the file's.
func TestTimesOfAMappedFileAreSetAfterTheKernelHasForgottenTheLobby(t *testing.T) {
	t.Parallel()
	here := smallCluster(t).Mount(1)
	put(t, here, "f", []byte("old"))
	f := open(t, here, "f", os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	var done atomic.Bool
	var renamer sync.WaitGroup
	defer renamer.Wait()
	defer done.Store(true)
	renamer.Go(func() {
		for from, to := f.Name(), f.Name()+"~"; !done.Load(); from, to = to, from {
			unix.Rename(from, to)
		}
	})
	for range 3 {
		mapped[0]++
		must(t, unix.Mount("", here, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, "")) // which drops unused names, as a lack of memory would
		must(t, unix.Futimes(int(f.Fd()), make([]unix.Timeval, 2)))
	}
}
