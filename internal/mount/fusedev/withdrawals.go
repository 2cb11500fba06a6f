package fusedev

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// uniqueStep is what the kernel adds to the number of one request to get that of the next.
	uniqueStep = 2
	maxUnused  = 4096
)

// withdrawals finds the gaps in the numbers of requests. The kernel withdraws a request that has not been read
// when its caller is killed, and the unused number is the only trace of that.
//
// A gap may yet be filled. A FORGET is numbered as it is read, and so passes the queue. New kernels also number a request before they queue it.
type withdrawals struct {
	unused  []uint64 // the latest, in order
	highest uint64
	queued  uint64        // the highest that was not a FORGET's
	last    atomic.Uint64 // of those unused that are less than queued

	heeding sync.Mutex
	heeded  atomic.Uint64
}

// note is for the one goroutine that reads the device.
func (w *withdrawals) note(h *fuse.InHeader) {
	if h.Opcode == opInterrupt || h.Opcode == opNotifyReply { // which repeat a number
		return
	}
	if h.Opcode != opForget && h.Opcode != opBatchForget {
		w.queued = max(w.queued, h.Unique)
	}
	if at, late := slices.BinarySearch(w.unused, h.Unique); late {
		w.unused = slices.Delete(w.unused, at, at+1)
	}
	for n := w.highest + uniqueStep; n < h.Unique; n += uniqueStep {
		w.unused = append(w.unused[max(len(w.unused)+1-maxUnused, 0):], n)
	}
	w.highest = max(w.highest, h.Unique)
	var last uint64
	if passed, _ := slices.BinarySearch(w.unused, w.queued); passed > 0 {
		last = w.unused[passed-1]
	}
	w.last.Store(last)
}

// LastWithdrawn returns the number of the latest request that the kernel may have withdrawn. It is known only once a later one has been read.
func (d *Device) LastWithdrawn() uint64 { return d.withdrawals.last.Load() }

// HeedWithdrawals returns once heed has run, here or in another call, since the last withdrawal became known.
func (d *Device) HeedWithdrawals(heed func()) {
	w := &d.withdrawals
	if last := w.last.Load(); last > w.heeded.Load() {
		w.heeding.Lock()
		defer w.heeding.Unlock()
		if last > w.heeded.Load() {
			heed()
			w.heeded.Store(last)
		}
	}
}
