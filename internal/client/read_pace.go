package client

import (
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A prefetch that takes less than quickPrefetch lets more be asked for at once, and one that takes over slowPrefetch less.
const (
	slowPrefetch  = aheadIdle / 2
	quickPrefetch = slowPrefetch / 2
)

// aheadPace keeps all of a mount's prefetches together to what its link delivers in time.
// One that is given up is sent all the same, so to ask for more would fill the link with bytes that nobody takes.
type aheadPace struct {
	mu            sync.Mutex
	fetchingBytes int64
	limitBytes    int64 // zero until a prefetch has been slow
}

// begin returns nil if the prefetch must wait for others to end. Otherwise the caller must call end.
func (a *aheadPace) begin(bytes int64) (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.limitBytes > 0 && a.fetchingBytes+bytes > a.limitBytes {
		return nil
	}
	a.fetchingBytes += bytes
	began, queuedBytes := time.Now(), a.fetchingBytes
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		switch took, half := time.Since(began), max(queuedBytes/2, schema.MaxPieceBytes); {
		case took > slowPrefetch && (a.limitBytes == 0 || half < a.limitBytes):
			a.limitBytes = half
		case took < quickPrefetch && a.limitBytes > 0:
			a.limitBytes = min(a.limitBytes+bytes, max(a.limitBytes, 2*queuedBytes)) // only as far as it has been tried
		}
		a.fetchingBytes -= bytes
	}
}
