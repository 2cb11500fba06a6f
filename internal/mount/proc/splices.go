package proc

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// SplicesFrom returns the offset at which a sendfile(2), splice(2) or copy_file_range(2) began, if it copies from the inode to anything else.
// It is 0 if it cannot be read. Neither a descriptor's position nor an offset in the caller's memory moves until the call returns.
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
	return t.startOfCopy(from, at), true
}

// MayBeCopying reports whether the thread sleeps in a call that IsCopy, or waits for a processor in one. It does not wait for a thread that runs.
func (t Thread) MayBeCopying() bool {
	call, running, _ := t.BlockedIn()
	if running && Stack(t.read("stack")).has(" splice_direct_to_actor") {
		return true
	} else if running {
		call, _, _ = t.BlockedIn() // it may just have fallen asleep
	}
	return call.IsCopy()
}

// CopyLength returns how many bytes a call that IsCopy will copy if nothing stops it, as its source is now.
func (t Thread) CopyLength(call Call) uint64 {
	const sendfile386, copyFileRange386 = 187, 377
	source, at, count := uint32(call.Args[1]), call.Args[2], call.Args[3]
	if call.Number == unix.SYS_COPY_FILE_RANGE || call.is386(copyFileRange386) {
		source, at, count = uint32(call.Args[0]), call.Args[1], call.Args[4]
	}
	if d, regular := t.Descriptor(source); regular {
		start := t.startOfCopy(t.fdinfo(source), at)
		if call.is386(sendfile386) && at != 0 {
			start = uint64(uint32(start))
		}
		count = min(count, d.size-min(start, d.size))
	}
	return min(count, maxCallBytes)
}

// startOfCopy returns the offset that is at an address, or the descriptor's position if that is 0.
func (t Thread) startOfCopy(fdinfo []byte, at uint64) uint64 {
	if given := make([]byte, 8); at != 0 {
		t.readMemory(at, given)
		return binary.NativeEndian.Uint64(given)
	}
	offset, _ := strconv.ParseUint(field(fdinfo, "pos"), 10, 64)
	return offset
}
