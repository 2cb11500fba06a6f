package client

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/api"
)

// markPatience is how long a call that has failed already waits for a mark. The servers may be the reason why it failed.
const markPatience = 500 * time.Millisecond

// A mark is the servers' record that a file is incomplete, which keeps other mounts from renaming it.
type mark struct {
	// setting ends when the mark is stored, or is slow to be.
	setting context.Context
	// lift takes it away, and waits for that in the same way if it has been stored.
	lift func()
}

// markFile begins to store a mark. It returns nil if the draft's epoch has ended, and so can change nothing.
func (d *draft) markFile(l *loss) *mark {
	if d.life.ended() != nil {
		return nil
	}
	c, set := d.file.client, make(chan struct{})
	request := api.SetIncompleteRequest{Inode: d.file.inode, Version: l.version, NoRoom: l.errno() == syscall.ENOSPC}
	begin := func(work func()) context.Context {
		waiting, done := context.WithTimeout(d.life.lease.Context(), markPatience)
		c.spawn(func() { work(); done() })
		return waiting
	}
	lifting := sync.OnceValue(func() context.Context { return begin(func() { <-set; d.sendMark(request, false) }) })
	return &mark{setting: begin(func() { d.sendMark(request, true); close(set) }), lift: func() {
		lifted := lifting().Done()
		select {
		case <-set:
			<-lifted
		default:
		}
	}}
}

// sendMark tries for as long as the epoch lasts.
func (d *draft) sendMark(request api.SetIncompleteRequest, incomplete bool) {
	request.Incomplete = incomplete
	// A file that is gone needs no mark, and nothing can be done about a fence.
	_, _ = changeWithin(d.life.lease.Context(), d.file.client, d.life.lease, Caller{}, request.Inode.Partition(), api.SetIncomplete, &request)
}

// awaitMark must come before a close fails, since its caller's next step may be on another node.
func (d *draft) awaitMark(ctx context.Context) {
	d.file.mu.Lock()
	lost := d.loss
	d.file.mu.Unlock()
	if lost != nil && lost.mark != nil {
		select {
		case <-lost.mark.setting.Done():
		case <-ctx.Done():
		}
	}
}
