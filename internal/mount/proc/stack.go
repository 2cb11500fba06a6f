package proc

import (
	"bytes"
	"slices"
)

// A Stack names the kernel's functions that a thread sleeps in. It tells apart requests that one system call makes for different ends.
// Every method is false of one that could not be read.
type Stack []byte

func (s Stack) has(text string) bool { return bytes.Contains(s, []byte(text)) }

// Revalidates reports whether a look-up checks a name that the kernel has. If it fails, the kernel drops that.
func (s Stack) Revalidates() bool { return s.has(" fuse_dentry_revalidate") }

// LooksUpAfresh reports whether a look-up is seen to be of a name that the kernel does not have.
func (s Stack) LooksUpAfresh() bool { return s.has(" fuse_lookup+") }

// HoldsParent reports whether a look-up is seen to be made under its directory's lock, so that no rename can cross it.
func (s Stack) HoldsParent() bool {
	return s.Renames() || s.has("lookup_slow") || s.has("lookup_one_qstr") || s.has("__lookup_hash") || s.has("filename_create")
}

// Renames reports whether a look-up is of a rename's source or target, and not of a directory on the way to those.
func (s Stack) Renames() bool {
	return s.has("_renameat") && !s.has("_parentat") && !s.has(" link_path_walk")
}

// Truncates reports whether a change of size was asked for through the VFS. FUSE's own, after a failed write, does not pass through that.
func (s Stack) Truncates() bool { return s.has(" notify_change") }

// IsOutsideFUSE reports whether the thread has ended, or is seen to sleep where no call of FUSE is under way.
func (t Thread) IsOutsideFUSE() bool { return t.isOutside(" fuse_") }

// IsOutsideLookUp is the same for FUSE's look-ups of names.
func (t Thread) IsOutsideLookUp() bool {
	return t.isOutside(" fuse_lookup", " fuse_dentry_revalidate", " fuse_atomic_open")
}

func (t Thread) isOutside(functions ...string) bool {
	// The stack of a thread that runs can come out in part. This one is off its processor first, and gets no other turn until after.
	turns := t.read("schedstat")
	_, running, _ := t.BlockedIn()
	stack := Stack(t.read("stack"))
	if !stack.has("+0x") {
		return t.HasEnded()
	}
	return !running && !slices.ContainsFunc(functions, stack.has) && bytes.Equal(t.read("schedstat"), turns)
}

// ChecksPermission reports whether a request for attributes needs only the mode and the owners.
func (s Stack) ChecksPermission() bool { return s.has(" fuse_permission") }

// Steps reports whether a request for attributes is for the right to search a directory on a path.
func (s Stack) Steps() bool { return s.ChecksPermission() && s.has(" link_path_walk") }

// MayUseName is false only of a request for a directory's attributes that is seen to be neither for a step along a path, nor for a look-up by a stacked filesystem.
func (s Stack) MayUseName() bool { return s.MayStep() || s.has(" lookup_one") }

// MayStep is Steps, or true if the stack does not reach the start of its call, as that of a thread which a signal has woken may not.
func (s Stack) MayStep() bool { return s.Steps() || !s.has("syscall") && !s.has(" ret_from_fork") }

// WritesThroughOverlay reports whether a write is an overlay's, of the very bytes that its caller has given.
func (s Stack) WritesThroughOverlay() bool { return s.has(" ovl_write_iter") }

// IsOverlays reports whether a request is made for an overlay filesystem.
func (s Stack) IsOverlays() bool { return s.has(" ovl_") }

// ReadsFanotify reports whether the thread is reading a fanotify event, for which the kernel opens the file.
func (s Stack) ReadsFanotify() bool { return s.has(" fanotify_read") }
