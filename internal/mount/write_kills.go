package mount

import (
	"sync"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel sends no more parts of a write once its caller is killed. The rest of a direct one has been fetched by then (write_synced.go).
// That of a write through the pages cannot be, since the pages would lack it. So a long one that is killed is dropped, and fails the file's writers.
// A short one is left as far as it went, as on a local disk: or else the kill of one process would often fail the others that share its database.

// A pagedCall is the latest write through a descriptor's pages.
type pagedCall struct {
	mu           sync.Mutex
	thread       uint32
	serial       uint64
	length, sent uint64
}

// watchForKill marks a part that is not the last of a long call.
func (c *pagedCall) watchForKill(r *request, call proc.Call, part *client.Part) {
	if part.Call == nil || !call.IsCounted() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	writer := r.thread()
	if c.thread != part.Call.Thread || c.serial != part.Call.Serial {
		c.thread, c.serial, c.sent = part.Call.Thread, part.Call.Serial, 0
		c.length = writer.VectoredWrite(call, uint64(r.inode), part.Offset, part.Append).Length()
	}
	if c.sent += uint64(len(part.Data)); c.length > maxPartBytes && c.sent < c.length {
		part.Call.Torn = func() bool { return writer.IsKilled() || writer.Leader() == 0 }
	}
}
