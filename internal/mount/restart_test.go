package mount_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

// An ending is one way in which a mount that is in use can end.
type ending func(*cluster.Process, string)

var endings = map[string]ending{
	"SIGTERM":  func(p *cluster.Process, _ string) { p.Signal(syscall.SIGTERM) },
	"SIGKILL":  func(p *cluster.Process, _ string) { p.Signal(syscall.SIGKILL) },
	"an abort": func(_ *cluster.Process, point string) { unix.Unmount(point, unix.MNT_FORCE) },
}

// supervise starts mount1 as its unit does.
func supervise(t *testing.T, c *clustertest.Cluster) *cluster.Process {
	t.Helper()
	process, err := c.Node("mount1").Start("--supervised", "--wait", "0")
	must(t, err)
	must(t, process.Ready(t.Context()))
	return process
}

// watchPlace fails the test if a name that exists is ever reported missing before the watch is ended.
func watchPlace(t *testing.T, path string) (end func()) {
	var ended atomic.Bool
	var watching sync.WaitGroup
	watching.Go(func() {
		for ; !ended.Load(); time.Sleep(100 * time.Microsecond) {
			if unix.Access(path, unix.F_OK) == unix.ENOENT {
				t.Error("the mount point was a bare directory")
				return
			}
		}
	})
	return func() { ended.Store(true); watching.Wait() }
}

// shown returns the first byte of the map and of a sendfile, leaving out those that give an error.
func shown(t *testing.T, f *os.File, pages []byte) string {
	out, in, err := os.Pipe()
	must(t, err)
	defer out.Close()
	unix.Write(int(in.Fd()), pages[:1])
	unix.Sendfile(int(in.Fd()), int(f.Fd()), new(int64), 1)
	in.Close()
	got := make([]byte, 2)
	n, _ := out.Read(got)
	return string(got[:n])
}

func TestEachEndOfAMountLeavesNoOldMapNoBarePlaceAndTheSameHold(t *testing.T) {
	c := smallCluster(t, "--lease", "6s")
	c.Stop("mount1")
	put(t, c.Mount(2), "scene", nil)
	process := supervise(t, c)
	defer watchPlace(t, c.Mount(1, "scene"))()
	for name, end := range endings {
		for _, fenced := range []bool{false, true} {
			put(t, c.Mount(2), name, []byte("old"))
			f := open(t, c.Mount(1), name, os.O_RDONLY)
			pages, err := unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED)
			must(t, err)
			if got := shown(t, f, pages); got != "oo" {
				t.Fatalf("before %s the file shows %q", name, got)
			}
			if fenced {
				c.Must("fence", "mount1")
			}
			end(process, c.Mount(1))
			<-process.Ended()
			process = supervise(t, c)
			put(t, c.Mount(2), name, []byte("new"))
			if got := shown(t, f, pages); got != "" {
				t.Errorf("after %s and an overwrite, the map and sendfile show %q", name, got)
			}
			unix.Munmap(pages)
			f.Close()
			expectContent(t, c.Mount(1), name, []byte("new"))
			if fenced {
				expectErrno(t, "a removal after a fence and "+name, unix.Unlink(c.Mount(1, name)), syscall.EROFS)
				clustertest.Eventually(t, "it is listed as held", func() bool { return slices.Contains(c.Status().Held(), "mount1") })
				c.Rejoin(1)
			}
			must(t, unix.Unlink(c.Mount(1, name)))
		}
	}
}

func TestAHoldOutlastsUnmountsAndRestartsUntilARelease(t *testing.T) {
	c := smallCluster(t, "--mounts", "1", "--lease", "6s")
	epoch := c.Status().Live("mount1")
	c.Kill("mount1")
	clustertest.Eventually(t, "its lease has run out", func() bool { return c.Status().Fenced(epoch) })
	for range 2 {
		process := supervise(t, c)
		expectErrno(t, "a change", unix.Mkdir(c.Mount(1, "held"), 0o755), syscall.EROFS)
		must(t, unix.Unmount(c.Mount(1), unix.MNT_DETACH))
		<-process.Ended()
	}
	supervise(t, c)
	clustertest.Eventually(t, "it is listed as held", func() bool { return slices.Contains(c.Status().Held(), "mount1") })
	c.Must("release", "mount1")
	must(t, unix.Mkdir(c.Mount(1, "released"), 0o755))

	c.Must("fence", "mount1")
	c.Kill("mount1")
	c.Restart("mount1")
	must(t, unix.Mkdir(c.Mount(1, "mounted afresh"), 0o755))
}

func TestCallsWaitAtTheMountPointUntilTheServersHaveCome(t *testing.T) {
	c := smallCluster(t, "--mounts", "1")
	put(t, c.Mount(1), "scene", []byte("lights"))
	for _, flags := range [][]string{{"--wait", "0"}, {"--linger", "--wait", "100ms"}} {
		c.Stop("mount1")
		c.Pause("meta1")
		_, err := c.Node("mount1").Start(flags...)
		must(t, err)
		clustertest.Eventually(t, "the place is kept", func() bool { return !mountpoint.IsBare(c.Mount(1)) })
		var calls sync.WaitGroup
		begin(t, &calls, unix.SYS_MKDIRAT, func() {
			if err := unix.Mkdir(c.Mount(1, "scene"), 0o755); err != unix.EEXIST {
				t.Errorf("with %v, a mkdir that came before the servers gave %v", flags, err)
			}
		})
		c.Resume("meta1")
		calls.Wait()
		expectContent(t, c.Mount(1), "scene", []byte("lights"))
	}
	if c.Stop("mount1"); !mountpoint.IsBare(c.Mount(1)) {
		t.Error("a mount that nothing supervises has left something behind")
	}
}

func TestStoppingAMountKeepsEveryStoreThatDidNotFault(t *testing.T) {
	c := smallCluster(t)
	for round := range 3 {
		put(t, c.Mount(2), "counter", make([]byte, 8))
		f := open(t, c.Mount(1), "counter", os.O_RDWR)
		pages, unmap := mapShared(t, f)
		var stored atomic.Uint64
		var storing sync.WaitGroup
		storing.Go(func() {
			defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
			defer func() { recover() }()
			for {
				// The race detector would make an atomic store in its own code, where a fault cannot be recovered.
				*(*uint64)(unsafe.Pointer(&pages[0])) = stored.Load() + 1
				stored.Add(1)
			}
		})
		clustertest.Eventually(t, "it stores", func() bool { return stored.Load() > 0 })
		c.Stop("mount1")
		storing.Wait()
		unmap()
		f.Close()
		got, err := os.ReadFile(c.Mount(2, "counter"))
		if must(t, err); binary.NativeEndian.Uint64(got) != stored.Load() {
			t.Errorf("in round %d the file has store %d, and the last that succeeded was %d", round, binary.NativeEndian.Uint64(got), stored.Load())
		}
		c.Restart("mount1")
	}
}

func TestARestartLeavesNoPathOfAnInnerMountBare(t *testing.T) {
	c := smallCluster(t, "--mounts", "1")
	c.Stop("mount1")
	process := supervise(t, c)
	scratch, settings, gone := c.Mount(1, "show", "local scratch"), c.Mount(1, "settings"), c.Mount(1, "gone")
	local := t.TempDir()
	put(t, local, "settings", nil)
	put(t, c.Mount(1), "settings", nil)
	for _, dir := range []string{scratch, gone} {
		must(t, os.MkdirAll(dir, 0o755))
		must(t, unix.Mount("", dir, "tmpfs", 0, ""))
	}
	must(t, unix.Mount(local+"/settings", settings, "", unix.MS_BIND, ""))
	put(t, scratch, "frame", nil)
	endWatch := sync.OnceFunc(watchPlace(t, scratch+"/frame"))
	defer endWatch()
	var ended atomic.Bool
	var labelling sync.WaitGroup
	defer labelling.Wait()
	defer ended.Store(true)
	labelling.Go(func() { // which is checked under the top's lock
		for ; !ended.Load(); time.Sleep(time.Millisecond) {
			_ = unix.Removexattr(c.Mount(1), "user.label")
		}
	})
	clustertest.Eventually(t, "the mount has noted them", func() bool {
		notes, _ := filepath.Glob(mountpoint.NotesDir() + "/inside.*")
		return slices.ContainsFunc(notes, func(note string) bool {
			text, _ := os.ReadFile(note)
			return string(text) == "gone\x00settings\x00show/local scratch"
		})
	})
	for i, name := range []string{"SIGKILL", "an abort", "SIGTERM"} {
		if i == 2 {
			must(t, unix.Unmount(gone, 0))
		}
		endings[name](process, c.Mount(1))
		<-process.Ended()
		process = supervise(t, c)
		expectErrno(t, "a save after "+name, os.WriteFile(scratch+"/next", nil, 0o644), syscall.ENOTCONN)
		expectErrno(t, "an overwrite after "+name, os.WriteFile(settings, nil, 0o644), syscall.ENOTCONN)
	}
	endWatch()
	put(t, gone, "frame", nil)
	for _, path := range []string{scratch, settings} {
		must(t, unix.Unmount(path, 0))
	}
	put(t, scratch, "next", nil)
	c.Stop("mount1")
}

// The mount stores a long read in its caller's memory, and outlives its connection while it has bytes to publish.
func TestAStoppedMountStoresNoMoreOfARead(t *testing.T) {
	const length, storedAt = 48 << 20, 2 << 20
	c := smallCluster(t)
	c.Stop("mount1")
	process := supervise(t, c)
	put(t, c.Mount(2), "cache", bytes.Repeat([]byte("c"), length))
	cache, frame := open(t, c.Mount(1), "cache", os.O_RDONLY), open(t, c.Mount(1), "frame", os.O_WRONLY|os.O_CREATE)
	memory, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	must(t, err)
	defer unix.Munmap(memory)
	var reading sync.WaitGroup
	reading.Go(func() { _, _ = cache.Read(memory) }) // which the stop may cut short
	clustertest.Eventually(t, "the read is being stored", func() bool { return memory[storedAt] != 0 })
	if bytes.IndexByte(memory[:storedAt/2], 0) >= 0 {
		t.Error("the rest of the call was stored before its first part, which a fork could then lose")
	}
	write(t, frame, []byte("unpublished"))
	c.Pause("block1")
	resume := sync.OnceFunc(func() { c.Resume("block1") })
	defer resume()
	process.Signal(syscall.SIGTERM)
	reading.Wait()
	must(t, unix.Madvise(memory, unix.MADV_DONTNEED))
	resume()
	<-process.Ended()
	if n := bytes.Count(memory, []byte("c")); n > 0 {
		t.Errorf("%d bytes were stored after the read had returned", n)
	}
}
