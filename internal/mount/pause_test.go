package mount_test

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// holdsAny reports whether the kernel has a page of the map, without touching one.
func holdsAny(t *testing.T, pages []byte) bool {
	held := make([]byte, (len(pages)+os.Getpagesize()-1)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), uintptr(unsafe.Pointer(&held[0]))); errno != 0 {
		t.Fatal(errno)
	}
	return slices.ContainsFunc(held, func(b byte) bool { return b&1 != 0 })
}

// The servers are paused too, so the mount's epoch stands.
func TestAMountThatIsPausedBeyondItsLeaseLosesItsPagesAndKeepsItsStores(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--partitions", "1")
	want := randomBytes(1 << 20)
	put(t, c.Mount(2), "table", make([]byte, len(want)))
	file := open(t, c.Mount(1), "table", os.O_RDWR)
	pages, err := unix.Mmap(int(file.Fd()), 0, len(want), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(pages)
	copy(pages, want)
	c.Pause("meta1")
	c.Pause("mount1")
	defer c.Resume("mount1")
	defer c.Resume("meta1")
	clustertest.Eventually(t, "the pages are gone", func() bool { return !holdsAny(t, pages) })
	c.Resume("meta1")
	c.Resume("mount1")
	if err := unix.Msync(pages, unix.MS_SYNC); err != syscall.EIO {
		t.Errorf("the first sync gave %v, though a direct read into the map may have been lost", err)
	}
	must(t, unix.Msync(pages, unix.MS_SYNC))
	if expectContent(t, c.Mount(2), "table", want); !bytes.Equal(pages, want) {
		t.Error("the map has lost its stores")
	}
}

// The kernel holds back every write-back until the truncation is answered, so the guard must kill this mount.
func TestAMountThatIsPausedInATruncationLosesItsPages(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--partitions", "1")
	put(t, c.Mount(2), "table", []byte("old"))
	file := open(t, c.Mount(1), "table", os.O_RDWR)
	pages, _ := mapShared(t, file)
	must(t, file.Truncate(3)) // after which the next needs no server for its checks
	copy(pages, "new")
	c.Pause("meta1")
	defer c.Resume("meta1")
	go file.Truncate(4)
	time.Sleep(200 * time.Millisecond)
	c.Pause("mount1")
	defer c.Resume("mount1")
	clustertest.Eventually(t, "the page is gone", func() bool { return !holdsAny(t, pages) })
}
