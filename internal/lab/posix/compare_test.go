package posix

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the comparison with the local filesystem")
	seeds     = flag.Uint64("seeds", 6, "how many seeds to compare")
	calls     = flag.Int("calls", 500, "how many calls to make for each seed")
)

// A user is who makes a call.
type user struct {
	uid, gid int
	groups   []uint32
}

// users has root, two users who share the supplementary group 2, and a stranger.
var users = []user{{}, {1, 1, []uint32{2}}, {2, 2, nil}, {3, 3, []uint32{1, 4}}}

// become changes this thread alone.
func (u user) become() {
	unix.RawSyscall(unix.SYS_SETGROUPS, uintptr(len(u.groups)), uintptr(unsafe.Pointer(unsafe.SliceData(u.groups))), 0)
	unix.Setfsgid(u.gid)
	unix.Setfsuid(u.uid)
}

// A side is one of the two directories that are compared.
type side struct {
	root string
	// held are descriptors that stay open from call to call.
	held [4]int
}

func newSide(t *testing.T, root string) *side {
	for _, dir := range append([]string{""}, tops...) {
		expect(t, "mkdir", errors.Join(os.Mkdir(filepath.Join(root, dir), 0), os.Chmod(filepath.Join(root, dir), 0o777)), nil)
	}
	s := &side{root: root}
	for i := range s.held {
		var err error
		s.held[i], err = unix.Open(filepath.Join(root, tops[0], "a"), unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o666)
		expect(t, "open", err, nil)
	}
	t.Cleanup(func() {
		for _, fd := range s.held {
			unix.Close(fd)
		}
		// An ordinary user cannot remove what the calls have closed to it.
		filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				os.Chmod(path, 0o700)
			}
			return nil
		})
	})
	return s
}

// Odd seeds use one mount, and also use files that they keep open between calls. Even seeds send
// each call through either of two, which must then be as good as one.
func TestRandomCallsGetTheLocalFilesystemsAnswers(t *testing.T) { compareSeeds(t, false) }

func TestRandomCallsAmongACLsGetTheLocalFilesystemsAnswers(t *testing.T) {
	if !keepsACLs(clustertest.TempDir(t)) {
		t.Skip("the local filesystem has no ACLs")
	}
	compareSeeds(t, true)
}

func compareSeeds(t *testing.T, usesACLs bool) {
	t.Parallel()
	c := clustertest.Start(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		name := fmt.Sprint("seed", seed)
		roots := []string{c.Mount(1, name), c.Mount(2, name)}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			local, ours := newSide(t, filepath.Join(clustertest.TempDir(t), name)), newSide(t, roots[0])
			d := &dice{Rand: rand.New(rand.NewPCG(seed, 0)), model: local.root, usesHeld: seed%2 == 1, usesACLs: usesACLs}
			compare(t, local, ours, roots[:2-seed%2], d)
		})
	}
}

func compare(t *testing.T, local, ours *side, roots []string, d *dice) {
	runtime.LockOSThread() // for good: the thread has been other users
	expect(t, "a umask of its own", unix.Unshare(unix.CLONE_FS), nil)
	var story []string
	succeeded := 0
	for range *calls {
		who, call := users[max(d.IntN(len(users)+2)-2, 0)], d.call()
		ours.root = roots[d.IntN(len(roots))]
		if d.usesACLs {
			unix.Umask(pick(d, 0, 0o002, 0o022, 0o077))
		}
		who.become()
		want, got := call.run(local), call.run(ours)
		users[0].become()
		if got != want && refusesPermission(want) && !strings.HasSuffix(got, "<nil>") {
			// POSIX lets a call with two faults report either. The other is the one that stops root.
			want = call.run(local)
		}
		story = append(story, fmt.Sprintf("user %d: %s = %s", who.uid, call.text, want))
		if got != want {
			t.Fatalf("%s\nbut Paddock said %s", strings.Join(story[max(len(story)-25, 0):], "\n"), got)
		}
		if strings.HasSuffix(want, "<nil>") {
			succeeded++
		}
	}
	if want, got := survey(local.root), survey(ours.root); !slices.Equal(got, want) {
		t.Errorf("Paddock ends with\n%s\nand the local filesystem with\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	t.Logf("%d of %d calls succeeded", succeeded, *calls)
	if succeeded < *calls/4 {
		t.Error("too few calls succeeded to show anything")
	}
}

func refusesPermission(answer string) bool {
	return strings.HasSuffix(answer, unix.EACCES.Error()) || strings.HasSuffix(answer, unix.EPERM.Error())
}

func survey(root string) (lines []string) {
	filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
		line := fmt.Sprint(path[len(root):], " ", lstat(path), " ", listXattrs(path), " ", getACLs(path), " ", err != nil)
		if err == nil && entry.Type().IsRegular() {
			line += " " + withFile(path, unix.O_RDONLY, func(fd int) string { return read(fd, 0, 1<<22) })
		}
		lines = append(lines, line)
		return nil
	})
	return lines
}
