package delegation

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

// A mount that has been fenced still reads, and runs programs, but no writer waits for it. So it is
// lent shared delegations that the servers know nothing of. Each is recalled once its file is seen to have changed.

// unleasedPause is how long such a mount's pages may be stale.
const unleasedPause = 500 * time.Millisecond

type unleased struct {
	version uint64
	stale   bool
	end     context.CancelFunc
}

func (h *Holder) acquireUnleased(ctx context.Context, file paddock.Inode) error {
	attr, err := h.client.GetAttr(ctx, file)
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unleased == nil {
		return context.Cause(h.epoch)
	}
	if h.unleased[file] == nil {
		lent, cancel := context.WithCancel(context.Background())
		h.unleased[file] = &unleased{version: attr.Version, end: cancel}
		goodFor := h.goodFor
		h.client.Spawn(func() { h.recallOnChange(lent, file, attr.Version, goodFor) })
	}
	return nil
}

func (h *Holder) recallOnChange(lent context.Context, file paddock.Inode, version uint64, goodFor time.Duration) {
	for wait.For(lent, unleasedPause) {
		ctx, cancel := context.WithTimeout(lent, goodFor)
		attr, err := h.client.GetAttr(ctx, file)
		cancel()
		if lent.Err() == nil && (err != nil || attr.Version != version) {
			h.client.Recall(file, false)
			return
		}
	}
}

func (h *Holder) returnUnleased(file paddock.Inode) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if u := h.unleased[file]; u != nil {
		u.end()
		delete(h.unleased, file)
	}
}

// Close must follow End, once the client has another epoch or has stopped.
func (h *Holder) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for file, u := range h.unleased {
		u.end()
		h.client.Spawn(func() { h.client.Recall(file, true) })
	}
	h.unleased = nil
}
