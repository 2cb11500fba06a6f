package store

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

// Deletes take room before they give any back. On a nearly full disk a job may write one part in paceShare of what is free in each pacePause,
// so it slows down for as long as the flushes and compactions are behind it.
const (
	pacePause = 100 * time.Millisecond
	paceShare = 64
)

// Pace waits until p's disks can bear so many bytes that a job has written. It does not wait while they have Room.
func (s *Store) Pace(ctx context.Context, p paddock.Partition, bytes int) {
	for owed := int64(bytes); owed > 0 && s.Room(p) != nil; {
		allowed := max(s.host.LeastFree(p)/paceShare, 1)
		if !wait.For(ctx, pacePause*time.Duration(min(owed, allowed))/time.Duration(allowed)) {
			return
		}
		owed -= allowed
	}
}
