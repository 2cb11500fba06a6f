package mount

import (
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
)

// When an asynchronous or O_DIRECT write past the end of a file fails, the kernel rolls it back: it truncates the file to the
// size that it holds, with the very request of an ftruncate(2). That size may be long out of date, and the rest other nodes' bytes.

// capabilityAttribute is what the kernel asks for before a program's truncation, unless it remembers the answer. It does not before a rollback.
const capabilityAttribute = "security.capability"

// noticeLasts is how long after that a truncation is expected. Programs ask for the attribute too, and unseen ones all look alike.
const noticeLasts = time.Second

var errRollback = fmt.Errorf("the truncation may be the kernel's own, after a failed write: %w", syscall.ESTALE)

// noteTruncator is for a request for capabilityAttribute.
func (fs *filesystem) noteTruncator(r *request) {
	if fs.client.Writes(r.inode) {
		fs.sizes.update(r.inode, 0, func(t *toldSize) { t.truncator, t.askedAt = new(r.thread()), time.Now() })
	}
}

// forgetTruncator is for the other requests before which the kernel may have asked, and for a write that has failed.
func (fs *filesystem) forgetTruncator(r *request) {
	if fs.client.Writes(r.inode) {
		fs.sizes.update(r.inode, 0, func(t *toldSize) { t.truncator = nil })
	}
}

// truncate sets the size through an open file. A request that may be a rollback changes nothing, and fails unless the file has that size.
func (fs *filesystem) truncate(r *request, f *openFile, request api.SetAttrRequest) (api.Attr, error) {
	if !fs.mayBeRollback(r, f, request.Size) {
		return f.SetAttr(r.ctx, r.caller, request)
	}
	if err := f.Publish(r.ctx); err != nil {
		return api.Attr{}, err
	}
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	if err == nil && attr.Size != request.Size {
		return api.Attr{}, errRollback
	}
	return attr, err
}

func (fs *filesystem) mayBeRollback(r *request, f *openFile, size uint64) bool {
	told := fs.sizes.of(r.inode)
	isExpected := told.truncator != nil && *told.truncator == r.thread() && (r.thread() != 0 || time.Since(told.askedAt) < noticeLasts)
	switch call, _ := fs.callIn(r); {
	case call.IsCounted(), call.Number == unix.SYS_IO_SUBMIT:
		return true
	case isExpected, call.Number == unix.SYS_FTRUNCATE:
		return false
	}
	isKernels := make(chan bool, 1)
	go func() {
		held, err := fs.peek(r.inode, func() (api.Attr, error) { return f.LastAttr(), nil })
		isKernels <- err == nil && held.Size == size
	}()
	select {
	case is := <-isKernels:
		return is
	case <-time.After(visitorPatience):
		return true
	}
}
