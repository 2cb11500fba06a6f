package mount_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// awaitFreeing returns once whatever has lost its last name in the root, and is not open, has been freed.
// The thread has then been given ESTALE by the watching mount.
func awaitFreeing(t *testing.T, c *clustertest.Cluster, watcher int) {
	t.Helper()
	must(t, os.Symlink("nowhere", c.Mount(2, "marker"))) // a descriptor would keep a regular file
	marker := int(open(t, c.Mount(watcher), "marker", unix.O_PATH|unix.O_NOFOLLOW).Fd())
	must(t, os.Remove(c.Mount(2, "marker")))
	clustertest.Eventually(t, "the marker is freed", func() bool { return unix.Fstat(marker, new(unix.Stat_t)) == unix.ESTALE })
}

// appendOnSecondTry opens a fresh name through the first mount, while the second puts something there.
// The way leads through a link that is new to the first mount, which costs the kernel its first try.
func appendOnSecondTry(c *clustertest.Cluster, dir string, round int, appear func(path string)) (fd int, err error) {
	name, link := fmt.Sprint("name", round), fmt.Sprint("link", round)
	if err := syscall.Symlink(name, c.Mount(2, dir, link)); err != nil {
		return -1, err
	}
	var racer sync.WaitGroup
	defer racer.Wait()
	racer.Go(func() {
		time.Sleep(time.Duration(round%10) * 300 * time.Microsecond)
		appear(c.Mount(2, dir, name))
	})
	return syscall.Open(c.Mount(1, dir, link), syscall.O_WRONLY|syscall.O_CREAT|syscall.O_APPEND|syscall.O_CLOEXEC, 0o644)
}

func TestCreateSaysELOOPOfALoopThatAppearsInItsSecondTry(t *testing.T) {
	c := clustertest.Start(t)
	for round := range 50 {
		fd, err := appendOnSecondTry(c, ".", round, func(name string) { syscall.Symlink(filepath.Base(name), name) })
		if err != syscall.ELOOP {
			must(t, err)
			must(t, syscall.Close(fd))
		}
	}
}

func TestCreateOpensAGrowingFileThatAppearsInItsSecondTry(t *testing.T) {
	c := clustertest.Start(t)
	line := []byte("another line\n")
	sink := int(open(t, t.TempDir(), "sink", os.O_CREATE|os.O_WRONLY).Fd())
	var openers sync.WaitGroup
	for i := range 6 {
		dir := fmt.Sprint("dir", i)
		must(t, os.Mkdir(c.Mount(2, dir), 0o755))
		put(t, c.Mount(2, dir), "log", line)
		must(t, os.Chtimes(c.Mount(2, dir, "log"), time.Time{}, time.Unix(1, 0)))
		reader, writer := open(t, c.Mount(1, dir), "log", os.O_RDONLY), open(t, c.Mount(2, dir), "log", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
		openers.Go(func() {
			for round := range 10 {
				syscall.Sendfile(sink, int(reader.Fd()), new(int64), 1) // loads the padded page
				writer.Write(line)
				var linkErr error
				fd, err := appendOnSecondTry(c, dir, round, func(name string) { linkErr = syscall.Link(writer.Name(), name) })
				end, _ := syscall.Seek(fd, 0, io.SeekEnd)
				if want := int64((round + 2) * len(line)); err != nil || linkErr == nil && end != want {
					t.Errorf("open gave %v, and an end at %d of %d bytes", err, end, want)
				}
				syscall.Close(fd)
			}
		})
	}
	openers.Wait()
}

func TestLinkSaysENOENTOfASourceThatKeepsVanishing(t *testing.T) {
	c := clustertest.Start(t)
	must(t, os.Mkdir(c.Mount(1, "links"), 0o755))
	var done atomic.Bool
	var replacers sync.WaitGroup
	defer replacers.Wait()
	defer done.Store(true)
	for _, fresh := range []string{c.Mount(2, "one"), c.Mount(2, "another")} {
		replacers.Go(func() {
			for !done.Load() {
				syscall.Mknod(fresh, syscall.S_IFREG|0o644, 0)
				syscall.Rename(fresh, c.Mount(2, "source"))
			}
		})
	}
	for i := range 300 {
		if err := syscall.Link(c.Mount(1, "source"), c.Mount(1, "links", fmt.Sprint(i))); err != syscall.ENOENT {
			must(t, err)
		}
	}
}

// The descriptor stands for a second try that is held up between finding a file and opening it.
func TestAFileThatASecondTryHasFoundCanBeOpenedLongAfterItsUnlink(t *testing.T) {
	c := clustertest.Start(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	put(t, c.Mount(2), "f", []byte("kept"))
	awaitFreeing(t, c, 1)
	found := open(t, c.Mount(1), "f", unix.O_PATH)
	must(t, os.Remove(c.Mount(2, "f")))
	awaitFreeing(t, c, 2)
	expectContent(t, "/proc/self/fd", fmt.Sprint(found.Fd()), []byte("kept"))
}
