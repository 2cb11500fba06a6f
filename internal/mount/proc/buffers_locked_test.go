package proc

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The mount waits for ErrLocked to pass, and fails its caller's read for any other error.
func TestLockedMemoryIsNotTakenForAMapOrABadAddress(t *testing.T) {
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(page)
	self, target := Thread(os.Getpid()), Target{uint64(uintptr(unsafe.Pointer(&page[0]))), []byte("tile")}
	uses := map[string]func() error{
		"ArePrivate": func() error { _, err := self.ArePrivate([]Target{target}); return err },
		"Fill":       func() error { return self.Fill(target) },
		"Fetch":      func() error { return self.Fetch(target) },
	}
	for name, use := range uses {
		self.gate().stuck.Add(1)
		locked := use()
		self.gate().stuck.Add(-1)
		if later := use(); !errors.Is(locked, ErrLocked) || later != nil {
			t.Errorf("%s gave %v while the memory was locked, and %v afterwards", name, locked, later)
		}
	}
}
