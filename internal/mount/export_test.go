package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The second mount's kernel has never heard of the files, as after a restart.
func TestAFileHandleIsGoodOnAnotherMountUntilItsFileIsRemoved(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	shell(t, `cd "$1"; mkdir -p show/shot/frames gone; printf pixels >show/shot/frames/1; touch gone/2`, c.Mount(1))
	const fuseHandleType = 0x81
	handles := map[string]unix.FileHandle{}
	for _, path := range []string{"show/shot/frames/1", "show/shot/frames", "gone/2", "gone"} {
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, c.Mount(1, path), 0)
		must(t, err)
		handles[filepath.Base(path)] = handle
	}
	for name, high := range map[string]byte{"in no partition": 0x03, "of no kind": 0xff} {
		handles[name] = unix.NewFileHandle(fuseHandleType, []byte{0, 0, 0, high, 9, 0, 0, 0, 0, 0, 0, 0})
	}
	shell(t, `cd "$1"; mv show/shot show/final; rm -r gone`, c.Mount(1))

	root := open(t, c.Mount(2), ".", os.O_RDONLY)
	byHandle := func(name string) (string, error) {
		fd, err := unix.OpenByHandleAt(int(root.Fd()), handles[name], unix.O_RDONLY|unix.O_CLOEXEC)
		if err == unix.EPERM {
			t.Skip("it needs CAP_DAC_READ_SEARCH")
		}
		t.Cleanup(func() { unix.Close(fd) })
		return fmt.Sprint("/proc/self/fd/", fd), err
	}
	file, err := byHandle("1")
	must(t, err)
	expectContent(t, file, "", []byte("pixels"))
	dir, err := byHandle("frames")
	must(t, err)
	expectContent(t, dir, "1", []byte("pixels"))
	if path, _ := os.Readlink(dir); path != c.Mount(2, "show/final/frames") {
		t.Errorf("the directory is at %s", path)
	}
	for _, name := range []string{"2", "gone", "in no partition", "of no kind"} {
		_, err := byHandle(name)
		expectErrno(t, name, err, unix.ESTALE)
	}
}

// Releases that mounted FUSE's own root gave out this handle, and an NFS client keeps it for as long as it has the export mounted.
func TestBothHandlesOfTheTopDirectoryAreGoodOnAnotherMount(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	shell(t, `cd "$1"; mkdir -p show/{shot,scratch} .paddock-top; printf pixels >show/shot/1; printf mine >.paddock-top/1`, c.Mount(1))
	present, _, err := unix.NameToHandleAt(unix.AT_FDCWD, c.Mount(1), 0)
	must(t, err)
	earlier := unix.NewFileHandle(present.Type(), []byte{0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0})

	must(t, unix.Mount("scratch", c.Mount(2, "show/scratch"), "tmpfs", 0, ""))
	defer unix.Unmount(c.Mount(2, "show/scratch"), unix.MNT_DETACH)
	root, shot := open(t, c.Mount(2), ".", os.O_RDONLY), open(t, c.Mount(2), "show/shot", unix.O_PATH)
	for name, handle := range map[string]unix.FileHandle{"present": present, "earlier": earlier} {
		fd, err := unix.OpenByHandleAt(int(root.Fd()), handle, unix.O_RDONLY|unix.O_CLOEXEC)
		must(t, err)
		defer unix.Close(fd)
		top := fmt.Sprint("/proc/self/fd/", fd)
		expectContent(t, top, "show/shot/1", []byte("pixels"))
		put(t, top, name, []byte(name))
		expectContent(t, c.Mount(1), name, []byte(name))
		expectContent(t, c.Mount(2), name, []byte(name))
		shell(t, `ls "$1/" | grep -qx show; ls "$1/.snapshots"; ls "$1/.paddock-top" || true`, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd))
	}
	if path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", shot.Fd())); path != c.Mount(2, "show/shot") {
		t.Errorf("a directory that was held meanwhile is at %s", path)
	}
	expectContent(t, c.Mount(2), ".paddock-top/1", []byte("mine"))
	if shown := shell(t, `findmnt -no FSROOT "$1"`, c.Mount(2)); shown != "/.paddock-top" {
		t.Errorf("the table of mounts shows %s", shown)
	}
}
