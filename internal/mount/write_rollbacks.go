package mount

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
)

// When an asynchronous or O_DIRECT write past the end of a file fails, the kernel rolls it back: it truncates the file to the
// size that it holds, with the very request of an ftruncate(2). That size may be long out of date, and the rest other nodes' bytes.

var errRollback = fmt.Errorf("the truncation may be the kernel's own, after a failed write: %w", syscall.ESTALE)

// mayBeRollback is for a truncation through an open file. Ask before the kernel is given another size.
// It is false only of one that is seen to be a program's, or that names a size which the kernel cannot have held.
func (fs *filesystem) mayBeRollback(r *request, f *openFile, size uint64) bool {
	call, _ := fs.callIn(r)
	if call.Number == unix.SYS_FTRUNCATE || call.Number == unix.SYS_OPENAT || call.Number == unix.SYS_OPENAT2 {
		return false
	}
	if stack := r.asker().Stack(); stack != nil {
		return !stack.Truncates()
	}
	held, err := fs.peek(r.inode, fs.unchanged(r.inode), func(int) {})
	return err != nil || held == size || r.mayHaveSeen(f, size)
}

// refuseRollback changes nothing, and fails unless the file has that size.
func (fs *filesystem) refuseRollback(r *request, size uint64) (api.Attr, error) {
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	if err == nil && attr.Size != size {
		err = errRollback
	}
	return attr, err
}
