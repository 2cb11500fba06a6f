package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestTheKernelKeepsNothingStale(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"a write beside a map survives":           writeBesideAMapSurvives,
		"an append beside a dirty page survives":  appendBesideADirtyPageSurvives,
		"a read into a map survives":              readIntoAMapSurvives,
		"a seek finds the true end":               seekFindsTheTrueEnd,
		"an idle reader sees a whole write":       idleReaderSeesAWholeWrite,
		"sendfile follows the file":               sendfileFollowsTheFile,
		"a read refreshes a map":                  readRefreshesMap,
		"a chmod hides no overwrite":              chmodHidesNoOverwrite,
		"every locker sees the last write":        everyLockerSeesTheLastWrite,
		"a seek for data finds mapped stores":     seekForDataFindsMappedStores,
		"a time outlasts earlier stores":          timeOutlastsEarlierStores,
		"a truncating open outlasts older stores": truncatingOpenOutlastsEarlierStores,
		"a writer's stat outlasts its close":      writersStatOutlastsItsClose,
		"a call's flags say where it writes":      callsFlagsSayWhereItWrites,
		"a synced append is not in the pages":     syncedAppendIsNotInThePages,
	})
}

func mapStart(t *testing.T, f *os.File, length int) []byte {
	t.Helper()
	mapped, err := unix.Mmap(int(f.Fd()), 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	t.Cleanup(func() { unix.Munmap(mapped) })
	return mapped
}

// putAt writes through a descriptor of its own, and returns once every open file must show that.
func putAt(t *testing.T, dir, name string, flags int, content string) {
	t.Helper()
	f := open(t, dir, name, os.O_WRONLY|flags)
	write(t, f, []byte(content))
	must(t, f.Close())
	time.Sleep(100 * time.Millisecond) // an open file may lag by so much
}

// The stores are made by the kernel, so that their faults hold up none of the runtime's threads.
func writeBesideAMapSurvives(t *testing.T, here, there string) {
	const pages, page = 600, 4096
	f := open(t, here, "f", os.O_CREATE|os.O_RDWR)
	must(t, f.Truncate(pages*page))
	mapped, zeros := mapStart(t, f, pages*page), open(t, "/dev", "zero", os.O_RDONLY)
	var at atomic.Int64
	var storer sync.WaitGroup
	storer.Go(func() {
		for i := at.Load(); i < pages; i = at.Load() {
			zeros.Read(mapped[i*page+3000:][:1])
		}
	})
	var err error
	for i := range int64(pages) {
		_, writeErr := f.WriteAt([]byte{1}, i*page+1000)
		err = errors.Join(err, writeErr)
		at.Add(1)
	}
	storer.Wait()
	mapped[1000] = 2 // a later store is not held back
	must(t, errors.Join(err, unix.Msync(mapped, unix.MS_SYNC)))
	got, err := os.ReadFile(filepath.Join(there, "f"))
	if kept := bytes.Count(got, []byte{1}); err != nil || kept != pages-1 || got[1000] != 2 {
		t.Fatalf("%d of %d writes are there: %v", kept, pages-1, err)
	}
}

func appendBesideADirtyPageSurvives(t *testing.T, here, there string) {
	put(t, here, "f", []byte("state=0\n"))
	mapped := mapStart(t, open(t, here, "f", os.O_RDWR), 8)
	mapped[6] = '1'
	putAt(t, there, "f", os.O_APPEND, "record\n")
	stat(t, here, "f")
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	expectContent(t, there, "f", []byte("state=1\nrecord\n"))
}

// Each open drops the pages that the read has in hand.
func readIntoAMapSurvives(t *testing.T, here, there string) {
	content := randomBytes(3 << 20)
	put(t, here, "source", content)
	source, f := open(t, here, "source", os.O_RDONLY), open(t, here, "f", os.O_CREATE|os.O_RDWR)
	must(t, f.Truncate(int64(len(content))))
	mapped := mapStart(t, f, len(content))
	var done atomic.Bool
	var opener sync.WaitGroup
	opener.Go(func() {
		for ; !done.Load(); time.Sleep(2 * time.Millisecond) {
			fd, _ := unix.Open(f.Name(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
			unix.Close(fd)
		}
	})
	_, first := source.Read(mapped[:100_000])
	_, second := unix.Readv(int(source.Fd()), [][]byte{mapped[100_000:200_001], mapped[200_001 : 2<<20]})
	_, third := source.ReadAt(mapped[2<<20:], 2<<20)
	done.Store(true)
	opener.Wait()
	must(t, errors.Join(first, second, third, unix.Msync(mapped, unix.MS_SYNC)))
	expectContent(t, there, "f", content)
}

func seekFindsTheTrueEnd(t *testing.T, here, there string) {
	sent(t, openStill(t, here, there, "f"))
	writer := open(t, here, "f", os.O_WRONLY)
	putAt(t, there, "f", os.O_APPEND, "more")
	if end, err := writer.Seek(0, io.SeekEnd); err != nil || end != stat(t, there, "f").Size() {
		t.Fatalf("the end is at %d: %v", end, err)
	}
}

func idleReaderSeesAWholeWrite(t *testing.T, here, there string) {
	reader, got, want := openStill(t, here, there, "f"), make([]byte, 200), strings.Repeat("new", 20)
	reader.ReadAt(got, 0)
	putAt(t, there, "f", 0, want)
	if n, _ := reader.ReadAt(got, 0); string(got[:n]) != want {
		t.Fatalf("the reader gets %q", got[:n])
	}
}

func sendfileFollowsTheFile(t *testing.T, here, there string) {
	reader, want := openStill(t, here, there, "f"), strings.Repeat("new", 3000)
	sent(t, reader)
	putAt(t, there, "f", 0, want)
	clustertest.Eventually(t, "sendfile gives the new bytes", func() bool { return sent(t, reader) == want })
}

func readRefreshesMap(t *testing.T, here, there string) {
	put(t, here, "f", []byte("old"))
	f := open(t, here, "f", os.O_RDWR)
	mapped := mapStart(t, f, 3)
	before := string(mapped)
	putAt(t, there, "f", 0, "new")
	f.ReadAt(make([]byte, 1), 0)
	if string(mapped) != "new" {
		t.Fatalf("the map showed %q, and after the read %q", before, mapped)
	}
}

func chmodHidesNoOverwrite(t *testing.T, here, there string) {
	reader := openStill(t, here, there, "f")
	sent(t, reader)
	putAt(t, there, "f", 0, "KEPT")
	must(t, reader.Chmod(0o600))
	stat(t, here, "f")
	if got := sent(t, reader); !strings.HasPrefix(got, "KEPT") {
		t.Fatalf("the pages have %q", got)
	}
}

// The lockers share one open file.
func everyLockerSeesTheLastWrite(t *testing.T, here, there string) {
	reader := openStill(t, here, there, "f")
	want := int64(len(sent(t, reader) + "more"))
	putAt(t, there, "f", os.O_APPEND, "more")
	var lockers sync.WaitGroup
	for range 4 {
		lockers.Go(func() {
			var held unix.Statx_t
			err := unix.FcntlFlock(reader.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_RDLCK})
			err = errors.Join(err, unix.Statx(int(reader.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &held))
			if err != nil || int64(held.Size) != want {
				t.Errorf("under the lock the kernel has %d bytes of %d: %v", held.Size, want, err)
			}
		})
	}
	lockers.Wait()
}

func seekForDataFindsMappedStores(t *testing.T, here, _ string) {
	f := open(t, here, "f", os.O_CREATE|os.O_RDWR)
	must(t, f.Truncate(1<<20))
	mapStart(t, f, 1<<20)[1<<19] = 1
	if at, err := f.Seek(0, unix.SEEK_DATA); err != nil || at > 1<<19 {
		t.Fatalf("the data starts at %d: %v", at, err)
	}
}

func timeOutlastsEarlierStores(t *testing.T, here, there string) {
	put(t, here, "f", []byte("old"))
	mapped := mapStart(t, open(t, here, "f", os.O_RDWR), 3)
	copy(mapped, "new")
	must(t, os.Chtimes(filepath.Join(here, "f"), time.Time{}, time.Unix(1000, 0)))
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	expectContent(t, there, "f", []byte("new"))
	if mtime := stat(t, there, "f").ModTime(); mtime.Unix() != 1000 {
		t.Fatalf("the time became %v", mtime)
	}
}

func truncatingOpenOutlastsEarlierStores(t *testing.T, here, there string) {
	const size = 8 << 20
	for round := range 4 {
		name := fmt.Sprint(round)
		old := open(t, here, name, os.O_CREATE|os.O_RDWR)
		must(t, old.Truncate(size))
		_, err := io.ReadFull(open(t, "/dev", "zero", os.O_RDONLY), mapStart(t, old, size))
		must(t, err)
		var writeBack sync.WaitGroup
		writeBack.Go(func() { unix.SyncFileRange(int(old.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
		put(t, here, name, []byte("rerun"))
		writeBack.Wait()
		must(t, old.Sync())
		expectContent(t, there, name, []byte("rerun"))
	}
}

func writersStatOutlastsItsClose(t *testing.T, here, _ string) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f := open(t, here, "f", os.O_CREATE|os.O_WRONLY)
	write(t, f, []byte("content"))
	var before, after syscall.Stat_t
	must(t, errors.Join(syscall.Fstat(int(f.Fd()), &before), f.Close(), syscall.Stat(f.Name(), &after)))
	if before.Mtim != after.Mtim || before.Ctim != after.Ctim {
		t.Fatalf("the times were %v and %v, and the close made them %v and %v", before.Mtim, before.Ctim, after.Mtim, after.Ctim)
	}
}

func callsFlagsSayWhereItWrites(t *testing.T, here, there string) {
	const rwfNoAppend = 0x20
	plain, appender := open(t, here, "f", os.O_CREATE|os.O_WRONLY), open(t, here, "f", os.O_WRONLY|os.O_APPEND)
	putAt(t, there, "f", os.O_APPEND, "0 theirs")
	_, err := unix.Pwritev2(int(plain.Fd()), [][]byte{[]byte(" ours")}, 0, unix.RWF_APPEND)
	must(t, errors.Join(err, plain.Sync()))
	expectContent(t, there, "f", []byte("0 theirs ours"))
	_, err = unix.Pwritev2(int(appender.Fd()), [][]byte{[]byte("2")}, 0, rwfNoAppend)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return // before Linux 6.9
	}
	must(t, errors.Join(err, appender.Sync()))
	expectContent(t, there, "f", []byte("2 theirs ours"))
}

func syncedAppendIsNotInThePages(t *testing.T, here, there string) {
	reader := openStill(t, here, there, "f")
	appender := open(t, here, "f", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	before := sent(t, reader)
	putAt(t, there, "f", os.O_APPEND, "theirs")
	write(t, appender, []byte("ours!!"))
	if got := sent(t, reader); !strings.HasPrefix(before+"theirsours!!", got) {
		t.Fatalf("the follower gets %q", got)
	}
}

func TestAStoppedMountLeavesTheKernelNoAttributes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1")
	put(t, c.Mount(1), "f", []byte("old"))
	reader := open(t, c.Mount(2), "f", os.O_RDONLY)
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
		stat(t, c.Mount(2), "f") // a file is lent once it is 2 s old, and has been looked up twice
	}
	c.Stop("mount2")
	if _, err := reader.Stat(); err == nil {
		t.Fatal("the kernel still answers fstat, and nobody would tell it of a change")
	}
}

func TestManyStatsOfAFileThatIsBeingResizedTakeFewThreads(t *testing.T) {
	const callers = 400
	c := clustertest.Start(t, "--meta", "1", "--mounts", "1")
	f, threads := open(t, c.Mount(1), "f", os.O_CREATE|os.O_RDWR), fmt.Sprintf("/proc/%d/task", c.Node("mount1").Pid())
	fd := int(f.Fd())
	var done atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer done.Store(true)
	for range callers {
		group.Go(func() {
			for !done.Load() && syscall.Fstat(fd, new(syscall.Stat_t)) == nil {
			}
		})
	}
	for size := range int64(20) {
		must(t, f.Truncate(size))
		if running, _ := os.ReadDir(threads); len(running) > callers/2 {
			t.Fatalf("the mount has %d threads for %d callers", len(running), callers)
		}
	}
}

// The kernel goes on answering after the unmount, so the loans must have lapsed before it.
func TestAMountIsNotDetachedWhileTheKernelHoldsItsAttributes(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(1), "f", []byte("old"))
	reader := open(t, c.Mount(2), "f", os.O_RDONLY)
	for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(20 * time.Millisecond) {
		stat(t, c.Mount(2), "f") // which is long enough for the file to be lent
	}
	must(t, unix.Statx(int(reader.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t)))
	c.Node("mount2").Signal(syscall.SIGTERM)
	clustertest.Eventually(t, "the mount is detached", func() bool {
		table, _ := os.ReadFile("/proc/self/mounts")
		return !strings.Contains(string(table), c.Mount(2))
	})
	if _, err := reader.Stat(); err == nil {
		t.Fatal("the kernel still answers fstat, and nobody would tell it of a change")
	}
}
