package mount_test

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestAMountPublishesHoweverItIsEnded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--lease", "10m")
	ended := func(name string, status int, end func()) {
		c.Stop("mount1")
		process, err := c.Node("mount1").Start()
		must(t, err)
		must(t, process.Ready(t.Context()))
		write(t, open(t, c.Mount(1), name, os.O_CREATE|os.O_WRONLY), []byte("unclosed"))
		end()
		<-process.Ended()
		if process.ExitCode() != status {
			t.Errorf("after %s the mount exited with %d, want %d", name, process.ExitCode(), status)
		}
		expectContent(t, c.Mount(2), name, []byte("unclosed"))
	}
	if !signal.Ignored(syscall.SIGHUP) { // or the mount would inherit that
		ended("a hangup", 0, func() { c.Node("mount1").Signal(syscall.SIGHUP) })
	}
	ended("an abort", 1, func() {
		if err := unix.Unmount(c.Mount(1), unix.MNT_FORCE); err != unix.EBUSY {
			t.Fatalf("unmounting gave %v", err)
		}
	})
}
