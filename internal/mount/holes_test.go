package mount_test

import (
	"cmp"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// The server is paused so that a page is stored to and written back while the punch waits for its answer.
func TestAMapDoesNotUndoAHole(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(1), "f", []byte("....secret"))
	fd := int(open(t, c.Mount(1), "f", os.O_RDWR).Fd())
	mapped, err := unix.Mmap(fd, 0, 10, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	mapped[0] = 'a'
	must(t, unix.Fsync(fd))
	local := t.TempDir()
	put(t, local, "b", []byte("b"))
	source := int(open(t, local, "b", os.O_RDONLY).Fd())
	var calls sync.WaitGroup
	var punched error
	c.Pause("meta1")
	defer c.Resume("meta1")
	clustertest.Eventually(t, "the server has stopped", func() bool { return isStopped(c.Node("meta1").Pid()) })
	begin(t, &calls, unix.SYS_FALLOCATE, func() { punched = unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 4, 6) })
	time.Sleep(100 * time.Millisecond) // if these pauses are too short, the test only shows less
	calls.Go(func() {
		_, err = unix.Pread(source, mapped[1:2], 0) // the kernel stores, since a fault may have to wait for the server
		err = cmp.Or(err, unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE))
	})
	time.Sleep(100 * time.Millisecond)
	c.Resume("meta1")
	calls.Wait()
	must(t, cmp.Or(err, punched, unix.Fsync(fd)))
	expectContent(t, c.Mount(2), "f", []byte("ab..\x00\x00\x00\x00\x00\x00"))
}
