package mount

import (
	"fmt"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// When an asynchronous or O_DIRECT write past the end of a file fails, the kernel rolls it back: it truncates the file to the
// size that it holds, with the very request of an ftruncate(2). That size may be long out of date, and the rest other nodes' bytes.

// capabilityAttribute is what the kernel asks for before a program's truncation, unless it remembers the answer. It does not before a rollback.
const capabilityAttribute = "security.capability"

const (
	// announcementLasts is how long after that a truncation is expected. Programs ask for the attribute too.
	announcementLasts = time.Second
	// maxTruncators is more threads than wait for files' locks at once.
	maxTruncators = 1 << 12
)

var errRollback = fmt.Errorf("the truncation may be the kernel's own, after a failed write: %w", syscall.ESTALE)

// truncators has the file whose capabilityAttribute each thread has asked for since its last change.
type truncators = *lru.Cache[proc.Thread, announcement]

type announcement struct {
	inode paddock.Inode
	at    time.Time
}

func newTruncators() truncators {
	threads, _ := lru.New[proc.Thread, announcement](maxTruncators) // fails only for a size below 1
	return threads
}

// mayBeRollback is for a truncation through an open file. Ask before the kernel is given another size.
func (fs *filesystem) mayBeRollback(r *request, size uint64) bool {
	announced, _ := fs.truncators.Peek(r.thread())
	switch call, _ := fs.callIn(r); {
	case call.IsCounted(), call.Number == unix.SYS_IO_SUBMIT, call.Number == unix.SYS_IO_URING_ENTER: // a ring's own truncations are made by its workers
		return true
	case announced.inode == r.inode && time.Since(announced.at) < announcementLasts, call.Number == unix.SYS_FTRUNCATE:
		return false
	}
	held, err := fs.peek(r.inode, fs.unchanged(r.inode))
	return err == nil && held == size
}

// refuseRollback changes nothing, and fails unless the file has that size.
func (fs *filesystem) refuseRollback(r *request, size uint64) (api.Attr, error) {
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	if err == nil && attr.Size != size {
		err = errRollback
	}
	return attr, err
}
