package mount_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// These calls are allowed or refused by the kernel, with no request of their own.
func TestTheKernelChecksWhatItDoesNotAskAbout(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"a closed directory cannot be watched":  aClosedDirectoryCannotBeWatched,
		"dot dot needs search":                  dotDotNeedsSearch,
		"a FIFO cannot be reopened":             aFIFOCannotBeReopenedByItsDescriptor,
		"setuid and devices count for nothing":  setuidAndDevicesCountForNothing,
		"a create opens a file in a closed dir": aCreateOpensAFileInADirectoryThatCannotBeWritten,
		"a link to a growing file ends":         aLinkToAGrowingFileEnds,
	})
}

// asStranger runs call on a thread of a user who owns nothing. The thread ends with it.
func asStranger(call func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		unix.RawSyscall(unix.SYS_SETGROUPS, 0, 0, 0)
		unix.Setfsgid(1002)
		unix.Setfsuid(1002)
		result <- call()
	}()
	return <-result
}

func aClosedDirectoryCannotBeWatched(t *testing.T, here, there string) {
	must(t, os.Mkdir(filepath.Join(there, "show"), 0o755))
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	must(t, err)
	defer unix.Close(events)
	watch := func() error {
		_, err := unix.InotifyAddWatch(events, filepath.Join(here, "show"), unix.IN_CREATE)
		return err
	}
	must(t, asStranger(watch))
	must(t, os.Chmod(filepath.Join(there, "show"), 0o700))
	expectErrno(t, "a watch", asStranger(watch), syscall.EACCES)
}

func dotDotNeedsSearch(t *testing.T, here, there string) {
	must(t, os.Mkdir(filepath.Join(there, "closed"), 0o700))
	put(t, there, "script", nil)
	expectErrno(t, "a walk", asStranger(func() error { return unix.Stat(here+"/closed/../script", new(unix.Stat_t)) }), syscall.EACCES)
}

func aFIFOCannotBeReopenedByItsDescriptor(t *testing.T, here, there string) {
	must(t, unix.Mkfifo(filepath.Join(there, "fifo"), 0o600))
	held := open(t, here, "fifo", unix.O_PATH)
	expectErrno(t, "a reopening", asStranger(func() error {
		f, err := os.OpenFile("/proc/thread-self/fd/"+strconv.Itoa(int(held.Fd())), os.O_RDWR, 0)
		f.Close()
		return err
	}), syscall.EACCES)
}

func setuidAndDevicesCountForNothing(t *testing.T, here, _ string) {
	var info unix.Statfs_t
	must(t, unix.Statfs(here, &info))
	if want := int64(unix.ST_NOSUID | unix.ST_NODEV); info.Flags&want != want {
		t.Errorf("the mount's flags are %#x", info.Flags)
	}
}

func aCreateOpensAFileInADirectoryThatCannotBeWritten(t *testing.T, here, there string) {
	put(t, there, "log", nil)
	must(t, os.Chmod(filepath.Join(there, "log"), 0o666))
	must(t, asStranger(func() error { return os.WriteFile(filepath.Join(here, "log"), []byte("line\n"), 0o666) }))
}

// The kernel checks a stranger's permission to link while it holds the new name's directory. Here that is
// the root, whose lock the mount needs to bring a file's new size to the kernel.
func aLinkToAGrowingFileEnds(t *testing.T, here, there string) {
	root := filepath.Dir(here)
	must(t, os.Chmod(root, 0o777))
	put(t, there, "growing", []byte("first\n"))
	must(t, os.Chmod(filepath.Join(there, "growing"), 0o666))
	longAgo := time.Now().Add(-time.Hour)
	must(t, os.Chtimes(filepath.Join(there, "growing"), longAgo, longAgo))
	reader := open(t, here, "growing", os.O_RDONLY)
	_, err := reader.Read(make([]byte, 100))
	must(t, err)
	writer := open(t, there, "growing", os.O_WRONLY|os.O_APPEND)
	write(t, writer, []byte("second\n"))
	must(t, writer.Close())
	must(t, asStranger(func() error { return os.Link(filepath.Join(here, "growing"), filepath.Join(root, "linked")) }))
}

func TestSupplementaryGroupsCount(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	place := c.Mount(2)
	shell(t, `cd "$1"; install -d -m 770 -g 77 team team/old team/sub; install -m 660 -g 77 /dev/null team/file
		install -m 660 -g 77 /dev/null shared; install -m 604 -g 77 /dev/null barred; install -d -o 1002 own
		member() { setpriv --reuid 1002 --regid 1002 --groups 77 "$@"; }
		stranger() { setpriv --reuid 1002 --regid 1002 --groups 78 "$@"; }
		no() { if "$@"; then echo "allowed: $*"; exit 1; fi; }
		member sh -euc 'cd team; ls; echo more >>file; cat file; touch file; mkdir dir; echo >new; ln new other; ln -s new link
			mv other sub; mv old sub; rm new; rmdir dir; cd ..; perl -e "truncate q(shared), 1 or die"; chgrp 77 own; chmod g+s own'
		test -g own; no member chgrp 78 own; no member cat barred
		stranger cat barred; no stranger cat shared; no stranger ls team; no stranger touch team/more`, place)
}

func TestASquashedRootIsInNoGroup(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	c.Must("credential", "issue", "desk", "--squash-root")
	squashed := []string{"sh", "-c", `exec "$@" --credential "$0"`, filepath.Join(c.Dir(), "credentials", "desk.pem")}
	place := t.TempDir()
	mountAt(t, c, place, "desk", squashed...)
	shell(t, `install -d -o 65534 -g 77 "$1/nobodys"`, c.Mount(1))
	shell(t, `cd "$1"; chmod g+s nobodys; test ! -g nobodys; touch nobodys/file; if chgrp 78 nobodys/file; then exit 1; fi`, place)
}

func TestAnOwnerCannotGiveAFileBackToItsOldGroup(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	place := c.Mount(2)
	shell(t, `install -o 1002 -g 77 /dev/null "$1/file"`, c.Mount(1))
	held := open(t, place, "file", unix.O_PATH)
	must(t, os.Chown(c.Mount(1, "file"), -1, 78))
	expectErrno(t, "a stranger's change", asStranger(func() error { return unix.Fchownat(int(held.Fd()), "", -1, 77, unix.AT_EMPTY_PATH) }), syscall.EPERM)
	shell(t, `cd "$1"; setpriv --reuid 1002 --regid 1002 --groups 77,78 sh -ec 'chgrp 77 file; chgrp 78 file; chgrp 77 file'`, place)
}
