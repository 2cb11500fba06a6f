package proc

import (
	"bytes"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A Purpose is the change that the kernel will ask for as soon as a look-up has been answered.
type Purpose int

// The purposes.
const (
	ToAnyEnd Purpose = iota // another, or one that cannot be seen
	ToCreateExclusively
	ToCreateOrOpen // for writing
	ToUnlink
	ToBeReplaced
)

// lookUpHelpers are the kernel's functions that can lie between a system call and the look-up of its last name, in any version.
var lookUpHelpers = []string{"lookup_one_qstr", "__lookup_hash", "start_dirop", "start_removing", "start_renaming"}

// PurposeOf is for a look-up of the name that waits for our answer. It is ToAnyEnd for a name that the kernel has
// already, for a step along a path, and for the look-up of another filesystem, such as an overlay.
// For ToBeReplaced it also returns the last name of the rename's source.
func (c *Caller) PurposeOf(name string) (_ Purpose, source string) {
	const sysUnlink = 87
	call := c.Call()
	if runtime.GOARCH == "amd64" && call.Number == sysUnlink {
		call = Call{unix.SYS_UNLINKAT, [6]uint64{1: call.Args[0]}}
	}
	switch {
	case call.Number == unix.SYS_OPENAT && call.Args[2]&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL:
		if c.Stack().looksUpFor("fuse_atomic_open") {
			return ToCreateExclusively, ""
		}
	case call.Number == unix.SYS_OPENAT && call.Args[2]&(unix.O_CREAT|unix.O_DIRECTORY) == unix.O_CREAT && call.Args[2]&unix.O_ACCMODE != unix.O_RDONLY:
		if c.Stack().looksUpFor("fuse_atomic_open") {
			return ToCreateOrOpen, ""
		}
	case call.Number == unix.SYS_UNLINKAT && uint32(call.Args[2]) == 0:
		if c.Thread.endsIn(call.Args[1]) == name && c.Stack().looksUpFor("_unlink") {
			return ToUnlink, ""
		}
	case call.Number == unix.SYS_RENAMEAT2 && uint32(call.Args[4])&^unix.RENAME_NOREPLACE == 0:
		from, to, _ := c.Renamed()
		if source = from.Last; to.Last == name && source != "" && source != name && !from.slashed && !to.slashed && c.Stack().looksUpFor("_rename") {
			return ToBeReplaced, source
		}
	}
	return ToAnyEnd, ""
}

// RemovesName reports whether the caller is seen to be in rmdir(2), unlinkat(2) or a rename.
func (c *Caller) RemovesName() bool {
	const sysRmdir = 84
	call := c.Call()
	return call.Number == unix.SYS_UNLINKAT || call.IsRename() || runtime.GOARCH == "amd64" && call.Number == sysRmdir
}

// RenamesWithin is for a check of a name that the kernel has. If that is the source of a plain rename within its directory, it returns the target.
func (c *Caller) RenamesWithin(name string) (target string, ok bool) {
	call := c.Call()
	if call.Number != unix.SYS_RENAMEAT2 || uint32(call.Args[4])&^unix.RENAME_NOREPLACE != 0 {
		return "", false
	}
	from, to, seen := c.Renamed()
	if !seen || from.slashed || to.slashed || from.Last != name || to.Last == name || from.dir != to.dir || from.from != to.from {
		return "", false
	}
	stack := c.Stack()
	return to.Last, stack.Revalidates() && stack.Renames() && !stack.IsOverlays()
}

// endsIn returns what follows the last slash of a path, which is nothing if that cannot be read.
func (t Thread) endsIn(address uint64) string {
	path, _ := t.readPath(address)
	return path[strings.LastIndexByte(path, '/')+1:]
}

// looksUpFor reports whether fuse_lookup was called by one of the kernel's own functions with that in its name, through none but lookUpHelpers.
func (s Stack) looksUpFor(caller string) bool {
	_, callers, _ := bytes.Cut(s, []byte(" fuse_lookup+"))
	_, callers, _ = bytes.Cut(callers, []byte("\n"))
	for line := range bytes.Lines(callers) {
		has := func(text string) bool { return bytes.Contains(line, []byte(text)) }
		if !slices.ContainsFunc(lookUpHelpers, has) {
			return has(caller) && slices.ContainsFunc([]string{" fuse_atomic_open", " do_", " filename_", "_sys_"}, has)
		}
	}
	return false
}
