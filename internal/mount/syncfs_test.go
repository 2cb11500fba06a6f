package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func needSyncs(t *testing.T, c *clustertest.Cluster) {
	log := c.Log("mount1")
	if _, err := os.Stat("/dev/loop0"); err != nil || strings.Contains(log, "needs root, and Linux") || strings.Contains(log, "why=\"a loop device") {
		t.Skip("the kernel tells of syncfs only a mount that root makes on a loop device, since Linux 6.18")
	}
}

func TestSyncfsPublishesOpenFilesAndReportsLostWrites(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--lease", "10m")
	needSyncs(t, c)
	f, root := open(t, c.Mount(1), "f", os.O_CREATE|os.O_RDWR), int(open(t, c.Mount(1), "", os.O_RDONLY).Fd())
	write(t, f, []byte("written"))
	must(t, unix.Syncfs(root))
	expectContent(t, c.Mount(2), "f", []byte("written"))

	c.Must("fence", "mount1")
	if _, err := f.WriteString("lost"); err != nil {
		return // the mount has heard of its fence already, so nothing was taken that could be lost
	}
	if err := unix.Syncfs(root); err != unix.EIO {
		t.Errorf("syncfs of writes that were lost gave %v", err)
	}
}

func TestAMountThatIsKilledAsTheLastProcessOfItsMountNamespaceExits(t *testing.T) {
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--mounts", "1")
	needSyncs(t, c)
	c.Stop("mount1")
	argv := c.Node("mount1").Argv
	mount := exec.Command(argv[0], argv[1:]...)
	mount.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := mount.Start(); err != nil {
		t.Skipf("no mount namespace: %v", err)
	}
	defer mount.Process.Kill()
	inside := "/proc/" + strconv.Itoa(mount.Process.Pid) + "/root" + c.Mount(1)
	clustertest.Eventually(t, "it serves", func() bool {
		var info unix.Statfs_t
		return unix.Statfs(inside, &info) == nil && info.Type == unix.FUSE_SUPER_MAGIC
	})
	must(t, mount.Process.Kill())
	var ended atomic.Bool
	go func() { mount.Wait(); ended.Store(true) }()
	clustertest.Eventually(t, "it has exited", ended.Load)
}

// ranApart runs the test in a process and a mount namespace of its own, unless this is that process. It is for a test
// that needs a mount to end, which another test's mount namespace would put off for as long as it had a copy.
func ranApart(t *testing.T) bool {
	if childsFile() != "" {
		return false
	}
	child := inChild(t, "none")
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return true
}

// The last reference is the map's, so no close waits for the stores.
func TestUnmountingWaitsUntilMappedStoresArePublished(t *testing.T) {
	t.Parallel()
	if ranApart(t) {
		return
	}
	c, place := smallCluster(t, "--mounts", "1"), t.TempDir()
	needSyncs(t, c)
	process := mountAt(t, c, place, "leaving")
	put(t, place, "f", []byte("old"))
	f := open(t, place, "f", os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, errors.Join(err, f.Close()))
	copy(mapped, "new")
	c.Pause("block1")
	block := c.Node("block1")
	defer time.AfterFunc(2*time.Second, func() { block.Signal(syscall.SIGCONT) }).Reset(0)
	must(t, unix.Munmap(mapped))
	clustertest.Eventually(t, "nothing uses the mount", func() bool { return unix.Unmount(place, 0) == nil })
	process.Signal(syscall.SIGKILL)
	expectContent(t, c.Mount(1), "f", []byte("new"))
}
