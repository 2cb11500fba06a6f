package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/clustertest"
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
