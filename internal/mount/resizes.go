package mount

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
)

// resizeGrace lets the caller of a truncation wake up and take in its answer.
const resizeGrace = 2 * time.Millisecond

// resizes are the truncations and allocations that are under way.
//
// During one, the kernel answers stat(2) with the size that it had before, whatever it
// is told, though another node may have changed that since. So a stat waits for it.
type resizes struct {
	mu     sync.Mutex
	latest map[paddock.Inode]resize
}

type resize struct {
	by   thread
	over chan struct{}
}

// begin notes a resize. Call the result when its answer is about to leave.
func (r *resizes) begin(inode paddock.Inode, by thread) (answered func()) {
	this := resize{by, make(chan struct{})}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil {
		r.latest = map[paddock.Inode]resize{}
	}
	r.latest[inode] = this
	return func() { time.AfterFunc(resizeGrace, func() { r.end(inode, this) }) }
}

func (r *resizes) end(inode paddock.Inode, this resize) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if close(this.over); r.latest[inode] == this {
		delete(r.latest, inode)
	}
}

// outwait waits for another thread's resize of the inode, and reports whether there was one.
func (r *resizes) outwait(ctx context.Context, inode paddock.Inode, caller thread) bool {
	r.mu.Lock()
	latest, found := r.latest[inode]
	r.mu.Unlock()
	if !found || latest.by == caller {
		return false
	}
	select {
	case <-latest.over:
	case <-ctx.Done():
	}
	return true
}
