package posix

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func open(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	f, err := os.OpenFile(path, flags|os.O_CREATE, 0o666)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func expect(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func flock(f *os.File, how int) error { return unix.Flock(int(f.Fd()), how) }

func fcntl(f *os.File, command int, kind int16, start, length int64) error {
	return unix.FcntlFlock(f.Fd(), command, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

// To the kernel each mount is a filesystem of its own, so this process is a different owner on each.
func TestTwoMountsActAsOneFilesystem(t *testing.T) {
	c := clustertest.Start(t)
	for name, test := range map[string]func(t *testing.T, here, there string){
		"ranges conflict only where they overlap":   rangesConflictWhereTheyOverlap,
		"any close drops a process's locks":         anyCloseDropsAProcessesLocks,
		"an open file's locks last until its close": anOpenFilesLocksLastUntilItsClose,
		"a lock shows what the last holder wrote":   aLockShowsWhatTheLastHolderWrote,
		"a signal ends a wait":                      aSignalEndsAWait,
		"holes are found and punched":               holesAreFoundAndPunched,
		"a moved directory can be moved again":      aDirectoryMovedElsewhereCanBeMovedAgain,
		"also with a file open beneath it":          aDirectoryMovedElsewhereWithAFileOpenBeneathItCanBeMovedAgain,
		"a moved directory is found at once":        aDirectoryMovedElsewhereIsFoundWhileOthersRename,
	} {
		t.Run(name, func(t *testing.T) { test(t, c.Mount(1, name), c.Mount(2, name)) })
	}
}

func rangesConflictWhereTheyOverlap(t *testing.T, here, there string) {
	a, b := open(t, here, os.O_RDWR), open(t, there, os.O_RDWR)
	expect(t, "lock", fcntl(a, unix.F_SETLK, unix.F_WRLCK, 10, 30), nil)
	expect(t, "unlock the middle", fcntl(a, unix.F_SETLK, unix.F_UNLCK, 20, 10), nil)
	expect(t, "the middle", fcntl(b, unix.F_SETLK, unix.F_WRLCK, 20, 10), nil)
	expect(t, "one byte more", fcntl(b, unix.F_SETLK, unix.F_RDLCK, 20, 11), unix.EAGAIN)
	expect(t, "a flock", flock(b, unix.LOCK_EX|unix.LOCK_NB), nil)
	probe := unix.Flock_t{Type: unix.F_RDLCK, Start: 15, Len: 10}
	expect(t, "F_GETLK", unix.FcntlFlock(b.Fd(), unix.F_GETLK, &probe), nil)
	if want := (unix.Flock_t{Type: unix.F_WRLCK, Start: 10, Len: 10}); probe != want {
		t.Errorf("F_GETLK found %+v, want %+v", probe, want)
	}
}

func anyCloseDropsAProcessesLocks(t *testing.T, here, there string) {
	a, b := open(t, here, os.O_RDWR), open(t, there, os.O_RDWR)
	for _, flags := range []int{os.O_RDONLY, os.O_WRONLY} {
		expect(t, "lock", fcntl(a, unix.F_SETLK, unix.F_WRLCK, 0, 0), nil)
		expect(t, "close another descriptor", open(t, here, flags).Close(), nil)
		expect(t, "lock elsewhere", fcntl(b, unix.F_SETLK, unix.F_WRLCK, 0, 0), nil)
		expect(t, "unlock", fcntl(b, unix.F_SETLK, unix.F_UNLCK, 0, 0), nil)
	}
}

func anOpenFilesLocksLastUntilItsClose(t *testing.T, here, there string) {
	a, neighbour, b := open(t, here, os.O_RDONLY), open(t, here, os.O_RDWR), open(t, there, os.O_RDWR)
	expect(t, "flock", flock(a, unix.LOCK_SH), nil)
	expect(t, "fcntl", fcntl(a, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 0), nil)
	expect(t, "a second shared flock", flock(neighbour, unix.LOCK_SH), nil)
	expect(t, "making it exclusive", flock(neighbour, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	expect(t, "close another descriptor", open(t, here, os.O_RDWR).Close(), nil)
	expect(t, "flock elsewhere", flock(b, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	expect(t, "fcntl elsewhere", fcntl(b, unix.F_SETLK, unix.F_WRLCK, 0, 0), unix.EAGAIN)
	expect(t, "close", a.Close(), nil)
	expect(t, "flock after the close", flock(b, unix.LOCK_EX), nil)
	expect(t, "fcntl after the close", fcntl(b, unix.F_SETLKW, unix.F_WRLCK, 0, 0), nil)
}

func aLockShowsWhatTheLastHolderWrote(t *testing.T, here, there string) {
	const turns = 40
	var writers sync.WaitGroup
	// An O_SYNC file is read through the kernel's cache, and the others are not.
	files := []*os.File{open(t, here, os.O_RDWR), open(t, here, os.O_RDWR), open(t, there, os.O_RDWR), open(t, there, os.O_RDWR|os.O_SYNC)}
	for _, f := range files {
		writers.Go(func() {
			for range turns {
				var count [8]byte
				locked := flock(f, unix.LOCK_EX)
				f.ReadAt(count[:], 0) // the file starts empty
				_, written := f.WriteAt(binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(count[:])+1), 0)
				if err := errors.Join(locked, written, flock(f, unix.LOCK_UN)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if count, err := os.ReadFile(here); err != nil || binary.BigEndian.Uint64(count) != uint64(turns*len(files)) {
		t.Errorf("counted to %v, %v, want %d", count, err, turns*len(files))
	}
}

// flock(1) gives up by having an alarm interrupt its call.
func aSignalEndsAWait(t *testing.T, here, there string) {
	holder := open(t, here, os.O_RDONLY)
	expect(t, "lock", flock(holder, unix.LOCK_EX), nil)
	waiter := exec.Command("flock", "--timeout", "0.3", "--conflict-exit-code", "7", there, "true")
	if err := waiter.Run(); waiter.ProcessState.ExitCode() != 7 {
		t.Fatalf("the waiter ended with %v", err)
	}
	expect(t, "unlock", flock(holder, unix.LOCK_UN), nil)
	expect(t, "lock again", flock(holder, unix.LOCK_EX|unix.LOCK_NB), nil)
}

func TestAFenceTakesALockAndItsHolderCannotWriteOn(t *testing.T) {
	c := clustertest.Start(t)
	holder, successor := open(t, c.Mount(1, "lock"), os.O_RDONLY), open(t, c.Mount(2, "lock"), os.O_RDONLY)
	guarded := open(t, c.Mount(1, "guarded"), os.O_WRONLY)
	expect(t, "lock", flock(holder, unix.LOCK_EX), nil)
	epoch, locked := c.Status().Live("mount1"), make(chan error)
	go func() { locked <- flock(successor, unix.LOCK_EX) }()
	c.Must("fence", "mount1")
	expect(t, "the waiter", <-locked, nil)
	c.Rejoin(1)
	clustertest.Eventually(t, "the mount has a new epoch", func() bool { return c.Status().Live("mount1") > epoch })

	_, err := guarded.WriteString("late")
	expect(t, "writing an open file", err, syscall.EIO)
	expect(t, "opening a file", os.WriteFile(c.Mount(1, "guarded"), []byte("late"), 0o666), syscall.EIO)
	expect(t, "removing a file", os.Remove(c.Mount(1, "guarded")), syscall.EIO)
	if output, err := exec.Command("mkdir", c.Mount(1, "child")).CombinedOutput(); err == nil {
		t.Errorf("the holder's child made a directory: %s", output)
	}
	expect(t, "unlocking", flock(holder, unix.LOCK_UN), syscall.EIO)
	expect(t, "removing it once the holder knows", os.Remove(c.Mount(1, "guarded")), nil)
	expect(t, "locking again", flock(holder, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
}
