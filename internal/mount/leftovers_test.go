package mount_test

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestStoppingAMountPublishesWhatWasStoredToAMap(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(1), "frame", []byte("blank"))
	pages, _ := mapShared(t, open(t, c.Mount(1), "frame", os.O_RDWR))
	copy(pages, "drawn")
	c.Stop("mount1")
	expectContent(t, c.Mount(2), "frame", []byte("drawn"))
}

func TestAFencedMapsPagesFailNobodyWhoOpensTheFileLater(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	var unmaps []func()
	var stores [][]byte
	for _, name := range []string{"rewritten", "read"} {
		put(t, c.Mount(1), name, []byte("blank"))
		old := open(t, c.Mount(1), name, os.O_RDWR)
		pages, unmap := mapShared(t, old)
		must(t, old.Close())
		unmaps, stores = append(unmaps, unmap), append(stores, pages)
	}
	for _, pages := range stores {
		copy(pages, "stale")
	}
	c.Must("fence", "mount1")
	c.Rejoin(1)
	for _, unmap := range unmaps {
		unmap()
	}
	put(t, c.Mount(1), "rewritten", []byte("rerun"))
	expectContent(t, c.Mount(2), "rewritten", []byte("rerun"))
	_, err := os.ReadFile(c.Mount(1, "read"))
	must(t, err)
}

func TestAnOpenFIFOOutlastsItsName(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	must(t, unix.Mkfifo(c.Mount(1, "jobs"), 0o600))
	fifo := open(t, c.Mount(1), "jobs", os.O_RDWR)
	must(t, fifo.Chmod(0o640))
	// The other mount has only a path to it, which shows when it has been freed.
	witness := open(t, c.Mount(2), "jobs", unix.O_PATH)
	must(t, os.Remove(c.Mount(1, "jobs")))
	clustertest.Eventually(t, "it has been freed", func() bool {
		_, err := unix.Listxattr("/proc/self/fd/"+strconv.Itoa(int(witness.Fd())), nil)
		return err == syscall.ESTALE
	})
	var got unix.Statx_t
	must(t, unix.Statx(int(fifo.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &got))
	if got.Mode != unix.S_IFIFO|0o640 || got.Nlink != 0 {
		t.Errorf("it has mode %o and %d links", got.Mode, got.Nlink)
	}
}

func TestWhatTheKernelHoldsWithoutAnOpenOutlastsItsName(t *testing.T) {
	t.Parallel()
	c := smallCluster(t, "--partitions", "1")
	isFreed := func(witness *os.File) bool {
		_, err := unix.Listxattr("/proc/self/fd/"+strconv.Itoa(int(witness.Fd())), nil)
		return err == syscall.ESTALE
	}
	shell(t, `cd "$1"; echo old > config; mkdir dir; mkfifo later`, c.Mount(2))
	file, dir := open(t, c.Mount(1), "config", unix.O_PATH), open(t, c.Mount(1), "dir", os.O_RDONLY)
	stat(t, c.Mount(1), "config") // in case the first look-up was too slow to show that the file was held in time
	witness := open(t, c.Mount(1), "later", unix.O_PATH)
	shell(t, `cd "$1"; rm config; rmdir dir; rm later`, c.Mount(2))
	clustertest.Eventually(t, "what was removed last has been freed", func() bool { return isFreed(witness) && isFreed(dir) })
	expectContent(t, "/proc/self/fd", strconv.Itoa(int(file.Fd())), []byte("old\n"))
	var got unix.Stat_t
	if err := unix.Fstat(int(dir.Fd()), &got); err != nil || got.Nlink != 0 {
		t.Errorf("the directory has %d links (%v)", got.Nlink, err)
	}
}
