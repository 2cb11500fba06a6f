package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/lab/torture/clock"
)

// putStill writes a file that looks as if it had lain still for years.
func putStill(t *testing.T, dir, name string, content []byte) {
	t.Helper()
	put(t, dir, name, content)
	must(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Unix(1, 0)))
}

// sent returns a short file as sendfile(2) gives it. That reads the kernel's pages, and asks for no size first.
func sent(t *testing.T, f *os.File) string {
	t.Helper()
	fd, err := unix.MemfdCreate("sent", unix.MFD_CLOEXEC)
	must(t, err)
	defer unix.Close(fd)
	got := make([]byte, 1<<16)
	_, err = unix.Sendfile(fd, int(f.Fd()), new(int64), len(got))
	must(t, err)
	n, err := unix.Pread(fd, got, 0)
	must(t, err)
	return string(got[:n])
}

func TestCachedPages(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"growth waits for stalled readers":   growthWaitsForStalledReaders,
		"an open sees growth beside readers": openSeesGrowthBesideReaders,
		"a kept mtime hides no overwrite":    keptMtimeHidesNoOverwrite,
		"a store follows a synced write":     storeFollowsSyncedWrite,
		"a lock refreshes a map":             lockRefreshesMap,
		"an extending write is sent whole":   extendingWriteIsSentWhole,
		"maps on two nodes are coherent":     mapsOnTwoNodesAreCoherent,
		"a closed handle shrinks nothing":    closedHandleShrinksNothing,
		"a truncation leaves no zeros":       truncationElsewhereLeavesNoZeros,
	})
}

func growthWaitsForStalledReaders(t *testing.T, here, there string) {
	putStill(t, here, "f", []byte("old"))
	reader := open(t, there, "f", os.O_RDONLY)
	sent(t, reader)
	began := time.Now()
	write(t, open(t, here, "f", os.O_WRONLY|os.O_APPEND|os.O_SYNC), []byte("new"))
	clustertest.Eventually(t, "the reader sees the new bytes", func() bool { return sent(t, reader) == "oldnew" })
	if waited := time.Since(began); waited < 100*time.Millisecond {
		t.Fatalf("a read that had the padded page in hand got only %v to finish", waited)
	}
}

// The first growth is still being admitted when its reader closes the file, and the second is told at once.
func closedHandleShrinksNothing(t *testing.T, here, there string) {
	put(t, here, "f", []byte("old"))
	reader, writer := open(t, there, "f", os.O_RDONLY), open(t, here, "f", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	sent(t, reader)
	write(t, writer, []byte("new"))
	time.Sleep(cache.Slack / 3)
	must(t, reader.Close())
	time.Sleep(cache.Slack / 10) // the kernel releases it in the background
	write(t, writer, []byte("newer"))
	next := int(open(t, there, "f", os.O_RDONLY).Fd())
	for began := time.Now(); time.Since(began) < 2*cache.Slack; time.Sleep(time.Millisecond) {
		var held unix.Statx_t
		must(t, unix.Statx(next, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &held))
		if held.Size != uint64(len("oldnewnewer")) {
			t.Fatalf("the kernel's size went back to %d", held.Size)
		}
	}
}

// sendfile(2) goes by the kernel's size, and asks for none.
func openSeesGrowthBesideReaders(t *testing.T, here, there string) {
	putStill(t, here, "f", []byte("old"))
	sent(t, open(t, there, "f", os.O_RDONLY))
	write(t, open(t, here, "f", os.O_WRONLY|os.O_APPEND|os.O_SYNC), []byte("new"))
	scratch := t.TempDir()
	_, err := unix.Sendfile(int(open(t, scratch, "copy", os.O_CREATE|os.O_WRONLY).Fd()), int(open(t, there, "f", os.O_RDONLY).Fd()), nil, 100)
	must(t, err)
	expectContent(t, scratch, "copy", []byte("oldnew"))
}

func extendingWriteIsSentWhole(t *testing.T, here, there string) {
	put(t, here, "f", []byte("old"))
	reader := open(t, there, "f", os.O_RDONLY)
	sent(t, reader)
	write(t, open(t, here, "f", os.O_WRONLY|os.O_SYNC), []byte("new and longer"))
	if got := sent(t, reader); got != "new and longer" {
		t.Fatalf("the reader got %q", got)
	}
}

func mapsOnTwoNodesAreCoherent(t *testing.T, here, there string) {
	put(t, here, "f", []byte{0})
	first, _ := mapShared(t, open(t, here, "f", os.O_RDWR))
	second, _ := mapShared(t, open(t, there, "f", os.O_RDWR))
	for range 10 {
		first[0]++
		second[0]++
	}
	if first[0] != 20 {
		t.Fatalf("20 increments have left %d", first[0])
	}
}

func truncationElsewhereLeavesNoZeros(t *testing.T, here, there string) {
	for round := range 20 {
		expectNoZerosAfterTruncation(t, openStill(t, here, there, fmt.Sprint(round)), there)
	}
}

func TestATruncationLeavesNoZerosInAFileThatHasLongBeenOpen(t *testing.T) {
	c := clustertest.Start(t)
	var readers []*os.File
	for round := range 10 {
		readers = append(readers, openStill(t, c.Mount(1), c.Mount(2), fmt.Sprint(round)))
	}
	var makers sync.WaitGroup
	for maker := range 32 { // more files in all than the mount remembers sizes of
		makers.Go(func() {
			dir := c.Mount(1, fmt.Sprint("maker", maker))
			err := os.Mkdir(dir, 0o755)
			for i := 0; i < 530 && err == nil; i++ {
				err = os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o644)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	makers.Wait()
	for _, reader := range readers {
		expectNoZerosAfterTruncation(t, reader, c.Mount(2))
	}
}

func openStill(t *testing.T, here, there, name string) *os.File {
	putStill(t, there, name, []byte("kept, and cut off"))
	return open(t, here, name, os.O_RDONLY)
}

// Renames keep the kernel from believing a short read, and sendfile(2) asks for no size first.
func expectNoZerosAfterTruncation(t *testing.T, reader *os.File, there string) {
	scratch, name := t.TempDir(), filepath.Base(reader.Name())
	copied := open(t, scratch, name, os.O_CREATE|os.O_WRONLY)
	must(t, os.Truncate(filepath.Join(there, name), int64(len("kept"))))
	time.Sleep(100 * time.Millisecond) // an open file may lag by so much
	var done atomic.Bool
	var renamer sync.WaitGroup
	renamer.Go(func() {
		for from, to := reader.Name(), reader.Name()+"~"; !done.Load(); from, to = to, from {
			syscall.Rename(from, to)
		}
	})
	_, err := unix.Sendfile(int(copied.Fd()), int(reader.Fd()), nil, 100)
	done.Store(true)
	renamer.Wait()
	must(t, err)
	expectContent(t, scratch, name, []byte("kept"))
}

func keptMtimeHidesNoOverwrite(t *testing.T, here, there string) {
	putStill(t, here, "f", []byte("old"))
	reader, got := open(t, there, "f", os.O_RDONLY), make([]byte, 3)
	sent(t, reader)
	putStill(t, here, "f", []byte("new"))
	stat(t, there, "f")
	paged := sent(t, reader)
	if reader.ReadAt(got, 0); string(got) != "new" || paged != "new" {
		t.Fatalf("after a stat, the reader gets %q, and from the pages %q", got, paged)
	}
}

func storeFollowsSyncedWrite(t *testing.T, here, there string) {
	put(t, here, "f", []byte("....."))
	writer := open(t, here, "f", os.O_WRONLY|unix.O_DSYNC)
	pages, _ := mapShared(t, open(t, here, "f", os.O_RDWR))
	copy(pages, "first")
	write(t, writer, []byte("write"))
	if !store(pages, "map") {
		t.Fatal("the store failed")
	}
	expectContent(t, there, "f", []byte("mapte"))
}

// The write is held up in its sync, so the store comes before it has returned.
func TestAStoreThatUndoesASyncedWriteUnderWayIsKept(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--lease", "30s")
	put(t, c.Mount(1), "f", nil)
	must(t, os.Truncate(filepath.Join(c.Mount(1), "f"), 1)) // a hole, since a load that comes just before the write must not wait for the block server
	f, writer := open(t, c.Mount(1), "f", os.O_RDWR), open(t, c.Mount(1), "f", os.O_WRONLY|unix.O_DSYNC)
	sent(t, f)
	must(t, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)) // so the page is loaded twice
	sent(t, f)
	pages, _ := mapShared(t, f)
	must(t, unix.Mlock(pages)) // a fault that waited would hold up this process's collector
	c.Pause("block1")
	defer c.Resume("block1")
	clustertest.Eventually(t, "the block server has stopped", func() bool { return isStopped(c.Node("block1").Pid()) })
	written := make(chan error, 1)
	go func() {
		_, err := writer.WriteAt([]byte("R"), 0)
		written <- err
	}()
	clustertest.Eventually(t, "the page has the write", func() bool { return sent(t, f) == "R" })
	pages[0] = 0
	c.Resume("block1")
	must(t, errors.Join(<-written, unix.Msync(pages, unix.MS_SYNC)))
	expectContent(t, c.Mount(2), "f", []byte{0})
}

func lockRefreshesMap(t *testing.T, here, there string) {
	put(t, here, "f", []byte("old"))
	f := open(t, there, "f", os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	before := bytes.Clone(mapped)
	write(t, open(t, here, "f", os.O_WRONLY|os.O_SYNC), []byte("new"))
	must(t, unix.Flock(int(f.Fd()), unix.LOCK_SH))
	if string(before) != "old" || string(mapped) != "new" {
		t.Fatalf("the map showed %q, and after the lock %q", before, mapped)
	}
}

func TestAMountThatIsKilledWhileItDropsPagesExits(t *testing.T) {
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1")
	putStill(t, c.Mount(1), "f", []byte("content"))
	reader := int(open(t, c.Mount(2), "f", os.O_RDWR).Fd())
	defer unix.Unmount(c.Mount(2), unix.MNT_FORCE) // frees a mount that does not exit
	c.Pause("block1")
	defer c.Resume("block1")
	clustertest.Eventually(t, "the block server has stopped", func() bool { return isStopped(c.Node("block1").Pid()) })
	sink := int(open(t, t.TempDir(), "copy", os.O_CREATE|os.O_WRONLY).Fd())
	go unix.Sendfile(sink, reader, nil, 10) // locks the page until the block server answers
	clustertest.Eventually(t, "the read waits", func() bool { return anyThreadWaitsIn(os.Getpid(), "folio_wait") })
	pid := c.Node("mount2").Pid()
	go unix.Futimes(reader, make([]unix.Timeval, 2)) // for which the mount drops the page
	clustertest.Eventually(t, "the mount waits for the page", func() bool { return anyThreadWaitsIn(pid, "folio_wait") })
	c.Node("mount2").Signal(syscall.SIGKILL)
	clustertest.Eventually(t, "the mount has exited", func() bool { return c.Node("mount2").Pid() != pid })
}

// anyThreadWaitsIn reports whether one of the process's threads sleeps in a kernel function of that name.
func anyThreadWaitsIn(pid int, function string) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/wchan", pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		where, _ := os.ReadFile(path)
		return strings.Contains(string(where), function)
	})
}

func TestAMountWithNoCacheReadsPastThePageCache(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--mounts", "1")
	putStill(t, c.Mount(1), "f", []byte("content"))
	c.Stop("mount1")
	process, err := c.Node("mount1").Start("--no-cache")
	must(t, err)
	must(t, process.Ready(t.Context()))
	expectReadPastThePageCache(t, c.Mount(1), "f", []byte("content"))
}

func TestAMountWithAWrongClockKnowsWhatIsStillBeingWritten(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1")
	must(t, clock.Jump(c.Node("mount2").Pid(), 20*time.Hour))
	put(t, c.Mount(1), "f", []byte("content"))
	must(t, os.Chtimes(c.Mount(1, "f"), time.Time{}, time.Now().Add(time.Hour))) // it stays young however slow the test is
	expectReadPastThePageCache(t, c.Mount(2), "f", []byte("content"))
}

func expectReadPastThePageCache(t *testing.T, dir, name string, content []byte) {
	t.Helper()
	expectContent(t, dir, name, content)
	var pages unix.Cachestat_t
	must(t, unix.Cachestat(uint(open(t, dir, name, os.O_RDONLY).Fd()), new(unix.CachestatRange), &pages, 0))
	if pages.Cache > 0 {
		t.Fatal("the kernel keeps the file's page")
	}
}
