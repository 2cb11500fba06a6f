package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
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

func TestOnlyOneOfTwoRacingRenamesWins(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	for round := range 400 {
		from, to := fmt.Sprint("todo", round), fmt.Sprint("taken", round)
		if round%4 == 0 {
			must(t, os.Mkdir(c.Mount(1, from), 0o755))
		} else {
			put(t, c.Mount(1), from, nil)
		}
		var errs [2]error
		var racers sync.WaitGroup
		for i := range errs {
			racers.Go(func() {
				time.Sleep(time.Duration(i*round%40) * 50 * time.Microsecond)
				errs[i] = syscall.Rename(c.Mount(i+1, from), c.Mount(i+1, to))
			})
		}
		racers.Wait()
		if (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs[:]...), fs.ErrNotExist) {
			t.Fatalf("round %d: the renames gave %v", round, errs)
		}
	}
}

func TestOnlyOneOfTwoRacingRenamesOfADirectoryWinsByARoundaboutPath(t *testing.T) {
	c := clustertest.Start(t)
	must(t, errors.Join(os.Mkdir(c.Mount(1, "0"), 0o755), os.Mkdir(c.Mount(1, "detour"), 0o755)))
	for round := range 400 {
		var errs [2]error
		var racers sync.WaitGroup
		for i := range errs {
			racers.Go(func() {
				time.Sleep(time.Duration(i*round%40) * 50 * time.Microsecond)
				errs[i] = syscall.Rename(c.Mount(i+1, fmt.Sprint(round)), fmt.Sprint(c.Mount(i+1, "detour"), "/../", round+1))
			})
		}
		racers.Wait()
		if (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs[:]...), fs.ErrNotExist) {
			t.Fatalf("round %d: the renames gave %v", round, errs)
		}
	}
}

func TestReadersOfAStillFileThatGrowsNeverSeeItsPadding(t *testing.T) {
	c := clustertest.Start(t)
	line := []byte("another line\n")
	for round := range 40 {
		name := fmt.Sprint("log", round)
		put(t, c.Mount(1), name, line)
		must(t, os.Chtimes(filepath.Join(c.Mount(1), name), time.Time{}, time.Unix(1, 0)))
		reader, writer := open(t, c.Mount(2), name, os.O_RDONLY), open(t, c.Mount(1), name, os.O_WRONLY|os.O_APPEND|os.O_SYNC)
		var done atomic.Bool
		var threads sync.WaitGroup
		for i := range 6 {
			threads.Go(func() {
				for got := make([]byte, 4096); !done.Load(); {
					if i == 0 {
						reader.Stat()
					} else if i%2 == 1 { // only sendfile and maps use the kernel's pages
						if text := sent(t, reader); strings.Contains(text, "\x00") {
							t.Errorf("sent %q", text)
							return
						}
					} else if n, _ := reader.ReadAt(got, 0); bytes.IndexByte(got[:n], 0) >= 0 {
						t.Errorf("read %q", got[:n])
						return
					}
				}
			})
		}
		for range 25 {
			write(t, writer, line)
		}
		clustertest.Eventually(t, "the kernel has a greater size", func() bool {
			n, _ := reader.ReadAt(make([]byte, 1), int64(len(line)))
			return n > 0
		})
		done.Store(true)
		threads.Wait()
	}
}

func TestUnmountingInTheMiddleOfAWritePublishesNoPartOfIt(t *testing.T) {
	c := clustertest.Start(t)
	call := make([]byte, 8<<20)
	for round := range 6 {
		name := fmt.Sprint("frame", round)
		f := open(t, c.Mount(1), name, os.O_CREATE|os.O_WRONLY)
		var calls atomic.Int64
		var writer sync.WaitGroup
		writer.Go(func() {
			for n := len(call); n == len(call); calls.Add(1) {
				n, _ = f.Write(call)
			}
		})
		clustertest.Eventually(t, "a write returns", func() bool { return calls.Load() > 0 })
		c.Stop("mount1")
		writer.Wait()
		f.Close()
		if size := stat(t, c.Mount(2), name).Size(); size%int64(len(call)) != 0 {
			t.Fatalf("%d bytes are visible of writes of %d", size, len(call))
		}
		c.Restart("mount1")
	}
}

func TestOnlyOneOfTwoRacingRenamesWinsWhenTheTargetHasChangedElsewhere(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "3")
	must(t, errors.Join(os.Mkdir(c.Mount(3, "todo"), 0o755), os.Mkdir(c.Mount(3, "taken"), 0o755)))
	for round := range 600 {
		put(t, c.Mount(3, "todo"), "task", nil)
		os.Stat(c.Mount(2, "taken", "task")) // leaves the kernel a name that is about to be stale
		os.Remove(c.Mount(3, "taken", "task"))
		var errs [2]error
		var racers sync.WaitGroup
		for i := range errs {
			racers.Go(func() {
				time.Sleep(time.Duration(i*round%20) * 50 * time.Microsecond)
				errs[i] = syscall.Rename(c.Mount(i+1, "todo", "task"), c.Mount(i+1, "taken", "task"))
			})
		}
		if racers.Wait(); (errs[0] == nil) == (errs[1] == nil) {
			t.Fatalf("round %d: the renames gave %v", round, errs)
		}
	}
}

func TestLinkSucceedsWhileAnotherNameOfTheFileIsRemoved(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	must(t, errors.Join(os.Mkdir(c.Mount(1, "a"), 0o755), os.Mkdir(c.Mount(1, "b"), 0o755)))
	file, going, coming := c.Mount(1, "file"), c.Mount(1, "a", "going"), c.Mount(1, "b", "coming")
	put(t, c.Mount(1), "file", nil)
	for round := range 500 {
		must(t, os.Link(file, going))
		var errs [2]error
		var racers sync.WaitGroup
		racers.Go(func() { errs[0] = syscall.Unlink(going) })
		time.Sleep(time.Duration(round%50) * 100 * time.Microsecond)
		errs[1] = os.Link(file, coming)
		racers.Wait()
		must(t, errors.Join(errs[0], errs[1], syscall.Unlink(coming)))
	}
}

func TestPausedMountDoesNotAlsoWinTheRenameOfADirectoryThatItWasLent(t *testing.T) {
	c := clustertest.Start(t)
	must(t, os.Mkdir(c.Mount(1, "a"), 0o755))
	runtime.LockOSThread() // so that the rename comes from a thread that has looked nothing up
	defer runtime.UnlockOSThread()
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(time.Millisecond) {
		stat(t, c.Mount(2), "a")
	}
	c.Pause("mount2")
	late := make(chan error, 1)
	go func() { late <- syscall.Rename(c.Mount(2, "a"), c.Mount(2, "b")) }()
	err := syscall.Rename(c.Mount(1, "a"), c.Mount(1, "b"))
	c.Resume("mount2")
	must(t, err)
	if err := <-late; !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the second rename gave %v", err)
	}
}

// One mount keeps truncating to a small size. Another sets a greater one, and then no
// stat may show a small size that the other saw replaced.
func TestAStatBesideATruncationShowsNoReplacedSize(t *testing.T) {
	c := clustertest.Start(t, "--meta", "1")
	put(t, c.Mount(1), "f", nil)
	here, there := open(t, c.Mount(1), "f", os.O_WRONLY), open(t, c.Mount(2), "f", os.O_WRONLY)
	const great = 1 << 30
	var done atomic.Bool
	var truncator sync.WaitGroup
	defer truncator.Wait()
	defer done.Store(true)
	truncator.Go(func() {
		for size := int64(1); !done.Load() && here.Truncate(size) == nil; size++ {
			time.Sleep(time.Duration(size%8) * 300 * time.Microsecond)
		}
	})
	stats := []func() (os.FileInfo, error){here.Stat, func() (os.FileInfo, error) { return os.Stat(here.Name()) }}
	for round := range 500 {
		before, err := there.Stat()
		must(t, errors.Join(err, there.Truncate(great)))
		after, err := stats[round%2]()
		must(t, err)
		if after.Size() < great && after.Size() <= before.Size() && before.Size() < great {
			t.Fatalf("round %d: stat shows %d, though %d was replaced before it began", round, after.Size(), before.Size())
		}
	}
}

func TestCreateSucceedsWhileASymbolicLinkComesAndGoesAtItsName(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	var done atomic.Bool
	var linker sync.WaitGroup
	defer linker.Wait()
	defer done.Store(true)
	linker.Go(func() {
		for !done.Load() {
			syscall.Unlink(c.Mount(2, "latest"))
			syscall.Symlink("log", c.Mount(2, "latest"))
		}
	})
	for range 1000 {
		fd, err := syscall.Open(c.Mount(1, "latest"), syscall.O_WRONLY|syscall.O_CREAT|syscall.O_APPEND|syscall.O_CLOEXEC, 0o644)
		must(t, err)
		must(t, syscall.Close(fd))
	}
}

func TestCreateSucceedsWhereverAFlickeringLinkLeadsAndWhoeverMakesIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	must(t, os.Symlink("indirect", c.Mount(1, "via")))
	for _, race := range []struct {
		dir, through, target string
		linkers              []int
	}{
		{"indirect", "via", "log", []int{2}},
		{"outside", "outside", os.DevNull, []int{2}},
		{"crowded", "crowded", "log", []int{1, 2, 2}},
	} {
		t.Run(race.dir, func(t *testing.T) {
			must(t, os.Mkdir(c.Mount(1, race.dir), 0o755))
			var done atomic.Bool
			var linkers sync.WaitGroup
			defer linkers.Wait()
			defer done.Store(true)
			for _, mount := range race.linkers {
				linkers.Go(func() {
					for name := c.Mount(mount, race.dir, "latest"); !done.Load(); {
						syscall.Unlink(name)
						syscall.Symlink(race.target, name)
					}
				})
			}
			for range 1000 {
				fd, err := syscall.Open(c.Mount(1, race.through, "latest"), syscall.O_WRONLY|syscall.O_CREAT|syscall.O_APPEND|syscall.O_CLOEXEC, 0o644)
				must(t, err)
				must(t, syscall.Close(fd))
			}
		})
	}
}

// A link that leads out of the mount leaves it unsure whether the thread's next create is a first try.
func TestCreateGoesThroughALinkAfterAnOpenThatLeftTheMount(t *testing.T) {
	c := clustertest.Start(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for round := range 5 {
		out, in, target := fmt.Sprint("out", round), fmt.Sprint("in", round), fmt.Sprint("target", round)
		must(t, errors.Join(os.Symlink(os.DevNull, c.Mount(2, out)), os.Symlink(target, c.Mount(2, in))))
		put(t, c.Mount(1), out, nil)
		if _, err := syscall.Open(c.Mount(1, in), syscall.O_WRONLY|syscall.O_CREAT|syscall.O_NOFOLLOW, 0o644); err != syscall.ELOOP {
			t.Fatalf("with O_NOFOLLOW: %v", err)
		}
		must(t, errors.Join(os.Symlink(os.DevNull, c.Mount(2, out+"~")), os.Symlink(target, c.Mount(2, in+"~"))))
		put(t, c.Mount(1), out+"~", nil)
		put(t, c.Mount(1), in+"~", []byte("through"))
		expectContent(t, c.Mount(2), target, []byte("through"))
		if link, err := os.Lstat(c.Mount(1, in+"~")); err != nil || link.Mode().Type() != os.ModeSymlink {
			t.Fatalf("the link is now %v, %v", link, err)
		}
	}
}

// The descriptor stands for an open that is held up between finding a link and reading it.
func TestALinkThatWasJustFoundCanBeReadOnceItIsFreed(t *testing.T) {
	c := clustertest.Start(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(t, os.Symlink("log", c.Mount(2, "latest")))
	link := int(open(t, c.Mount(1), "latest", unix.O_PATH|unix.O_NOFOLLOW).Fd())
	must(t, os.Remove(c.Mount(2, "latest")))
	clustertest.Eventually(t, "the link is freed", func() bool { return unix.Fstat(link, new(unix.Stat_t)) != nil })
	target := make([]byte, 10)
	if n, err := unix.Readlinkat(link, "", target); err != nil || string(target[:n]) != "log" {
		t.Fatalf("got %q, %v", target, err)
	}
}

// raceRenames has two mounts make one rename of each of some files, the second a little later each time.
func raceRenames(t *testing.T, here, there string, rename func(from, to string) error) {
	raceRenamesOf(t, here, there, rename, func(from, _ string) { put(t, here, from, nil) })
}

func raceRenamesOf(t *testing.T, here, there string, rename func(from, to string) error, prepare func(from, to string)) {
	for round := range 60 {
		from, to := fmt.Sprint("todo", round), fmt.Sprint("taken", round)
		prepare(from, to)
		var errs [2]error
		var racers sync.WaitGroup
		for i, dir := range []string{here, there} {
			racers.Go(func() {
				time.Sleep(time.Duration(i*round) * 100 * time.Microsecond)
				errs[i] = rename(filepath.Join(dir, from), filepath.Join(dir, to))
			})
		}
		racers.Wait()
		if (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs[:]...), fs.ErrNotExist) {
			t.Fatalf("round %d: the renames gave %v", round, errs)
		}
	}
}

func TestTheLoserOfTwoRenamesThatReplaceNothingIsToldThatItsSourceIsGone(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	raceRenames(t, c.Mount(1), c.Mount(2), func(from, to string) error {
		return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
	})
}

func TestARenameIsToldFromOtherLookUps(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	place := c.Mount(2)
	must(t, os.Mkdir(c.Mount(1, "elsewhere"), 0o755))
	put(t, c.Mount(1), "draft", []byte("settings"))
	stat(t, place, "draft")
	must(t, os.Rename(c.Mount(1, "draft"), c.Mount(1, "config")))
	bound := open(t, place, "config", unix.O_PATH)
	if _, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", bound.Fd())); err != nil {
		t.Errorf("a file that was renamed into place: %v", err)
	}
	var done atomic.Bool
	var bystander sync.WaitGroup
	defer bystander.Wait()
	defer done.Store(true)
	bystander.Go(func() {
		for i := 0; !done.Load(); i++ {
			os.Stat(fmt.Sprint(place, "/elsewhere/absent", i%7))
		}
	})
	raceRenames(t, c.Mount(1), place, syscall.Rename)
}

func TestLinkSucceedsWhileItsSourceKeepsBeingReplaced(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(2), "latest", nil)
	var done atomic.Bool
	var replacer sync.WaitGroup
	defer replacer.Wait()
	defer done.Store(true)
	replacer.Go(func() {
		for !done.Load() {
			syscall.Mknod(c.Mount(2, "next"), syscall.S_IFREG|0o644, 0)
			syscall.Rename(c.Mount(2, "next"), c.Mount(2, "latest"))
		}
	})
	for i := range 100 {
		must(t, os.Link(c.Mount(1, "latest"), c.Mount(1, fmt.Sprint("kept", i))))
	}
}

func TestAFileOpensBesideLookUpsOfItsOtherName(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	place := c.Mount(2)
	put(t, c.Mount(1), "a", nil)
	open(t, place, "a", os.O_RDONLY) // so the kernel cannot let go of it
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for n := range 6 {
		readers.Go(func() {
			for !done.Load() {
				began := time.Now()
				fd, err := unix.Open(filepath.Join(place, "ab"[n%2:][:1]), unix.O_RDONLY|unix.O_CLOEXEC, 0)
				if err == nil {
					unix.Close(fd)
				} else if err == unix.ESTALE && time.Since(began) < time.Second { // one that is held up may fail
					t.Error("an open gave ESTALE")
					return
				}
			}
		})
	}
	for round := 0; round < 100 && !t.Failed(); round++ {
		must(t, os.Rename(c.Mount(1, "a"), c.Mount(1, "b")))
		must(t, os.Rename(c.Mount(1, "b"), c.Mount(1, "a")))
	}
}
