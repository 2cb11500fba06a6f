package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cache"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

const stale = fuse.Status(syscall.ESTALE)

// A request is one call from the kernel, while it is being served.
type request struct {
	ctx    *signalWatch
	inode  paddock.Inode
	caller client.Caller
	fs     *filesystem
}

func (fs *filesystem) begin(interrupted <-chan struct{}, header *fuse.InHeader) request {
	caller := proc.Thread(header.Pid)
	return request{
		ctx:    &signalWatch{caller: caller, interrupted: interrupted, began: time.Now()},
		inode:  fs.nodes.inode(header.NodeId),
		caller: client.Caller{UID: header.Uid, GID: header.Gid, Groups: caller.Groups, Within: caller.Within},
		fs:     fs,
	}
}

func (r *request) thread() proc.Thread { return r.ctx.caller }

// prompt reports whether the reply may carry timeouts. The kernel counts them from
// when it gets the reply, so one that was held up, as by a pause, would outlast its grant.
func (r *request) prompt() bool { return time.Since(r.ctx.began) < cache.Slack/5 }

// end finishes a request that changes nothing, and so can be made again after EINTR.
func (r *request) end(err error) fuse.Status {
	if r.ctx.Err() != nil && errors.Is(err, paddock.ErrUnavailable) {
		err = syscall.EINTR
	}
	return r.endChange(err)
}

// endChange never says EINTR, which would promise that nothing has happened.
func (r *request) endChange(err error) fuse.Status {
	r.ctx.stop()
	errno := paddock.Errno(err)
	switch errno {
	case syscall.EIO:
		r.fs.log.Warn("a call failed", "inode", r.inode, "error", err)
	case syscall.ESTALE:
		r.fs.retries.spend(r.thread())
	}
	return fuse.Status(errno)
}
