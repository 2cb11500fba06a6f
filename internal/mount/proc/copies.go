package proc

import (
	"math"

	"golang.org/x/sys/unix"
)

// CopyTarget returns where the thread's copy is to go. Its length is 0 for any other call, and unless the target is a regular file.
func (t Thread) CopyTarget(call Call) (_ File, offset, length uint64) {
	const copyFileRange386 = 377
	if !call.IsCopy() {
		return File{}, 0, 0
	}
	target, at := uint32(call.Args[0]), uint64(0)
	if call.Number == unix.SYS_COPY_FILE_RANGE || call.is386(copyFileRange386) {
		target, at = uint32(call.Args[2]), call.Args[3]
	}
	d, regular := t.Descriptor(target)
	if !regular {
		return File{}, 0, 0
	}
	return d.File, min(t.startOfCopy(t.fdinfo(target), at), math.MaxInt64), t.CopyLength(call)
}
