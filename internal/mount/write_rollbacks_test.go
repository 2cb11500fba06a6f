package mount_test

import (
	"errors"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFailedAsynchronousWriteTruncatesNothingAndAProgramStillCan(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	unreadable, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(unreadable)
	here, name := c.Mount(1), "f"
	f := open(t, here, name, os.O_CREATE|os.O_WRONLY)
	put(t, c.Mount(2), name, []byte("another node's"))
	if result := submit(t, f, unreadable, 0); result != -int64(unix.EFAULT) {
		t.Fatalf("the write gave %d", result)
	}
	expectContent(t, c.Mount(2), name, []byte("another node's"))

	must(t, f.Truncate(0)) // which is also the size that the kernel holds
	expectContent(t, c.Mount(2), name, nil)

	// After a write through its pages, the kernel gives no notice of a truncation.
	synced := open(t, here, name, os.O_WRONLY|os.O_SYNC)
	for _, size := range []int64{4, 2} {
		_, err := synced.WriteAt([]byte("mine"), 0)
		must(t, err)
		must(t, synced.Truncate(size))
		expectContent(t, c.Mount(2), name, []byte("mine")[:size])
	}
}

func TestAnEarlierLookAtCapabilitiesLetsNoRollbackThrough(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	unreadable, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(unreadable)
	f := open(t, c.Mount(1), "log", os.O_CREATE|os.O_WRONLY)
	unix.Fgetxattr(int(f.Fd()), "security.capability", nil)
	put(t, c.Mount(2), "log", []byte("another node's"))
	if result := submit(t, f, unreadable, 0); result != -int64(unix.EFAULT) {
		t.Fatalf("the write gave %d", result)
	}
	expectContent(t, c.Mount(2), "log", []byte("another node's"))
}

func TestTruncationsThatWaitForEachOtherAreNotTakenForRollbacks(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	var callers sync.WaitGroup
	defer callers.Wait()
	here := c.Mount(1)
	for _, mount := range []string{here, here, here, c.Mount(2)} {
		f := open(t, mount, "file", os.O_CREATE|os.O_WRONLY)
		size := int64(0)
		if mount != here {
			size = 100
		}
		callers.Go(func() {
			for range 50 {
				if err := errors.Join(f.Truncate(size), f.Chmod(0o644)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
}

func TestAFailedWriteAfterAnAllocationLengthensNothing(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	unreadable, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(unreadable)
	f := open(t, c.Mount(1), "log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	_, err = f.WriteString("long line")
	must(t, errors.Join(err, f.Sync(), os.Truncate(c.Mount(2, "log"), 4), unix.Fallocate(int(f.Fd()), 0, 0, 1)))
	if result := submit(t, f, unreadable, 0); result != -int64(unix.EFAULT) {
		t.Fatalf("the write gave %d", result)
	}
	expectContent(t, c.Mount(2), "log", []byte("long"))
}
