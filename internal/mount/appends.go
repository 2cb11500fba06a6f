package mount

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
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

// syncsThroughPages reports whether a file that is being opened must be written through the kernel's pages.
//
// Only a cached O_SYNC write is followed by an FSYNC, which marks its end exactly. But a cached append
// is put in the pages at the wrong offset. So an appender is spared them if the ends of its calls can be seen in /proc.
func (fs *filesystem) syncsThroughPages(r *request, flags uint32) bool {
	if flags&syscall.O_ACCMODE == syscall.O_RDONLY || flags&syscall.O_DSYNC == 0 {
		return false
	}
	return flags&syscall.O_APPEND == 0 || !fs.seesOpener(r)
}

// loadBuffer touches all the memory of a long append before its first part is taken, since that may be a map of the file itself.
// Once the call has begun, the file's last page can be loaded only by publishing what has come so far (see Handle.Faults).
func (fs *filesystem) loadBuffer(r *request, f *openFile, call proc.Call, part *client.Part) {
	if !part.Append || !f.direct || len(part.Data) < maxPartBytes || !call.IsCounted() || f.Pages().Loaded == 0 {
		return
	}
	if last := f.loadedFor.Swap(part.Call); last != nil && last.Thread == part.Call.Thread && last.Serial == part.Call.Serial {
		return
	}
	_ = fs.device.AsOutsider(func() error { // a fault is a request of our own; without this the call still works, in parts
		write, buffer := r.thread().VectoredWrite(), make([]byte, maxPartBytes)
		for done := uint64(len(part.Data)); done < write.Length(); done += maxPartBytes {
			write.Read(buffer, done, 0)
		}
		return nil
	})
}
