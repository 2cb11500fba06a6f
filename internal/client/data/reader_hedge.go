package data

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

const (
	// Only a short piece is hedged. A long one is late for the most part because a link or a disk is busy, and a second try would add to that.
	maxHedgedBytes = 128 << 10
	// A read is hedged once it has taken lateFactor times as long as is usual, and at least minReadHedgeDelay.
	minReadHedgeDelay = 3 * time.Millisecond
	// Each readsPerHedge reads earn one hedge, and savedReadHedges may be saved. So hedges add little to an overload.
	readsPerHedge, savedReadHedges = 20, 8
)

// readHedges says when a second copy is asked too. The reader's lock guards it.
type readHedges struct {
	usual time.Duration // a moving mean of how long a short read takes, or zero before the first
	owed  int           // the reads that have yet to pay for hedges
}

// fetchHedged is fetchFrom the first address. If that is late, the second is asked too, and the first becomes a suspect if it loses.
func (r *Reader) fetchHedged(ctx context.Context, addrs []string, part schema.Piece, patience time.Duration) (*block.ReadReply, error) {
	if len(addrs) < 2 || part.Length > maxHedgedBytes {
		return r.fetchFrom(ctx, addrs[0], part, patience)
	}
	race, decide := context.WithCancel(ctx)
	defer decide()
	began, hedged := time.Now(), make(chan *block.ReadReply, 1)
	first := r.pool.To(addrs[0])
	received := first.Received()
	timer := time.AfterFunc(r.hedgeDelay(), func() {
		defer close(hedged)
		if first.Received()-received >= minProgressBytes || !r.mayHedge() {
			return // while replies come in, this one is probably queued behind them on a slow link
		}
		if bytes, err := r.fetchFrom(race, addrs[1], part, patience); err == nil {
			hedged <- bytes
			decide()
		}
	})
	bytes, err := r.fetchFrom(race, addrs[0], part, patience)
	if err == nil {
		r.noteRead(time.Since(began))
	}
	if decide(); timer.Stop() {
		return bytes, err
	}
	switch second := <-hedged; {
	case second == nil:
	case isAnswer(err): // the caller must hear of a corrupt copy
		second.Free()
	default:
		r.suspect(ctx, addrs[0])
		return second, nil
	}
	return bytes, err
}

func (r *Reader) hedgeDelay() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hedges.owed = max(r.hedges.owed-1, 0)
	return max(lateFactor*r.hedges.usual, minReadHedgeDelay)
}

func (r *Reader) mayHedge() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hedges.usual == 0 || r.hedges.owed+readsPerHedge > savedReadHedges*readsPerHedge {
		return false
	}
	r.hedges.owed += readsPerHedge
	return true
}

func (r *Reader) noteRead(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hedges.usual == 0 {
		r.hedges.usual = took
	}
	r.hedges.usual += (took - r.hedges.usual) / 16
}
