package mount_test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestChangesAreJudgedByWhatIsThereAndNotByWhatTheKernelBelieves(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"create opens what is there":           createOpensWhatIsThere,
		"a file has become a directory":        aFileHasBecomeADirectory,
		"both names have changed":              oneOfTwoNamesIsGoneAndTheOtherIsADirectory,
		"two names are no longer one file":     twoNamesAreNoLongerOneFile,
		"a link leads through the last name":   aLinkLeadsThroughTheLastName,
		"a rename leads through its target":    aRenameLeadsThroughItsTarget,
		"a file keeps its size through rename": aFileKeepsItsSizeThroughARename,
		"create finds the end of a grown file": createFindsTheEndOfAFileThatGrewUnderAReader,
		"a directory is renamed onto itself":   aDirectoryIsRenamedOntoItselfThroughItsParentsOldAndNewPlaces,
		"a refused open truncates nothing":     aRefusedOpenTruncatesNothing,
		"a refused unlink leaves no doubt":     anUnlinkThatTheKernelRefusesFailsNoLaterCall,
	})
}

func expectErrno(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s gave %v, want %v", what, got, want)
	}
}

func createOpensWhatIsThere(t *testing.T, here, there string) {
	shell(t, `cd "$1"; echo old > file; echo old > target; ln -s target link; ln -s made dangling; mkdir dir; touch taken`, there)
	shell(t, `cd "$1"; echo new >> file; echo new > link; echo new > dangling`, here)
	expectContent(t, there, "file", []byte("old\nnew\n"))
	expectContent(t, there, "target", []byte("new\n"))
	expectContent(t, there, "made", []byte("new\n"))
	expectErrno(t, "creating a directory's name", os.WriteFile(filepath.Join(here, "dir"), nil, 0o644), syscall.EISDIR)
	_, err := os.OpenFile(filepath.Join(here, "taken"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	expectErrno(t, "an exclusive create", err, syscall.EEXIST)
}

func aFileHasBecomeADirectory(t *testing.T, here, there string) {
	shell(t, `cd "$1"; touch a b c d e f gone; mkdir empty`, here)
	shell(t, `cd "$1"; rm a b c e f gone; mkdir a b c e f`, there)
	at := func(name string) string { return filepath.Join(here, name) }
	expectErrno(t, "unlink", syscall.Unlink(at("a")), syscall.EISDIR)
	expectErrno(t, "rename onto it", syscall.Rename(at("d"), at("b")), syscall.EISDIR)
	expectErrno(t, "rename onto a directory", syscall.Rename(at("c"), at("empty")), nil)
	expectErrno(t, "rename onto another such", syscall.Rename(at("e"), at("f")), nil)
	expectErrno(t, "rename of nothing onto a directory", syscall.Rename(at("gone"), at("empty")), syscall.ENOENT)
}

func oneOfTwoNamesIsGoneAndTheOtherIsADirectory(t *testing.T, here, there string) {
	shell(t, `cd "$1"; touch a; ln a b`, here)
	shell(t, `cd "$1"; rm a b; mkdir b`, there)
	expectErrno(t, "rename", syscall.Rename(filepath.Join(here, "a"), filepath.Join(here, "b")), syscall.ENOENT)
}

func twoNamesAreNoLongerOneFile(t *testing.T, here, there string) {
	shell(t, `cd "$1"; echo old > a; ln a b`, here)
	shell(t, `cd "$1"; rm a; echo new > a`, there)
	must(t, syscall.Rename(filepath.Join(here, "a"), filepath.Join(here, "b")))
	expectContent(t, there, "b", []byte("new\n"))
}

func aLinkLeadsThroughTheLastName(t *testing.T, here, there string) {
	shell(t, `cd "$1"; mkdir -p out/out; ln -s out/out link`, there)
	put(t, filepath.Join(here, "link"), "out", []byte("deep"))
	expectContent(t, there, "out/out/out", []byte("deep"))
}

func aRenameLeadsThroughItsTarget(t *testing.T, here, there string) {
	shell(t, `cd "$1"; mkdir dir; touch dir/file`, there)
	expectErrno(t, "rename", syscall.Rename(filepath.Join(here, "dir/file"), filepath.Join(here, "dir")), syscall.ENOTEMPTY)
}

func aFileKeepsItsSizeThroughARename(t *testing.T, here, _ string) {
	put(t, here, "draft", []byte("content"))
	f := open(t, here, "draft", os.O_RDONLY)
	must(t, syscall.Rename(filepath.Join(here, "draft"), filepath.Join(here, "final")))
	mapped, err := syscall.Mmap(int(f.Fd()), 0, len("content"), syscall.PROT_READ, syscall.MAP_PRIVATE)
	must(t, err)
	defer syscall.Munmap(mapped)
	// A system call gets an error where the program itself would get SIGBUS.
	must(t, os.WriteFile(filepath.Join(t.TempDir(), "copy"), mapped, 0o644))
}

func createFindsTheEndOfAFileThatGrewUnderAReader(t *testing.T, here, there string) {
	shell(t, `cd "$1"; echo old > log; touch -d yesterday log`, there)
	_, err := io.ReadAll(open(t, here, "log", os.O_RDONLY))
	must(t, err)
	shell(t, `cd "$1"; echo new >> log; mv log moved`, there)
	if end, err := open(t, here, "moved", os.O_CREATE|os.O_RDWR).Seek(0, io.SeekEnd); end != int64(len("old\nnew\n")) {
		t.Errorf("the file ends at %d (%v)", end, err)
	}
}

// withOwnMounts is shell for a script that mounts things, which nobody else then sees.
func withOwnMounts(t *testing.T, script string, args ...string) {
	t.Helper()
	shell(t, `unshare --map-root-user --mount bash -euc "$1" bash "${@:2}"`, append([]string{script}, args...)...)
}

func anUnlinkThatTheKernelRefusesFailsNoLaterCall(t *testing.T, here, _ string) {
	withOwnMounts(t, `cd "$1"; mkdir dir; touch busy; mount --bind /dev/null busy
		perl -e 'unlink "busy" and die; stat "dir" or die "stat: $!"'`, here)
}

// It has a cluster to itself, since an overlay changes how the whole mount answers.
func TestAnOverlayInTheMountsOwnPlaceIsToldWhatIsThere(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1")
	shell(t, `cd "$1"; mkdir dir; echo old > dir/file`, c.Mount(2))
	withOwnMounts(t, `mount -t tmpfs none "$2"; mkdir "$2"/{upper,work}
		mount -t overlay -o "lowerdir=$1,upperdir=$2/upper,workdir=$2/work" none "$1"
		echo new >> "$1/file"; diff "$1/file" <(printf 'old\nnew\n')`, c.Mount(1, "dir"), t.TempDir())
}

// The program runs under another of its names, so the kernel has yet to see the one that is opened.
func aRefusedOpenTruncatesNothing(t *testing.T, here, there string) {
	shell(t, `cp "$(command -v sleep)" "$1/sleep" && ln "$1/sleep" "$1/renderer"`, there)
	size := stat(t, there, "renderer").Size()
	running := exec.CommandContext(t.Context(), filepath.Join(here, "sleep"), "600")
	must(t, running.Start())
	defer running.Wait()
	defer running.Process.Kill()
	f, err := os.Create(filepath.Join(here, "renderer"))
	f.Close()
	expectErrno(t, "opening a running program", err, syscall.ETXTBSY)
	if left := stat(t, there, "renderer").Size(); left != size {
		t.Errorf("%d of its %d bytes are left", left, size)
	}
}

func aDirectoryIsRenamedOntoItselfThroughItsParentsOldAndNewPlaces(t *testing.T, here, there string) {
	shell(t, `cd "$1"; mkdir -p old/shot; touch old/shot/frame`, here)
	parent := open(t, here, "old", os.O_RDONLY)
	shell(t, `cd "$1"; mv old new`, there)
	shot := open(t, here, "new/shot", os.O_RDONLY)
	must(t, syscall.Renameat(int(parent.Fd()), "shot", int(parent.Fd()), shot.Name()))
	if names, err := shot.Readdirnames(0); len(names) != 1 {
		t.Errorf("it lists %q, %v", names, err)
	}
}
