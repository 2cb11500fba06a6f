package mount

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cache"
	"github.com/paddockfs/paddock/internal/client"
)

const (
	// A request pays no heed to signals until it has waited this long, as on a local disk.
	uninterruptibleFor = 250 * time.Millisecond
	signalPollInterval = 100 * time.Millisecond
)

// A request is one call from the kernel, while it is being served.
//
// The kernel interrupts a request for any signal at all, even for those with
// which Go preempts its goroutines, and says so only once. Programs do not expect
// that to fail a call on a file. So an interrupt only starts a watch on the
// caller's signals, and the context ends if one of them is meant to stop it.
type request struct {
	ctx    context.Context
	inode  paddock.Inode
	caller client.Caller

	began  time.Time
	log    *slog.Logger
	cancel context.CancelFunc
	watch  *time.Timer
}

func (fs *filesystem) begin(interrupted <-chan struct{}, header *fuse.InHeader) request {
	ctx, cancel := context.WithCancel(context.Background())
	caller := thread(header.Pid)
	return request{
		ctx:    ctx,
		inode:  inodeOf(header.NodeId),
		caller: client.Caller{UID: header.Uid, GID: header.Gid, Groups: caller.groups, Within: caller.within},
		began:  time.Now(),
		log:    fs.log,
		cancel: cancel,
		watch: time.AfterFunc(uninterruptibleFor, func() {
			defer cancel()
			awaitStop(ctx, interrupted, caller)
		}),
	}
}

// awaitStop returns when the caller has been told to stop, or ctx ends.
func awaitStop(ctx context.Context, interrupted <-chan struct{}, caller thread) {
	select {
	case <-interrupted:
	case <-ctx.Done():
	}
	for ctx.Err() == nil && !caller.toldToStop() {
		time.Sleep(signalPollInterval)
	}
}

// prompt reports whether the reply may carry timeouts. The kernel counts them from
// when it gets the reply, so one that was held up, as by a pause, would outlast its grant.
func (r *request) prompt() bool { return time.Since(r.began) < cache.Slack/5 }

// end finishes a request that changes nothing, and so can be made again after EINTR.
func (r *request) end(err error) fuse.Status {
	if r.ctx.Err() != nil && errors.Is(err, paddock.ErrUnavailable) {
		err = syscall.EINTR
	}
	return r.endChange(err)
}

// endChange never says EINTR, which would promise that nothing has happened.
func (r *request) endChange(err error) fuse.Status {
	r.watch.Stop()
	r.cancel()
	errno := paddock.Errno(err)
	if errno == syscall.EIO {
		r.log.Warn("a call failed", "inode", r.inode, "error", err)
	}
	return fuse.Status(errno)
}
