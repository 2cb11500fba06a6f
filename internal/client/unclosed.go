package client

import (
	"context"

	"github.com/paddockfs/paddock/internal/api"
)

// leaveEmpty tells the servers, in the background, if the handle made its file and that is empty.
// They would otherwise take it for one whose writes were lost, once the epoch has ended.
func (h *Handle) leaveEmpty() {
	if !h.made.Swap(false) {
		return
	}
	f, c := h.file, h.file.client
	f.mu.Lock()
	untouched := f.attr.Size == 0 && len(h.draft.pieces) == 0 && h.draft.loss == nil
	f.mu.Unlock()
	if !untouched {
		return
	}
	under, sent := h.draft.life.lease, make(chan struct{})
	c.leavingEmpty.Store(sent, nil)
	c.spawn(func() {
		defer c.leavingEmpty.Delete(sent)
		defer close(sent)
		// It fails only with the epoch.
		_, _ = changeWithin(under.Context(), c, under, Caller{}, f.inode.Partition(), api.LeaveEmpty, &api.LeaveEmptyRequest{Inode: f.inode})
	})
}

// awaitLeftEmpty waits for what leaveEmpty has begun.
func (c *Client) awaitLeftEmpty(ctx context.Context) {
	for sent := range c.leavingEmpty.Range {
		select {
		case <-sent.(chan struct{}):
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	}
}
