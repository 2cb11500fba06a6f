package mount_test

import (
	"errors"
	"io"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/mount"
)

func TestALockThatGivesEBADFIsNotHeld(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	loseDescriptorOfLock(t, c, unix.Close)
	loseDescriptorOfLock(t, c, func(fd int) error { // the same file is opened again under that number
		t.Cleanup(func() { unix.Close(fd) })
		return unix.Dup3(int(open(t, c.Mount(1), "f", os.O_RDWR).Fd()), fd, unix.O_CLOEXEC)
	})
}

func loseDescriptorOfLock(t *testing.T, c *clustertest.Cluster, lose func(fd int) error) {
	t.Helper()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	holder := open(t, c.Mount(2), "f", os.O_CREATE|os.O_RDWR)
	must(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &lock))
	fd, err := unix.FcntlInt(open(t, c.Mount(1), "f", os.O_RDWR).Fd(), unix.F_DUPFD_CLOEXEC, 1000) // a number that no other test will take
	must(t, err)
	var calls sync.WaitGroup
	begin(t, &calls, unix.SYS_FCNTL, func() { err = unix.FcntlFlock(uintptr(fd), unix.F_SETLKW, &lock) })
	must(t, lose(fd))
	must(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	calls.Wait()
	if err != unix.EBADF {
		t.Fatalf("the call gave %v", err)
	}
	must(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &lock))
}

func TestALockOutlastsAnEarlierCloseOfADuplicate(t *testing.T) {
	t.Parallel()
	c, lock := smallCluster(t), unix.Flock_t{Type: unix.F_WRLCK}
	holder := open(t, c.Mount(1), "f", os.O_CREATE|os.O_RDWR)
	duplicate, err := unix.FcntlInt(holder.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	must(t, errors.Join(err, unix.Close(duplicate), unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &lock)))
	if err := unix.FcntlFlock(open(t, c.Mount(2), "f", os.O_RDWR).Fd(), unix.F_SETLK, &lock); err != unix.EAGAIN {
		t.Errorf("a rival's lock gave %v", err)
	}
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

func TestALostLockBarsANewDescriptorOfItsHolder(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	place := c.Mount(2)
	put(t, c.Mount(1), "db", []byte("AAAA"))
	holder := open(t, place, "db", os.O_RDONLY)
	must(t, unix.Flock(int(holder.Fd()), unix.LOCK_SH))
	c.Must("fence", "mount2")
	must(t, mount.Rejoin(place))
	put(t, c.Mount(1), "db", []byte("BB"))
	if got, err := os.ReadFile(c.Mount(2, "db")); !errors.Is(err, unix.EIO) {
		t.Errorf("it read %q: %v", got, err)
	}
	unix.Flock(int(holder.Fd()), unix.LOCK_UN) // gives EIO
	expectContent(t, place, "db", []byte("BB"))
}

func TestALostLockBarsTheShellThatInheritedIt(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	said := saysAfterARejoin(t, c, `exec 9>lock; flock 9; echo locked; read -r; mkdir old || echo barred; exec 9>&-
		until mkdir new; do sleep 0.1; done`)
	if said != "barred\n" {
		t.Error("the shell made a directory after it had lost its lock")
	}
}

func TestTheCloseOfAReadersDuplicateFreesItsLock(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	rival, reader := open(t, c.Mount(2), "f", os.O_CREATE|os.O_WRONLY), open(t, c.Mount(1), "f", os.O_RDONLY)
	must(t, unix.FcntlFlock(reader.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	duplicate, err := unix.FcntlInt(reader.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	must(t, errors.Join(err, unix.Close(duplicate)))
	must(t, unix.FcntlFlock(rival.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
}

// saysAfterARejoin runs a script that prints a line once it has its lock, and then reads one. It returns what the script prints later.
func saysAfterARejoin(t *testing.T, c *clustertest.Cluster, text string) string {
	t.Helper()
	script := command(t, `cd "$1"; `+text, c.Mount(1))
	goOn, err := script.StdinPipe()
	must(t, err)
	said, err := script.StdoutPipe()
	must(t, errors.Join(err, script.Start()))
	_, err = io.ReadFull(said, make([]byte, len("locked\n")))
	must(t, err)
	c.Must("fence", "mount1")
	must(t, mount.Rejoin(c.Mount(1)))
	put(t, c.Mount(1), "bystander", nil)
	_, err = io.WriteString(goOn, "\n")
	must(t, err)
	rest, err := io.ReadAll(said)
	must(t, errors.Join(err, script.Wait()))
	return string(rest)
}

func TestALostLockBarsAJobThatOutlivesItsShell(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	said := saysAfterARejoin(t, c, `(exec 9>lock; flock 9; echo locked; read -r; shell=$BASHPID
		{ while kill -0 $shell; do sleep 0.1; done; mkdir old || echo barred; } &); :`)
	if said != "barred\n" {
		t.Error("the job made a directory after it had lost its lock")
	}
}

func TestALostLockBarsTheChildrenOfAShellThatRedirectsItsNumber(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	said := saysAfterARejoin(t, c, `exec 9>lock; flock 9; echo locked; read -r
		{ mkdir apart && first=spared; } 9>&-
		{ mkdir nested || second=barred; } 9>/dev/null
		mkdir after || third=barred
		echo $first $second $third`)
	if said != "spared barred barred\n" {
		t.Errorf("with the number closed, redirected and restored, the shell's children were %q", said)
	}
}

func TestAChildFromWhichALostLockIsWithheldChangesNothingThatExists(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	said := saysAfterARejoin(t, c, `echo theirs >db; exec 9>lock; flock 9; echo locked; read -r
		{ sh -c 'echo mine >new'; sed -i s/theirs/mine/ db || cp new db || mv new db || rm -f db || :; } 9>&-
		echo $(cat new db)`)
	if said != "mine theirs\n" {
		t.Errorf("a new file and an old one have %q", said)
	}
}

func TestALostLockSparesWhoeverOpenedItsFileApart(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	said := saysAfterARejoin(t, c, `exec 8>lock
		holder=$(exec 9>lock; flock 9; sleep 1000 >/dev/null 2>&1 & echo $!)
		echo locked; read -r; mkdir new && echo spared; kill $holder`)
	if said != "spared\n" {
		t.Error("a process that never had the lock was refused")
	}
}
