package mount_test

import (
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAFailedAsynchronousWriteTruncatesNothingAndAProgramStillCan(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	unreadable, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(unreadable)
	for name, here := range map[string]string{"traced": c.Mount(1), "untraced": mountThrough(t, c, withoutTracing)} {
		f := open(t, here, name, os.O_CREATE|os.O_WRONLY)
		put(t, c.Mount(2), name, []byte("another node's"))
		if result := submit(t, f, unreadable, 0); result != -int64(unix.EFAULT) {
			t.Fatalf("%s: the write gave %d", name, result)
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
}

func TestAnEarlierLookAtCapabilitiesLetsNoRollbackThrough(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	unreadable, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(unreadable)
	f := open(t, mountThrough(t, c, withoutTracing), "log", os.O_CREATE|os.O_WRONLY)
	unix.Fgetxattr(int(f.Fd()), "security.capability", nil)
	put(t, c.Mount(2), "log", []byte("another node's"))
	time.Sleep(2 * time.Second) // longer than the mount expects a truncation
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
	untraced := mountThrough(t, c, withoutTracing)
	for _, mount := range []string{untraced, untraced, untraced, c.Mount(2)} {
		f := open(t, mount, "file", os.O_CREATE|os.O_WRONLY)
		size := int64(0)
		if mount != untraced {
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

func TestLaterCallsDoNotRenewALookAtCapabilities(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	unreadable, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(unreadable)
	here := mountThrough(t, c, withoutTracing)
	for name, call := range map[string]func(*os.File) error{
		"write": func(f *os.File) error {
			synced, err := os.OpenFile(f.Name(), os.O_WRONLY|os.O_SYNC, 0)
			must(t, err)
			_, err = synced.WriteString("a")
			return errors.Join(err, synced.Close())
		},
		"chown": func(f *os.File) error { return f.Chown(os.Getuid(), os.Getgid()) },
		"chmod": func(f *os.File) error { return f.Chmod(0o644) },
	} {
		f := open(t, here, name, os.O_CREATE|os.O_WRONLY)
		unix.Fgetxattr(int(f.Fd()), "security.capability", nil)
		for calls, end := 0, time.Now(); calls < 10 || time.Now().Before(end); calls++ {
			if must(t, call(f)); calls < 10 {
				end = time.Now().Add(2 * time.Second) // longer than the mount expects a truncation
			}
		}
		put(t, c.Mount(2), name, []byte("another node's"))
		if result := submit(t, f, unreadable, 0); result != -int64(unix.EFAULT) {
			t.Fatalf("%s: the write gave %d", name, result)
		}
		expectContent(t, c.Mount(2), name, []byte("another node's"))
	}
}

func TestAnUntracedCallerIsToldOfNoCapabilities(t *testing.T) {
	t.Parallel()
	f := open(t, mountThrough(t, smallCluster(t), withoutTracing), "f", os.O_CREATE|os.O_WRONLY)
	if length, err := unix.Fgetxattr(int(f.Fd()), "security.capability", nil); err == nil {
		t.Errorf("the attribute has %d bytes", length)
	}
}

func TestAFailedWriteAfterAnUntracedAllocationLengthensNothing(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	unreadable, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(unreadable)
	f := open(t, mountThrough(t, c, withoutTracing), "log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	_, err = f.WriteString("long line")
	must(t, errors.Join(err, f.Sync(), os.Truncate(c.Mount(2, "log"), 4), unix.Fallocate(int(f.Fd()), 0, 0, 1)))
	if result := submit(t, f, unreadable, 0); result != -int64(unix.EFAULT) {
		t.Fatalf("the write gave %d", result)
	}
	expectContent(t, c.Mount(2), "log", []byte("long"))
}
