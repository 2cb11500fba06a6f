package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A request pays no heed to signals until it has waited this long, as on a local disk.
	uninterruptibleFor = 250 * time.Millisecond
	signalPollInterval = 100 * time.Millisecond
)

// A signalWatch is the context of a request.
//
// The kernel interrupts a request for any signal at all, even for those with
// which Go preempts its goroutines, and says so only once. Programs do not expect
// that to fail a call on a file. So an interrupt only starts a watch on the
// caller's signals, and the context ends if one of them will kill it. A program that handles
// a signal means to finish its work, so not even a look-up or a read may fail: the first is
// part of every create, and the second of a page fault. Only a stat yields to Ctrl-C.
//
// Most requests are answered from memory and wait for nothing, so there is no
// timer or channel until somebody asks for Done. It must not be used after stop.
type signalWatch struct {
	caller      proc.Thread
	record      proc.Caller // this and the next are here to share an allocation
	ledger      wait.Ledger
	interrupted <-chan struct{}
	began       time.Time
	// savesWrites marks a write or a close. A process that nobody has told to
	// stop must not end before those have, or it would report a success that is not saved.
	savesWrites bool

	arming  sync.Once
	armed   atomic.Pointer[armedWatch]
	stopped atomic.Bool
}

type armedWatch struct {
	ctx    context.Context
	cancel context.CancelFunc
	timer  *time.Timer
}

func (w *signalWatch) Deadline() (time.Time, bool) { return time.Time{}, false }

func (w *signalWatch) Done() <-chan struct{} {
	w.arming.Do(w.arm)
	return w.armed.Load().ctx.Done()
}

func (w *signalWatch) Err() error { return w.current().Err() }

// Value lets package context find the armed context, and tie children to it without a goroutine.
func (w *signalWatch) Value(key any) any {
	switch key.(type) {
	case callerKey:
		return w.caller
	case wait.LedgerKey:
		return &w.ledger
	}
	return w.current().Value(key)
}

// untilKilled is the fusedev.Patience of a request that waits for memory. Those before it have their own limits.
func (fs *filesystem) untilKilled(interrupted <-chan struct{}, h *fuse.InHeader, writes bool) (context.Context, func()) {
	w := &signalWatch{caller: proc.Thread(h.Pid), interrupted: interrupted, began: time.Now(), savesWrites: writes}
	if !writes {
		return w, w.stop
	}
	inode := fs.nodes.Inode(h.NodeId)
	fs.client.ShedTail(inode)
	ctx, cancel := context.WithCancelCause(w)
	stop := fs.client.WhenUrged(inode, func() { cancel(fusedev.ErrUrged) })
	return ctx, func() { stop(); cancel(nil); w.stop() }
}

// callerKey finds the thread that made a request in its context.
type callerKey struct{}

func (w *signalWatch) current() context.Context {
	if armed := w.armed.Load(); armed != nil {
		return armed.ctx
	}
	return context.Background()
}

// uncounted does work whose time is no part of the request's wait. It must come before the first Done.
func (w *signalWatch) uncounted(work func()) {
	began := time.Now()
	work()
	w.began = w.began.Add(time.Since(began))
}

func (w *signalWatch) arm() {
	ctx, cancel := context.WithCancel(context.Background())
	grace := uninterruptibleFor - time.Since(w.began)
	if w.interrupted == fusedev.GivenUp {
		grace = 0
	}
	w.armed.Store(&armedWatch{ctx, cancel, time.AfterFunc(grace, func() {
		defer cancel()
		w.awaitStop(ctx)
	})})
}

// awaitStop returns when the caller has been told to stop, or ctx ends.
func (w *signalWatch) awaitStop(ctx context.Context) {
	select {
	case <-w.interrupted:
	case <-ctx.Done():
	}
	for ctx.Err() == nil && !w.toldToStop() {
		time.Sleep(signalPollInterval)
	}
}

func (w *signalWatch) toldToStop() bool {
	return w.caller.IsKilled() && !(w.savesWrites && w.caller.EndsUnasked()) || w.caller.AbandonsStat()
}

func (w *signalWatch) stop() {
	w.stopped.Store(true)
	if armed := w.armed.Load(); armed != nil {
		armed.timer.Stop()
		armed.cancel()
	}
}
