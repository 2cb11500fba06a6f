package mount_test

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/mount"
)

// The call is held up for as long as we like, by a link on another mount that is paused.
func TestACallFromBeforeAFenceFailsHoweverLongItIsHeldUp(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(1), "frame", []byte("good"))
	must(t, os.Symlink(c.Mount(1), c.Mount(2, "detour")))
	var calls sync.WaitGroup
	defer calls.Wait()
	c.Pause("mount2")
	defer c.Resume("mount2")
	clustertest.Eventually(t, "the mount has stopped", func() bool { return isStopped(c.Node("mount2").Pid()) })
	var old, again error
	begin(t, &calls, unix.SYS_UNLINKAT, func() {
		old = unix.Unlink(c.Mount(2, "detour", "frame"))
		again = unix.Mkdir(c.Mount(1, "later"), 0o755)
	})
	c.Must("fence", "mount1")
	c.Rejoin(1)
	put(t, c.Mount(1), "new", nil)
	c.Resume("mount2")
	if calls.Wait(); !errors.Is(old, syscall.EROFS) || again != nil {
		t.Errorf("the call from before the fence gave %v, and its thread's next %v", old, again)
	}
	expectContent(t, c.Mount(1), "frame", []byte("good"))
}

func TestSlowLookUpsKeepNoMountFromRejoining(t *testing.T) {
	t.Parallel()
	c, place := smallCluster(t), t.TempDir()
	var delay atomic.Int64
	meta := c.Node("meta1").Addr
	// The shell adds flags to the words that follow it.
	mountAt(t, c, place, "slow", "sh", "-c", `exec "$@" --no-cache --connect-to "$0"`, meta+"="+slowRelay(t, meta, &delay))
	c.Must("fence", "slow")
	delay.Store(int64(300 * time.Millisecond))

	var walkers sync.WaitGroup
	var rejoined atomic.Bool
	for _, name := range []string{"/a", "/b"} {
		walkers.Go(func() {
			for !rejoined.Load() {
				os.Lstat(place + name)
			}
		})
	}
	err := mount.Rejoin(place)
	delay.Store(0)
	rejoined.Store(true)
	walkers.Wait()
	must(t, err)
	put(t, place, "later", nil)
}

// slowRelay returns an address that leads to another, whose answers it holds back.
func slowRelay(t *testing.T, to string, delay *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(caller net.Conn) {
		defer caller.Close()
		server, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		go func() {
			io.Copy(server, caller)
			server.Close()
		}()
		for buffer := make([]byte, 1<<16); err == nil; {
			var n int
			n, err = server.Read(buffer)
			time.Sleep(time.Duration(delay.Load()))
			caller.Write(buffer[:n])
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go relay(caller)
		}
	}()
	return listener.Addr().String()
}

// The request is as one that has waited for a paused mount since the machine started.
func TestAFenceOverrulesARejoinThatTheMountHadYetToRead(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	c.Must("fence", "mount1")
	failure := make([]byte, 1024)
	n, err := unix.Getxattr(c.Mount(1), "system.paddock.rejoin.0", failure)
	must(t, err)
	if err := unix.Mkdir(c.Mount(1, "early"), 0o755); n == 0 || err != syscall.EROFS {
		t.Errorf("the rejoin gave %q, and a change then %v", failure[:n], err)
	}
	c.Rejoin(1)
	put(t, c.Mount(1), "later", nil)
}
