package mount

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel sends an append with the end of the file as it knows that, which other nodes may have moved.
// So the mount must tell appends from other writes, and leave their place to the servers.

// rwfNoAppend is RWF_NOAPPEND, of Linux 6.9.
const rwfNoAppend = 0x20

// appends reports whether a write belongs at the end of the file. A request has only its descriptor's
// flags, and pwritev2(2) and io_submit(2) can overrule them either way. If the call cannot be seen, they are all that there is to go by.
func appends(r *request, call proc.Call, descriptorFlags uint32) (bool, error) {
	callFlags, ok := r.thread().WriteFlags(call, uint64(r.inode), unix.RWF_APPEND|rwfNoAppend)
	if !ok {
		return false, syscall.EOPNOTSUPP
	}
	return callFlags&unix.RWF_APPEND != 0 || descriptorFlags&syscall.O_APPEND != 0 && callFlags&rwfNoAppend == 0, nil
}

// syncsThroughPages reports whether a file that is being opened is better written through the kernel's pages.
//
// Only a cached O_SYNC write is followed by an FSYNC, which marks its end exactly. But it changes the pages before it asks.
// So it is only for a writer whose calls may not show in /proc (see syncedCall).
func (fs *filesystem) syncsThroughPages(r *request, flags uint32) bool {
	if flags&syscall.O_ACCMODE == syscall.O_RDONLY || flags&syscall.O_DSYNC == 0 {
		return false
	}
	return !fs.seesOpener(r) || flags&syscall.O_APPEND == 0 && r.thread().HasRings()
}
