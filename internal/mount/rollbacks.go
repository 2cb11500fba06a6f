package mount

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// When an asynchronous or O_DIRECT write past the end of a file fails, the kernel rolls it back: it truncates the file to the
// size that it holds, with the very request of an ftruncate(2). That size may be long out of date, and the rest other nodes' bytes.

// capabilityAttribute is what the kernel asks for before a program's truncation, unless it remembers the answer. It does not before a rollback.
const capabilityAttribute = "security.capability"

const (
	// noticeLasts is how long after that a truncation is expected. Programs ask for the attribute too, and unseen ones all look alike.
	noticeLasts = time.Second
	maxNotices  = 1 << 10
	// maxTurns is how many requests other than truncations can stop a notice's clock, so that a busy file does not keep a stray one.
	maxTurns = 8
)

var errRollback = fmt.Errorf("the truncation may be the kernel's own, after a failed write: %w", syscall.ESTALE)

// A notice says that a thread may be about to truncate a file. The kernel asks before it takes the file's lock, so several can wait.
type notice struct {
	by    proc.Thread
	until time.Time
	turns int // see maxTurns
}

// notices are oldest first. Copies share their array, so it is never changed.
type notices []notice

func (ns notices) without(gone func(notice) bool) notices {
	return slices.DeleteFunc(slices.Clone(ns), gone)
}

func (ns notices) asOf(now time.Time) notices {
	return ns.without(func(n notice) bool { return now.After(n.until) })
}

func (ns notices) index(by proc.Thread) int {
	return slices.IndexFunc(ns, func(n notice) bool { return n.by == by })
}

func (fs *filesystem) changeNotices(r *request, change func(notices) notices) {
	if fs.client.Writes(r.inode) {
		fs.sizes.update(r.inode, 0, func(t *toldSize) { t.notices = change(t.notices) })
	}
}

// noteTruncator is for the end of a request for capabilityAttribute.
func (fs *filesystem) noteTruncator(r *request) {
	fs.changeNotices(r, func(ns notices) notices {
		ns = ns.without(func(n notice) bool { return n.by != 0 && (n.by == r.thread() || time.Now().After(n.until)) })
		return append(ns[max(len(ns)-maxNotices+1, 0):], notice{by: r.thread(), until: time.Now().Add(noticeLasts)})
	})
}

// passTurn is for the end of a SETATTR, which holds the file's lock. It takes its caller's notice, if the kernel may have given one.
// The others' callers may have been waiting for the lock, so that time is not counted against them.
func (fs *filesystem) passTurn(r *request, set api.Field) {
	fs.changeNotices(r, func(ns notices) notices {
		ns = ns.asOf(r.ctx.began)
		if i := ns.indexFor(r.thread(), set); i >= 0 {
			ns = slices.Delete(ns, i, i+1)
		}
		for i := range ns {
			if set&api.SetSize == 0 {
				ns[i].turns++
			}
			if ns[i].turns <= maxTurns {
				ns[i].until = ns[i].until.Add(min(time.Since(r.ctx.began), noticeLasts-time.Until(ns[i].until)))
			}
		}
		return ns
	})
}

// indexFor finds the notice of a SETATTR. A truncation has waited its turn, so takes the oldest. For a chown the kernel asks
// with the lock held, so that takes the newest, or it would swap a stray notice for a fresh one. For a mode or times it does not ask.
func (ns notices) indexFor(by proc.Thread, set api.Field) int {
	switch {
	case set&api.SetSize != 0:
		return ns.index(by)
	case set == 0, set&(api.SetUID|api.SetGID) != 0:
		for i, n := range slices.Backward(ns) {
			if n.by == by {
				return i
			}
		}
	}
	return -1
}

// forgetNotices is for an allocation, and for a write that went through the kernel's pages or has failed.
func (fs *filesystem) forgetNotices(r *request) {
	fs.changeNotices(r, func(notices) notices { return nil })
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
	given := fs.sizes.of(r.inode).notices
	if r.thread() == 0 {
		given = given.asOf(r.ctx.began)
	}
	isExpected := given.index(r.thread()) >= 0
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
