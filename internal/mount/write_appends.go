package mount

import (
	"cmp"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// The kernel sends an append with the end of the file as it knows that, which other nodes may have moved.
// So the mount must tell appends from other writes, and leave their place to the servers.

// rwfNoAppend is RWF_NOAPPEND, of Linux 6.9.
const rwfNoAppend = 0x20

// appends reports whether a write belongs at the end of the file. A request has only its descriptor's
// flags, and pwritev2(2) and io_submit(2) can overrule them either way. If the call cannot be seen, see takeUnlessAmbiguous.
func appends(r *request, call proc.Call, descriptorFlags uint32) (bool, error) {
	callFlags, hidden, ok := r.thread().WriteFlags(call, uint64(r.inode), unix.RWF_APPEND|rwfNoAppend)
	r.hidesFlags = hidden && r.thread() != 0
	if !ok {
		return false, syscall.EOPNOTSUPP
	}
	return callFlags&unix.RWF_APPEND != 0 || descriptorFlags&syscall.O_APPEND != 0 && callFlags&rwfNoAppend == 0, nil
}

var errAmbiguous = fmt.Errorf("the write may be an append, and another node has moved the file's end: %w", syscall.ESTALE)

// takeUnlessAmbiguous is take for a part whose call may have a RWF_APPEND that cannot be seen. If it starts at an end that the kernel may have known,
// and another node's bytes are there, then to append it and to leave it in place could each be wrong. It is refused, and the kernel given the true end for the next try.
func (f *openFile) takeUnlessAmbiguous(r *request, w vfs.Write, take func() error) error {
	least, most := f.record.KernelSize()
	if (w.Offset < least || w.Offset > most) && !r.mayHaveSeen(f, w.Offset) {
		return f.record.Write(r.ctx, w, take)
	}
	w.Ordered = true // the delegation keeps the size true until the part is published
	err := f.record.Write(r.ctx, w, func() error {
		if attr, _ := r.fs.client.OpenAttr(r.inode); attr.Size > w.Offset {
			return errAmbiguous
		}
		return take()
	})
	if err != errAmbiguous {
		return err
	}
	if least != most || w.Begun {
		if held, unknown := r.fs.peek(r.inode, r.fs.unchanged(r.inode), func(int) {}); unknown == nil && held != w.Offset && !r.mayHaveSeen(f, w.Offset) {
			return f.record.Write(r.ctx, w, take)
		}
	}
	r.fs.between(r.inode, 0) // it is its call's first part
	return cmp.Or(f.record.Extend(r.ctx), err)
}

// syncsThroughPages reports whether a file that is being opened is better written through the kernel's pages.
//
// Only a cached write that must be synced is followed by an FSYNC, which marks its end exactly. But it changes the pages before it asks.
// So it is only for a writer whose calls may not show in /proc. A wrong guess costs an error, and no data: see syncedCall.
func (fs *filesystem) syncsThroughPages(r *request, f *openFile, flags uint32) bool {
	return flags&syscall.O_ACCMODE != syscall.O_RDONLY && f.syncs && (!fs.seesOpener(r) || r.thread().HasRings() == proc.Yes)
}
