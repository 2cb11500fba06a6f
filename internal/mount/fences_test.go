package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

func smallCluster(t *testing.T, flags ...string) *clustertest.Cluster {
	return clustertest.Start(t, append([]string{"--meta", "1", "--block", "1", "--copies", "1", "--lease", "1m"}, flags...)...)
}

// begin makes a call on a thread of its own, and returns once that is asleep in the kernel.
func begin(t *testing.T, calls *sync.WaitGroup, number int, call func()) {
	thread := make(chan int)
	calls.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread <- unix.Gettid()
		call()
	})
	path := fmt.Sprintf("/proc/self/task/%d/syscall", <-thread)
	clustertest.Eventually(t, "the call has begun", func() bool {
		runtime.Gosched()
		text, _ := os.ReadFile(path)
		return strings.HasPrefix(string(text), fmt.Sprint(number, " "))
	})
}

func TestAHeldMountReadsAndRefusesEveryChange(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	here, there := c.Mount(1), c.Mount(2)
	f := filepath.Join(here, "f")
	put(t, here, "f", []byte("old"))
	c.Must("fence", "mount1")
	put(t, there, "f", []byte("new"))
	if os.Remove(f) == nil {
		t.Fatal("the first change after the fence succeeded")
	}
	expectContent(t, here, "f", []byte("new"))
	for what, err := range map[string]error{
		"unlink":   syscall.Unlink(f),
		"rename":   os.Rename(f, f+"2"),
		"link":     os.Link(f, f+"3"),
		"symlink":  os.Symlink(f, f+"4"),
		"mkdir":    os.Mkdir(f+"5", 0o755),
		"create":   os.WriteFile(f+"6", nil, 0o644),
		"open":     os.WriteFile(f, nil, 0o644),
		"truncate": os.Truncate(f, 0),
		"chmod":    os.Chmod(f, 0),
		"setxattr": unix.Setxattr(f, "user.a", nil, 0),
		"lock":     unix.Flock(int(open(t, here, "f", os.O_RDONLY).Fd()), unix.LOCK_EX),
	} {
		if !errors.Is(err, syscall.EROFS) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	expectContent(t, there, "f", []byte("new"))
	c.Rejoin(1)
	put(t, here, "f", []byte("newer"))
	expectContent(t, there, "f", []byte("newer"))
}

// The calls have a long path to walk, and then queue for one directory, so most of their requests are yet to come when the mount wakes.
func TestACallFromBeforeAFenceFailsHoweverSoonTheMountRejoins(t *testing.T) {
	t.Parallel()
	const frames = 30
	c := smallCluster(t, "--on-fence", "resume")
	deep := strings.Repeat("d/", 40)
	here, there := c.Mount(1, deep), c.Mount(2, deep)
	must(t, os.MkdirAll(there, 0o755))
	for i := range frames {
		put(t, there, fmt.Sprint(i), []byte("first try"))
		put(t, there, fmt.Sprint(i, ".tmp"), []byte("stale"))
	}
	var calls sync.WaitGroup
	c.Pause("mount1")
	defer c.Resume("mount1")
	clustertest.Eventually(t, "the mount has stopped", func() bool { return isStopped(c.Node("mount1").Pid()) })
	for i := range frames {
		switch frame := filepath.Join(here, fmt.Sprint(i)); i % 3 {
		case 0:
			begin(t, &calls, unix.SYS_RENAMEAT2, func() { unix.Renameat2(unix.AT_FDCWD, frame+".tmp", unix.AT_FDCWD, frame, 0) })
		case 1:
			begin(t, &calls, unix.SYS_UNLINKAT, func() { unix.Unlink(frame) })
		default:
			begin(t, &calls, unix.SYS_OPENAT, func() { os.WriteFile(frame, nil, 0o644) })
		}
	}
	c.Must("fence", "mount1")
	for i := range frames {
		put(t, there, fmt.Sprint(i), []byte("good"))
	}
	c.Resume("mount1")
	c.Rejoin(1)
	calls.Wait()
	for i := range frames {
		expectContent(t, there, fmt.Sprint(i), []byte("good"))
	}
	put(t, here, "later", nil)
}

// isStopped reports whether every thread of the process is.
func isStopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, path := range threads {
		if status, _ := os.ReadFile(path); !strings.Contains(string(status), "State:\tT") {
			return false
		}
	}
	return true
}

func TestAFenceEndsAWaitForALock(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(2), "lock", nil)
	holder, waiter := int(open(t, c.Mount(2), "lock", os.O_RDONLY).Fd()), int(open(t, c.Mount(1), "lock", os.O_RDONLY).Fd())
	must(t, unix.Flock(holder, unix.LOCK_EX))
	var calls sync.WaitGroup
	var err error
	begin(t, &calls, unix.SYS_FLOCK, func() { err = unix.Flock(waiter, unix.LOCK_EX) })
	c.Must("fence", "mount1")
	c.Rejoin(1)
	must(t, unix.Flock(holder, unix.LOCK_UN))
	if calls.Wait(); err == nil {
		t.Error("a call from before the fence took the lock after it")
	}
}

func mapShared(t *testing.T, f *os.File) (pages []byte, unmap func()) {
	pages, err := unix.Mmap(int(f.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	unmap = sync.OnceFunc(func() { unix.Munmap(pages) })
	t.Cleanup(unmap)
	return pages, unmap
}

// store reports whether the bytes were stored and synced. A fault is one way to fail.
func store(pages []byte, text string) (stored bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { recover() }()
	copy(pages, text)
	return unix.Msync(pages, unix.MS_SYNC) == nil
}

func TestAMappingFromBeforeAFenceIsNotWrittenBackThroughALaterOne(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	here, there := c.Mount(1), c.Mount(2)
	put(t, there, "index", []byte("first"))
	old := open(t, here, "index", os.O_RDWR)
	oldPages, unmapOld := mapShared(t, old)
	c.Must("fence", "mount1")
	put(t, there, "index", []byte("fresh"))
	c.Rejoin(1)
	later := open(t, here, "index", os.O_RDWR)
	laterPages, unmapLater := mapShared(t, later)
	if got := string(laterPages[:5]); got != "fresh" {
		t.Fatalf("the later mapping shows %q", got)
	}
	if store(oldPages, "stale") {
		t.Error("the fenced task was told that its store is safe")
	}
	unmapOld()
	unmapLater()
	old.Close()
	later.Close()
	expectContent(t, there, "index", []byte("fresh"))

	clustertest.Eventually(t, "the file can be mapped once the old task has gone", func() bool {
		f := open(t, here, "index", os.O_RDWR)
		defer f.Close()
		pages, unmap := mapShared(t, f)
		defer unmap()
		return store(pages, "third")
	})
	expectContent(t, there, "index", []byte("third"))
}

func TestASyncedWriteFromBeforeAFenceIsNotWrittenBackThroughALaterMapping(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	here, there := c.Mount(1), c.Mount(2)
	put(t, there, "index", []byte("........"))
	old := open(t, here, "index", os.O_WRONLY|unix.O_DSYNC)
	c.Must("fence", "mount1")
	c.Rejoin(1)
	pages, _ := mapShared(t, open(t, here, "index", os.O_RDWR))
	copy(pages, "new")
	if _, err := old.WriteAt([]byte("old"), 4); err == nil {
		t.Error("the fenced task was told that its write is safe")
	}
	want := "........"
	if store(pages, "new") {
		want = "new....."
	}
	expectContent(t, there, "index", []byte(want))
}

func TestAProcessThatHasLostItsLockIsNotShownTheNextHoldersBytes(t *testing.T) {
	t.Parallel()
	c := smallCluster(t, "--lease", "10m") // so that no renewal tells the mount of its fence
	put(t, c.Mount(2), "db", []byte("AAAA"))
	reader := open(t, c.Mount(1), "db", os.O_RDONLY)
	must(t, unix.Flock(int(reader.Fd()), unix.LOCK_SH))
	c.Must("fence", "mount1")
	writer := open(t, c.Mount(2), "db", os.O_WRONLY)
	must(t, unix.Flock(int(writer.Fd()), unix.LOCK_EX))
	write(t, writer, []byte("BB"))
	must(t, writer.Sync())
	stat(t, c.Mount(1), "db")
	if got, err := io.ReadAll(reader); !errors.Is(err, syscall.EIO) {
		t.Errorf("under its shared lock it read %q: %v", got, err)
	}
}

func TestNoPageIsLoadedWithTheNextHoldersBytesUntilALostLockIsLetGo(t *testing.T) {
	expectNoLoadsUntil(t, func(_ *clustertest.Cluster, endHolder func()) { endHolder() })
}

func TestALostLockKeepsNoNewTaskFromItsPagesAfterARejoin(t *testing.T) {
	expectNoLoadsUntil(t, func(c *clustertest.Cluster, _ func()) { c.Rejoin(1) })
}

func expectNoLoadsUntil(t *testing.T, release func(c *clustertest.Cluster, endHolder func())) {
	t.Parallel()
	c := smallCluster(t, "--lease", "10m")
	put(t, c.Mount(2), "db", []byte("AAAA"))
	holder := command(t, `exec flock -s "$1" cat`, c.Mount(1, "db"))
	input, err := holder.StdinPipe()
	must(t, err)
	output, err := holder.StdoutPipe()
	must(t, errors.Join(err, holder.Start()))
	fmt.Fprint(input, "!")
	_, err = output.Read(make([]byte, 1)) // so it has the lock
	must(t, err)
	c.Must("fence", "mount1")
	bystander := open(t, c.Mount(1), "db", os.O_RDONLY)
	if got := sent(t, bystander); got != "AAAA" {
		t.Errorf("a bystander got %q of a file that had not changed", got)
	}
	put(t, c.Mount(2), "db", []byte("BBBB"))
	expectContent(t, c.Mount(1), "db", []byte("BBBB"))
	sink := open(t, t.TempDir(), "copy", os.O_CREATE|os.O_WRONLY)
	if _, err := unix.Sendfile(int(sink.Fd()), int(bystander.Fd()), nil, 4); err != unix.EIO {
		t.Errorf("a bystander's load of the next holder's bytes gave %v", err)
	}
	endHolder := sync.OnceFunc(func() { must(t, errors.Join(input.Close(), holder.Wait())) })
	defer endHolder()
	release(c, endHolder)
	if got := sent(t, open(t, c.Mount(1), "db", os.O_RDONLY)); got != "BBBB" {
		t.Errorf("in the end a new open got %q", got)
	}
}

// expectBarredUntilClosed is for a test that has lost its lock on the file.
func expectBarredUntilClosed(t *testing.T, dir string, locked *os.File) {
	t.Helper()
	for range 2 { // the first refusal could be the rejoin's
		if os.Mkdir(filepath.Join(dir, "holder"), 0o755) == nil || exec.Command("mkdir", filepath.Join(dir, "child")).Run() == nil {
			t.Fatal("a process that had lost its lock made a change, or its child did")
		}
	}
	locked.Close()
	clustertest.Eventually(t, "it may change things again", func() bool { return os.Mkdir(filepath.Join(dir, "later"), 0o755) == nil })
}

func TestAProcessThatLostItsLockWithTheLastMountChangesNothingThroughTheNext(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	for round, end := range []func(){func() { c.Kill("mount1") }, func() { c.Stop("mount1") }} {
		dir := c.Mount(1, fmt.Sprint(round))
		must(t, os.Mkdir(dir, 0o755))
		locked, unlocked := open(t, dir, "a", os.O_CREATE|os.O_RDWR), open(t, dir, "b", os.O_CREATE|os.O_RDWR)
		must(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX))
		lockAndUnlockARange(t, unlocked)
		for range 2 {
			end()
			c.Restart("mount1")
		}
		expectBarredUntilClosed(t, dir, locked)
	}
}

func lockAndUnlockARange(t *testing.T, f *os.File) {
	for _, kind := range []int16{unix.F_RDLCK, unix.F_UNLCK} {
		must(t, unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: 10, Len: 100}))
	}
}

func TestAFenceBarsNobodyWhoHasUnlockedEveryRange(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	lockAndUnlockARange(t, open(t, c.Mount(1), "f", os.O_CREATE|os.O_RDONLY))
	c.Must("fence", "mount1")
	c.Rejoin(1)
	put(t, c.Mount(1), "g", nil)
}

// mountAt starts one more mount, behind the words of a launcher.
func mountAt(t *testing.T, c *clustertest.Cluster, place, name string, launcher ...string) *cluster.Process {
	argv := append(launcher, clustertest.Program(t), "mount", "--dir", c.Dir(), "--name", name, place)
	process, err := cluster.Spawn(argv, filepath.Join(t.TempDir(), "log"))
	must(t, err)
	t.Cleanup(func() {
		process.Signal(syscall.SIGKILL)
		<-process.Ended()
		mountpoint.Detach(place)
	})
	must(t, process.Ready(t.Context()))
	return process
}

func TestALostLockBarsItsHolderAfterARejoinAndAfterARestart(t *testing.T) {
	t.Parallel()
	if ranApart(t) {
		return
	}
	c, place := smallCluster(t), t.TempDir()
	process := mountAt(t, c, place, "node")
	for round, lose := range []func(){
		func() { c.Must("fence", "node"); must(t, mount.Rejoin(place)) },
		func() {
			process.Signal(syscall.SIGKILL)
			clustertest.Eventually(t, "the mount has died", func() bool { return unix.Statfs(place, new(unix.Statfs_t)) == unix.ENOTCONN })
			mountAt(t, c, place, "node")
		},
	} {
		dir := filepath.Join(place, fmt.Sprint(round))
		must(t, os.Mkdir(dir, 0o755))
		locked := open(t, dir, "lock", os.O_CREATE|os.O_RDWR)
		must(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX))
		lose()
		expectBarredUntilClosed(t, dir, locked)
	}
}

func TestStoppingAMountThatWasUnmountedLazilySparesTheOneInItsPlace(t *testing.T) {
	t.Parallel()
	c, place := smallCluster(t), t.TempDir()
	old := mountAt(t, c, place, "old")
	write(t, open(t, place, "unclosed", os.O_CREATE|os.O_WRONLY), []byte("old"))
	must(t, unix.Unmount(place, unix.MNT_DETACH))
	mountAt(t, c, place, "new")
	old.Signal(syscall.SIGTERM)
	<-old.Ended()
	put(t, place, "frame", []byte("new"))
	expectContent(t, c.Mount(2), "frame", []byte("new"))
	expectContent(t, c.Mount(2), "unclosed", []byte("old"))
}

func TestAReadThatWaitsForABlockServerKeepsNoMountFromRejoining(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(2), "f", make([]byte, 1<<20))
	f := open(t, c.Mount(1), "f", os.O_RDONLY)
	fd, last := int(f.Fd()), int64(1<<20-1)
	c.Must("fence", "mount1")
	c.Pause("block1")
	var calls sync.WaitGroup
	defer calls.Wait()
	defer c.Resume("block1")
	var ended atomic.Bool
	begin(t, &calls, unix.SYS_PREAD64, func() {
		for n, err := 0, error(unix.EINTR); n < 1 && err == unix.EINTR; {
			n, err = unix.Pread(fd, make([]byte, 1), last)
		}
		ended.Store(true)
	})
	c.Rejoin(1)
	if ended.Load() {
		t.Fatal("the rejoin waited for the read")
	}
}
