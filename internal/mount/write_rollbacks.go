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
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// When an asynchronous or O_DIRECT write past the end of a file fails, the kernel rolls it back: it truncates the file to the
// size that it holds, with the very request of an ftruncate(2). That size may be long out of date, and the rest other nodes' bytes.

// capabilityAttribute is what the kernel asks for before a program's truncation, unless it remembers the answer. It does not before a rollback.
//
// Programs ask for it too, and so do calls that then fail. So a caller whose call cannot be read is told that the file has it. The kernel
// then asks again, and removes it as its last step before the change. Only that removal announces such a caller's truncation.
const capabilityAttribute = "security.capability"

const (
	// announcementLasts is how long after that a truncation is expected.
	announcementLasts = time.Second
	// maxTruncators is more threads than wait for files' locks at once.
	maxTruncators = 1 << 12
)

var errRollback = fmt.Errorf("the truncation may be the kernel's own, after a failed write: %w", syscall.ESTALE)

// truncators has the file whose capabilityAttribute each thread has asked for since its last change.
type truncators = *lru.Cache[proc.Thread, announcement]

type announcement struct {
	inode   paddock.Inode
	at      time.Time
	opens   bool // with O_TRUNC, after which the kernel asks, but sends no change
	told    int  // how often, that the file has the attribute
	removed bool
}

func newTruncators() truncators {
	threads, _ := lru.New[proc.Thread, announcement](maxTruncators) // fails only for a size below 1
	return threads
}

func (fs *filesystem) announcementOf(r *request) announcement {
	if a, _ := fs.truncators.Peek(r.thread()); a.inode == r.inode {
		return a
	}
	return announcement{inode: r.inode}
}

func (fs *filesystem) noteOpen(r *request, flags uint32) {
	if flags&syscall.O_TRUNC != 0 {
		fs.truncators.Add(r.thread(), announcement{inode: r.inode, opens: true})
	}
}

// feignsCapabilities notes a request for the length of capabilityAttribute, and reports whether to say that there is one.
func (fs *filesystem) feignsCapabilities(r *request) (feigns bool) {
	last, next := fs.announcementOf(r), announcement{inode: r.inode, at: r.ctx.began}
	if !last.opens && fs.client.Writes(r.inode) {
		if call, _ := fs.callIn(r); call.Number < 0 {
			next.told = last.told + 1
		}
	}
	fs.truncators.Add(r.thread(), next)
	return next.told > 0
}

// retractsFeigned reports whether a request for the value follows a feigned length. The kernel asks for both to answer a program.
func (fs *filesystem) retractsFeigned(r *request) bool {
	return fs.announcementOf(r).told > 0 && fs.truncators.Remove(r.thread())
}

// removesFeigned notes the removal of capabilityAttribute, and reports whether that was only feigned.
func (fs *filesystem) removesFeigned(r *request) bool {
	a := fs.announcementOf(r)
	a.removed = a.told > 0
	fs.truncators.Add(r.thread(), a)
	return a.removed
}

// followsFeigned reports whether a change of nothing is only the rest of such a removal, as before a write. For a chown(2) the kernel asks just once.
func (fs *filesystem) followsFeigned(r *request) bool {
	a := fs.announcementOf(r)
	attr, open := fs.client.OpenAttr(r.inode)
	return a.removed && a.told > 1 && open && attr.Mode&(syscall.S_ISUID|syscall.S_ISGID) == 0
}

// endFeigned answers that change of nothing. The kernel announces no truncation after the allocation or write that follows, so it must have the true size.
func (fs *filesystem) endFeigned(r *request) (attr api.Attr, err error) {
	return fs.change(r, r.inode, vfs.Change{}, func() (api.Attr, error) { return fs.latestAttr(r.inode) })
}

// mayBeRollback is for a truncation through an open file. Ask before the kernel is given another size.
func (fs *filesystem) mayBeRollback(r *request, f *openFile, size uint64) bool {
	announced := fs.announcementOf(r)
	switch call, _ := fs.callIn(r); {
	case call.IsCounted(), call.Number == unix.SYS_IO_SUBMIT, call.Number == unix.SYS_IO_URING_ENTER: // a ring's own truncations are made by its workers
		return true
	case announced.removed, call.Number >= 0 && time.Since(announced.at) < announcementLasts, call.Number == unix.SYS_FTRUNCATE:
		return false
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
