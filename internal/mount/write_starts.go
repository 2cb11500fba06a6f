package mount

import (
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// callStarts has, for some threads, a time before which their next write or truncation did not begin. One that is forgotten is only doubted more.
type callStarts [256]struct {
	mu     sync.Mutex
	thread proc.Thread
	after  time.Time
}

// outsideWrites is for the end of a request that no write or truncation makes once it has read the file's size.
func (r *request) outsideWrites() {
	s := &r.fs.callStarts[int(r.thread())%len(r.fs.callStarts)]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.thread, s.after = r.thread(), time.Now()
}

// mayHaveSeen reports whether the request's call may have read that size, though the kernel may have another by now.
func (r *request) mayHaveSeen(f *openFile, size uint64) bool {
	s, since := &r.fs.callStarts[int(r.thread())%len(r.fs.callStarts)], f.openedAt
	s.mu.Lock()
	if s.thread == r.thread() && s.thread != 0 && s.after.After(since) {
		since = s.after
	}
	s.mu.Unlock()
	return f.record.MayHaveHad(size, since)
}
