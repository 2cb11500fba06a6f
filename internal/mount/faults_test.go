package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestAFenceFailsWritersForGoodAndTheMountCarriesOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	here, there := c.Mount(1), c.Mount(2)
	put(t, here, "input", []byte("input"))
	reader, writer := open(t, here, "input", os.O_RDONLY), open(t, here, "f", os.O_CREATE|os.O_WRONLY)
	write(t, writer, []byte("before"))
	must(t, writer.Sync())

	epoch := c.Status().Live("mount1")
	c.Must("fence", "mount1")
	_, err := writer.WriteString(" and after")
	if err = errors.Join(err, writer.Sync()); !errors.Is(err, syscall.EIO) {
		t.Fatalf("writing and syncing after the fence gave %v", err)
	}
	c.Rejoin(1)
	clustertest.Eventually(t, "the mount has a new epoch", func() bool { return c.Status().Live("mount1") > epoch })
	put(t, here, "g", []byte("new epoch"))
	_, err = writer.WriteString("again")
	for i, err := range []error{err, writer.Truncate(0), writer.Sync(), writer.Close()} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("call %d on the fenced descriptor gave %v", i, err)
		}
	}
	if n, err := reader.Read(make([]byte, 10)); n != len("input") {
		t.Errorf("a reader got %d bytes: %v", n, err)
	}
	expectContent(t, there, "f", []byte("before"))
	expectContent(t, there, "g", []byte("new epoch"))
}

func TestAFenceCostsAReaderOnlyTheFilesThatHadNoNameBeforeItsMountWasBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	for _, name := range []string{"lost", "named", "unlinked later"} {
		put(t, c.Mount(2), name, []byte(name))
	}
	// Another process holds them, since each child of this one would close its copies as it starts, and wait for the paused mount.
	reader := command(t, `exec 3<"$1/lost" 4<"$1/named" 5<"$1/unlinked later" 2>&1; echo; read -r; set +e; export LC_ALL=C
		for fd in 3 4 5; do { stat -c %s -; dd status=none; } <&$fd 2>&1 | sed 's/.*: //' | paste -sd,; done; true`, c.Mount(1))
	goOn, err := reader.StdinPipe()
	must(t, err)
	said, err := reader.StdoutPipe()
	must(t, errors.Join(err, reader.Start()))
	_, err = said.Read(make([]byte, 1))
	must(t, err)
	epoch := c.Status().Live("mount1")
	c.Pause("mount1")
	must(t, os.Remove(c.Mount(2, "lost")))
	c.Must("fence", "mount1")
	awaitFreeing(t, c, 2)
	awaitFreeing(t, c, 2) // the first marker may have been freed just ahead of the file
	c.Resume("mount1")
	c.Rejoin(1)
	clustertest.Eventually(t, "the mount has a new epoch", func() bool { return c.Status().Live("mount1") > epoch })
	must(t, os.Remove(c.Mount(2, "unlinked later")))
	awaitFreeing(t, c, 2)
	_, err = io.WriteString(goOn, "\n")
	must(t, err)
	got, err := io.ReadAll(said)
	must(t, errors.Join(err, reader.Wait()))
	if string(got) != "Stale file handle,Stale file handle\n5,named\n14,unlinked later\n" {
		t.Errorf("a stat and a read of each gave:\n%s", got)
	}
}

func TestAReadThatFailsIsNotTheEndOfTheFile(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--mounts", "1")
	put(t, c.Mount(1), "f", []byte("doomed"))
	c.Kill("block1", "mount1")
	process, err := c.Node("mount1").Start("--patience", "1s")
	must(t, err)
	must(t, process.Ready(t.Context()))
	if got, err := os.ReadFile(c.Mount(1, "f")); !errors.Is(err, syscall.EIO) {
		t.Fatalf("with no block server, reading gave %q and %v", got, err)
	}
}

func TestStoppingABusyMountPublishesAndLeaves(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--lease", "10m")
	epoch := c.Status().Live("mount1")
	write(t, open(t, c.Mount(1), "f", os.O_CREATE|os.O_WRONLY), []byte("unclosed"))
	c.Stop("mount1")
	if !c.Status().Fenced(epoch) {
		t.Error("the epoch outlived its mount")
	}
	if left, err := os.ReadDir(c.Mount(1)); err != nil || len(left) > 0 {
		t.Errorf("the mount point holds %v: %v", left, err)
	}
	expectContent(t, c.Mount(2), "f", []byte("unclosed"))
}

func TestWithoutServersACallWaitsUnlessItsProcessIsKilled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--mounts", "1")
	for _, dir := range []string{"a", "b"} {
		must(t, os.Mkdir(c.Mount(1, dir), 0o755))
	}
	c.Pause("meta1")

	var tid atomic.Int32
	patient := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		tid.Store(int32(unix.Gettid()))
		patient <- unix.Mkdir(c.Mount(1, "a", "new"), 0o755)
	}()
	clustertest.Eventually(t, "mkdir waits", func() bool { return waitsForFUSE(int(tid.Load())) })
	must(t, unix.Tgkill(os.Getpid(), int(tid.Load()), unix.SIGURG))

	doomed := command(t, `exec stat "$1"`, c.Mount(1, "b"))
	must(t, doomed.Start())
	clustertest.Eventually(t, "stat waits", func() bool { return waitsForFUSE(doomed.Process.Pid) })
	must(t, doomed.Process.Signal(syscall.SIGTERM))
	ended := make(chan error, 1)
	go func() { ended <- doomed.Wait() }()
	select {
	case <-ended:
	case err := <-patient:
		t.Fatalf("mkdir gave up after a harmless signal: %v", err)
	case <-time.After(time.Minute):
		t.Fatal("SIGTERM did not end the wait")
	}
	c.Resume("meta1")
	must(t, <-patient)
}

func waitsForFUSE(tid int) bool {
	where, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", tid))
	return strings.Contains(string(where), "request_wait_answer") || strings.Contains(string(where), "fuse")
}
