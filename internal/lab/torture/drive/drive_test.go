package drive_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/torture/drive"
)

func openOnDrive(t *testing.T) (*drive.Drive, *os.File) {
	d := drive.New(filepath.Join(t.TempDir(), "disk"))
	path, detach, err := d.Attach(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(detach)
	file, err := os.Create(filepath.Join(path, "file"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return d, file
}

func TestAFullDriveRefusesOnlyWritesThatNeedRoom(t *testing.T) {
	d, file := openOnDrive(t)
	page := bytes.Repeat([]byte{1}, 4096)
	write := func(offset int64, want error) {
		t.Helper()
		if _, err := file.WriteAt(page, offset); !errors.Is(err, want) {
			t.Fatalf("the write at %d gave %v, not %v", offset, err, want)
		}
	}
	write(0, nil)
	makeRoom := d.Fill(0)
	var stat syscall.Statfs_t
	if err := syscall.Statfs(file.Name(), &stat); err != nil || stat.Bavail != 0 {
		t.Fatalf("%d blocks are free: %v", stat.Bavail, err)
	}
	write(0, nil)
	write(4096, syscall.ENOSPC)
	makeRoom()
	write(4096, nil)
}

func TestAPowerCutUndoesOnlyWhatWasNotSynced(t *testing.T) {
	d, file := openOnDrive(t)
	file.WriteString("synced")
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
	file.WriteAt([]byte("written over, and longer"), 2)
	if err := d.CutPower()(rand.New(losingAll{})); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadFile(filepath.Join(d.Dir, "file")); string(left) != "synced" {
		t.Fatalf("the file holds %q", left)
	}
}

// losingAll is a source of random numbers by which no page is spared.
type losingAll struct{}

func (losingAll) Uint64() uint64 { return math.MaxUint64 }

func TestOnlyTheNextSyncFails(t *testing.T) {
	d, file := openOnDrive(t)
	undo := d.FailOneSync()
	if first, second := file.Sync(), file.Sync(); !errors.Is(first, syscall.EIO) || second != nil || !undo() {
		t.Fatalf("the syncs gave %v and %v", first, second)
	}
}

func TestATrappedWriteLandsOnlyOnceItIsReleased(t *testing.T) {
	d, file := openOnDrive(t)
	sprung, release := d.Trap(func(written []byte) bool { return string(written) == "b" })
	written := make(chan struct{})
	go func() {
		defer close(written)
		file.WriteString("a")
		file.WriteString("b")
	}()
	<-sprung
	before, _ := os.ReadFile(filepath.Join(d.Dir, "file"))
	release()
	<-written
	if after, _ := os.ReadFile(filepath.Join(d.Dir, "file")); string(before) != "a" || string(after) != "ab" {
		t.Fatalf("the file held %q, and then %q", before, after)
	}
}

// Pebble takes a table in by a hard link, and may open it while it removes the first name.
func TestAFileStaysWhileItsOtherNameIsRemoved(t *testing.T) {
	_, file := openOnDrive(t)
	file.Close()
	other := filepath.Join(filepath.Dir(file.Name()), "elsewhere", "other")
	if err := os.Mkdir(filepath.Dir(other), 0o700); err != nil {
		t.Fatal(err)
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for _, use := range []func() error{
		func() error { _, err := os.ReadFile(file.Name()); return err },
		func() error { _, err := os.Stat(file.Name()); return err },
	} {
		readers.Go(func() {
			for !done.Load() {
				if err := use(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 1000 {
		if err := errors.Join(os.Link(file.Name(), other), os.Remove(other)); err != nil {
			t.Fatal(err)
		}
	}
}

// A server that had the device would keep its own drive alive after the torture was killed, and wait for it for ever.
func TestAChildDoesNotInheritTheDevice(t *testing.T) {
	openOnDrive(t)
	listing, err := exec.Command("ls", "-l", "/proc/self/fd/").Output()
	if err != nil || bytes.Contains(listing, []byte("/dev/fuse")) {
		t.Fatalf("%v\n%s", err, listing)
	}
}
