package proc

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// SplicesFrom returns the offset at which a sendfile(2), splice(2) or copy_file_range(2) began, if it copies from the inode to anything else.
// Neither a descriptor's position nor an offset in the caller's memory moves until the call returns.
func (t Thread) SplicesFrom(call Call, inode uint64) (offset uint64, seen bool) {
	var source, at, target uint64
	switch a := call.Args; call.Number {
	case unix.SYS_SENDFILE:
		target, source, at = a[0], a[1], a[2]
	case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		source, at, target = a[0], a[1], a[2]
	default:
		return 0, false
	}
	from, to := t.fdinfo(uint32(source)), t.fdinfo(uint32(target))
	if ino := fmt.Sprint(inode); field(from, "ino") != ino || field(to, "ino") == ino && field(to, "mnt_id") == field(from, "mnt_id") {
		return 0, false
	}
	return t.startOfCopy(from, at)
}

// startOfCopy returns the offset that is at an address, or the descriptor's position if that is 0.
func (t Thread) startOfCopy(fdinfo []byte, at uint64) (offset uint64, seen bool) {
	if given := make([]byte, 8); at != 0 {
		seen = t.readMemory(at, given)
		return binary.NativeEndian.Uint64(given), seen
	}
	offset, err := strconv.ParseUint(field(fdinfo, "pos"), 10, 64)
	return offset, err == nil
}
