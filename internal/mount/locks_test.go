package mount_test

import (
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/clustertest"
)

func TestALockThatGivesEBADFIsNotHeld(t *testing.T) {
	t.Parallel()
	c, lock := smallCluster(t), unix.Flock_t{Type: unix.F_WRLCK}
	holder := open(t, c.Mount(2), "f", os.O_CREATE|os.O_RDWR)
	must(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &lock))
	fd, err := unix.FcntlInt(open(t, c.Mount(1), "f", os.O_RDWR).Fd(), unix.F_DUPFD_CLOEXEC, 1000) // a number that no other test will take
	must(t, err)
	var calls sync.WaitGroup
	begin(t, &calls, unix.SYS_FCNTL, func() { err = unix.FcntlFlock(uintptr(fd), unix.F_SETLKW, &lock) })
	must(t, unix.Close(fd))
	must(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	calls.Wait()
	if err != unix.EBADF {
		t.Fatalf("the call gave %v", err)
	}
	must(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &lock))
}

func TestALockLowersTheSizeThatTheKernelHolds(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	put(t, c.Mount(2), "f", []byte("long"))
	fd := int(open(t, c.Mount(1), "f", os.O_RDONLY).Fd())
	must(t, os.Truncate(c.Mount(2, "f"), 1))
	must(t, unix.Flock(fd, unix.LOCK_SH))
	// On a slow machine the lock stops waiting for the kernel to take the size.
	clustertest.Eventually(t, "FIONREAD gives the new size", func() bool {
		left, err := unix.IoctlGetUint32(fd, unix.TIOCINQ)
		return err == nil && left == 1
	})
}
