package mount_test

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// The chmod waits for a page whose read waits for the block server.
func TestACallBesideAPageReadOutlastsAShortOutage(t *testing.T) {
	const outage = 15 * time.Second
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(2), "f", []byte("bytes"))
	fd := int(open(t, c.Mount(1), "f", os.O_RDWR).Fd())
	c.Pause("block1")
	defer c.Resume("block1")
	clustertest.Eventually(t, "the block server has stopped", func() bool { return isStopped(c.Node("block1").Pid()) })
	must(t, unix.Fadvise(fd, 0, 0, unix.FADV_WILLNEED))
	time.Sleep(time.Second) // if the read has not arrived by then, the test only shows less
	var calls sync.WaitGroup
	var err error
	calls.Go(func() { err = unix.Fchmod(fd, 0o600) })
	time.Sleep(outage)
	c.Resume("block1")
	calls.Wait()
	must(t, err)
}

func TestASyncTellsOfALossThatNoCloseHasReported(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	needSyncs(t, c)  // or the write itself would wait
	c.Kill("block1") // so that nothing is published before the fence
	// The shell exits without closing its output. It shows that it has written by a complaint, since a redirection would close a duplicate.
	task := command(t, `exec >"$1"; printf lost; type nothing || read || true`, c.Mount(1, "f"))
	input, inErr := task.StdinPipe()
	output, outErr := task.StderrPipe()
	must(t, errors.Join(inErr, outErr, task.Start()))
	_, err := output.Read(make([]byte, 1))
	c.Must("fence", "mount1")
	must(t, errors.Join(err, input.Close(), task.Wait()))
	if err := open(t, c.Mount(1), "f", os.O_RDONLY).Sync(); err == nil {
		t.Fatal("the sync succeeded, though the write is lost and nobody was told")
	}
}

// The lock waits for a page whose read waits for the block server.
func TestAKillEndsALocksWaitForPages(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1")
	put(t, c.Mount(2), "f", []byte("bytes"))
	f, rival := open(t, c.Mount(1), "f", os.O_RDONLY), open(t, c.Mount(2), "f", os.O_RDWR)
	c.Pause("block1")
	defer c.Resume("block1")
	clustertest.Eventually(t, "the block server has stopped", func() bool { return isStopped(c.Node("block1").Pid()) })
	must(t, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_WILLNEED))
	time.Sleep(time.Second)    // if the read has not arrived by then, the test only shows less
	must(t, rival.Truncate(1)) // once the delegation has been revoked
	taker := command(t, "exec flock 3")
	taker.ExtraFiles = []*os.File{f}
	must(t, taker.Start())
	clustertest.Eventually(t, "the lock is taken", func() bool {
		defer unix.Flock(int(rival.Fd()), unix.LOCK_UN)
		return unix.Flock(int(rival.Fd()), unix.LOCK_EX|unix.LOCK_NB) == unix.EAGAIN
	})
	time.Sleep(time.Second) // likewise
	var ended atomic.Bool
	taker.Process.Kill()
	go func() { taker.Wait(); ended.Store(true) }()
	clustertest.Eventually(t, "the taker has ended", ended.Load)
}
