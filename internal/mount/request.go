package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/cache"
	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

const stale = fuse.Status(syscall.ESTALE)

// A request is one call from the kernel, while it is being served.
type request struct {
	ctx    *signalWatch
	header *fuse.InHeader
	inode  paddock.Inode
	caller client.Caller
	fs     *filesystem
	// hidesFlags marks a write whose call may have flags that cannot be seen.
	hidesFlags bool
	// write is nil until writeCall has read it.
	write *proc.VectoredWrite
}

func (fs *filesystem) begin(interrupted <-chan struct{}, header *fuse.InHeader) request {
	fs.doubtWithdrawnPages()
	caller := proc.Thread(header.Pid)
	if !fusedev.MayFollowStep(header) {
		fs.trails.Leave(caller)
	}
	ctx := &signalWatch{caller: caller, record: proc.Caller{Thread: caller, Files: fs.threads}, interrupted: interrupted, began: time.Now()}
	if fusedev.HoldsUpCaller(header) {
		ctx.record.Files = fs.threads.Waiting()
	}
	return request{
		ctx:    ctx,
		header: header,
		inode:  fs.nodes.Inode(header.NodeId),
		caller: client.Caller{UID: header.Uid, GID: header.Gid, Groups: ctx.record.Groups, UserNamespace: ctx.record.UserNamespace, SystemCall: &ctx.record, Thread: header.Pid, Within: caller.Within},
		fs:     fs,
	}
}

func (r *request) thread() proc.Thread { return r.ctx.caller }

// asker returns what /proc shows of the request's caller.
func (r *request) asker() *proc.Caller { return &r.ctx.record }

// callIn returns the system call that a request serves. It fails for a caller that a security module hides, whose reads and writes are therefore refused.
func (fs *filesystem) callIn(r *request) (proc.Call, error) {
	switch call, known := r.asker().AwaitCall(fs.client.Patience()); {
	case call.Number == proc.Hidden:
		return call, fs.refuseHidden(r)
	case !known:
		return call, paddock.ErrUnavailable
	default:
		return call, nil
	}
}

// awaitMemory repeats a look at the caller's memory for as long as that is locked. It is only for a request that holds no page, which the lock's holder might need.
func (r *request) awaitMemory(look func() error) error {
	const pause = 10 * time.Millisecond
	began, err := time.Now(), look()
	for errors.Is(err, proc.ErrLocked) && time.Since(began) < r.fs.client.Patience() && wait.For(r.ctx, pause) {
		err = look()
	}
	return asUnavailable(err)
}

// seesOpener reports whether /proc shows the call that is opening a file, and so will probably show its reads and writes.
func (fs *filesystem) seesOpener(r *request) bool {
	call, _ := fs.callIn(r)
	return call.Number == unix.SYS_OPENAT || call.Number == unix.SYS_OPENAT2
}

// prompt reports whether the reply may carry timeouts. The kernel counts them from
// when it gets the reply, so one that was held up, as by a pause, would outlast its grant.
func (r *request) prompt() bool {
	return time.Since(r.ctx.began) < cache.Slack/5 && !r.fs.inner.pending.Load()
}

// end finishes a request that changes nothing, and so can be made again after EINTR.
func (r *request) end(err error) fuse.Status {
	if r.ctx.Err() != nil && errors.Is(err, paddock.ErrUnavailable) {
		err = syscall.EINTR
	} else if paddock.Transient(err) {
		r.failCopy(err)
	}
	return r.endChange(err)
}

// endChange never says EINTR, which would promise that nothing has happened.
func (r *request) endChange(err error) fuse.Status {
	r.ctx.stop()
	errno := paddock.Errno(err)
	r.noteIfSlow(errno)
	switch errno {
	case syscall.EIO:
		r.fs.log.Warn("a call failed", "inode", r.inode, "error", err)
	case syscall.EROFS:
		r.fs.census.Load().Refused(r.thread())
	case syscall.ESTALE:
		r.fs.retries.spend(r.thread())
	}
	return fuse.Status(errno)
}
