package proc

import (
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// IsInStat reports whether the caller of a request for a file's attributes is seen to want them for itself.
func (c *Caller) IsInStat() bool {
	amd64 := []int{4, 6} // stat and lstat
	call := c.Call()
	return slices.Contains([]int{unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX}, call.Number) || runtime.GOARCH == "amd64" && slices.Contains(amd64, call.Number)
}

// HoldsFileLock reports whether it is seen to have asked under that file's lock. A link(2) may also ask before it has that.
func (c *Caller) HoldsFileLock() bool {
	call := c.Call()
	return call.ChecksUnderLock() && call.Number != unix.SYS_LINKAT
}
