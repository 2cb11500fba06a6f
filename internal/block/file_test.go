package block

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func openTestVolume(t testing.TB, disk Disk) *volume {
	t.Helper()
	v, err := openVolume(disk, "test", "block1", 0, newMetrics(nil))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(v.close)
	return v
}

func openTestFile(t testing.TB, dir string) *File {
	t.Helper()
	file, err := OpenFile(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

func TestAFileShrinksAndSurvivesBeingCopied(t *testing.T) {
	dir, copied := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "data")
	v := openTestVolume(t, openTestFile(t, dir))
	pieces := packed(30, 700_001)
	for _, r := range pieces {
		if err := v.append(1, r, contents(1, r)); err != nil {
			t.Fatal(err)
		}
	}
	v.bury(1, pieces[:29])
	if err := v.sync(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var stat syscall.Stat_t
		if err := syscall.Stat(filepath.Join(dir, FileName), &stat); err == nil && stat.Blocks*512 < 2*chunkBytes {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the file still takes %d bytes (%v)", stat.Blocks*512, err)
		}
	}
	v.close()
	if output, err := exec.Command("cp", "-a", dir, copied).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	got := make([]byte, pieces[29].Length())
	if err := openTestVolume(t, openTestFile(t, copied)).read(1, pieces[29].From, got); err != nil || !bytes.Equal(got, contents(1, pieces[29])) {
		t.Fatalf("the copy reads wrongly (%v)", err)
	}
}

func TestTwoServersCannotShareAFile(t *testing.T) {
	dir := t.TempDir()
	openTestFile(t, dir)
	if _, err := OpenFile(dir); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("got %v", err)
	}
}

// A device is a disk of a fixed size, which cannot be trimmed.
type device struct{ *memdisk.Disk }

func (device) Size() int64             { return minDiskBytes }
func (device) Sparse() bool            { return false }
func (device) Trim(int64, int64) error { return syscall.EOPNOTSUPP }

func TestADeviceIsFullWhenItsChunksAre(t *testing.T) {
	v := openTestVolume(t, device{memdisk.New(minDiskBytes)})
	crumb := func(c cell) error { return v.append(1, rangeAt(c.bytes().From, 1), []byte{1}) }
	filled := cell(0)
	for crumb(filled) == nil {
		filled++
	}
	if got := v.listed(1); got.LiveBytes != uint64(filled) || got.AllocatedBytes != uint64(filled)*chunkBytes || filled == 0 {
		t.Fatalf("%d cells took %+v", filled, got)
	}
	v.bury(1, []Range{{0, 1}})
	if err := v.sync(); err != nil {
		t.Fatal(err)
	}
	if err := crumb(filled); err != nil {
		t.Fatalf("a freed chunk was not used again: %v", err)
	}
}

func TestOnlyALargeReadThatIsRepeatedStaysInThePageCache(t *testing.T) {
	file, data := openTestFile(t, t.TempDir()), make([]byte, chunkBytes)
	if _, err := file.WriteAt(data, chunkBytes); err != nil {
		t.Fatal(err)
	}
	mapped, err := unix.Mmap(int(file.file.Fd()), chunkBytes, chunkBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(mapped)
	cachedPages := func() int {
		resident := make([]byte, chunkBytes/pageBytes)
		unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), chunkBytes, uintptr(unsafe.Pointer(&resident[0])))
		return bytes.Count(resident, []byte{1})
	}
	unread := cachedPages() // all of them on tmpfs, which has nowhere else to keep them
	for i, want := range []int{unread, chunkBytes / pageBytes} {
		if _, err := file.ReadAt(data, chunkBytes); err != nil || cachedPages() > want || i > 0 && cachedPages() < want {
			t.Errorf("after read %d, %d pages are cached, not %d (%v)", i+1, cachedPages(), want, err)
		}
	}
}
