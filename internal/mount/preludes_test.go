package mount_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestChangesAreJudgedByWhatIsThereAndNotByWhatTheKernelBelieves(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"create opens what is there":           createOpensWhatIsThere,
		"a file has become a directory":        aFileHasBecomeADirectory,
		"two names are no longer one file":     twoNamesAreNoLongerOneFile,
		"a link leads through the last name":   aLinkLeadsThroughTheLastName,
		"a rename leads through its target":    aRenameLeadsThroughItsTarget,
		"a file keeps its size through rename": aFileKeepsItsSizeThroughARename,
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
