package data

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// sweepTime is how long a writer waits for kept room that is gone. Bytes that were stored and never
// published may have it, as when their writer died. It comes back once that is fenced and they are swept up.
const sweepTime = 45 * time.Second

// KeptRoom stands in for credit, for bytes that their file has reserved.
func KeptRoom() Reservation { return Reservation{kept: true} }

// IsKept reports whether r comes from KeptRoom.
func (r Reservation) IsKept() bool { return r.kept }

// StoreKept is Store for bytes that their file has reserved, which may take the room that the servers keep.
// They go one piece at a time, since a piece that one copy refuses wastes the room of the others.
func (w *Writer) StoreKept(ctx context.Context, bytes []byte) (api.Write, error) {
	select {
	case w.keptTurn <- struct{}{}:
		defer func() { <-w.keptTurn }()
	case <-ctx.Done():
		return api.Write{}, fmt.Errorf("earlier pieces are still on their way: %w", paddock.ErrUnavailable)
	}
	for {
		write, err := w.store(ctx, bytes, &Reservation{}, true)
		if !errors.Is(err, syscall.ENOSPC) {
			w.keptRefusedAt = time.Time{}
			return write, err
		}
		if time.Since(w.keptRefusedAt) > sweepTime {
			w.keptShortSince = time.Now()
		}
		if w.keptRefusedAt = time.Now(); time.Since(w.keptShortSince) > sweepTime || !wait.For(ctx, retryPause) {
			return write, err
		}
	}
}
