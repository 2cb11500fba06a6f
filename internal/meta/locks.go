package meta

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// lockPatience is the longest that a TestLock waits. It is how soon a waiter
// notices what wakes nobody: the holder's fence, or a change of leader.
const lockPatience = 500 * time.Millisecond

// setLock is open to read-only credentials too, as locks are on a read-only disk.
func (f *files) setLock(ctx context.Context, r *api.SetLockRequest) (*wire.Empty, error) {
	reply, err := change(ctx, f, r.Inode.Partition(), &r.Change, func(c *namespace.Call) (*wire.Empty, error) { return c.SetLock(r) })
	if err == nil && (r.Unlock || !r.Lock.Exclusive) {
		f.waiters.wake(r.Inode)
	}
	return reply, err
}

func (f *files) testLock(ctx context.Context, r *api.TestLockRequest) (*api.TestLockReply, error) {
	patience := time.NewTimer(lockPatience)
	defer patience.Stop()
	loosened, leave := f.waiters.join(r.Inode)
	defer leave()
	for {
		reply, err := view(ctx, f, r.Inode.Partition(), api.Caller{}, func(c *namespace.Call) (*api.TestLockReply, error) { return c.TestLock(r) })
		if err != nil || reply.Obstacle == nil || !r.Wait {
			return reply, err
		}
		select {
		case <-loosened:
		case <-patience.C:
			return reply, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// lockWaiters are the calls that wait for an inode's locks to loosen. They only
// save polling: no waiter is promised a lock, so nothing is lost with them.
type lockWaiters struct {
	mu      sync.Mutex
	byInode map[paddock.Inode]map[wait.Bell]bool
}

func (w *lockWaiters) join(id paddock.Inode) (loosened <-chan struct{}, leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byInode == nil {
		w.byInode = map[paddock.Inode]map[wait.Bell]bool{}
	}
	if w.byInode[id] == nil {
		w.byInode[id] = map[wait.Bell]bool{}
	}
	waiter := wait.NewBell()
	w.byInode[id][waiter] = true
	return waiter, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if delete(w.byInode[id], waiter); len(w.byInode[id]) == 0 {
			delete(w.byInode, id)
		}
	}
}

func (w *lockWaiters) wake(id paddock.Inode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for waiter := range w.byInode[id] {
		waiter.Ring()
	}
}
