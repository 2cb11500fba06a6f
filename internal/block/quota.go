package block

import (
	"errors"
	"math"
	"syscall"
	"time"
)

// quotaMemory is how long a server goes by a quota that it has met, before it tries whether that has been raised.
const quotaMemory = 10 * time.Minute

// A quota is what a server held when its host's filesystem refused it more. Nothing shows a quota beforehand.
// Smaller writes would take the last of it from the journal, without which nothing can be discarded.
type quota struct {
	heldBytes uint64
	until     time.Time
}

// left returns how much a server that holds so much may add.
func (q quota) left(heldBytes uint64) uint64 {
	if !time.Now().Before(q.until) {
		return math.MaxUint64
	}
	return q.heldBytes - min(q.heldBytes, heldBytes)
}

// noteRefusal heeds only the first of a spell, since a write can also be refused before deleted bytes have been given back.
func (v *volume) noteRefusal(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if now := time.Now(); errors.Is(err, syscall.EDQUOT) && !now.Before(v.quota.until) {
		v.quota = quota{v.heldBytes, now.Add(quotaMemory)}
	}
}
