package data

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// A write is hedged once it has taken lateFactor times as long as is usual, and at least minWriteHedgeDelay.
	minWriteHedgeDelay = 15 * time.Millisecond
	// That costs a new tenure, and leaves bytes to be swept up. So a writer leaves a server thus once in a hedgePause, and may save savedHedges.
	hedgePause, savedHedges = 20 * time.Second, 2
)

// A hedge stores a piece a second time, in another arena, if one server is late with it and another is not.
// Whichever is confirmed first is the piece. The other is never published, like any that a writer gives up.
type hedge struct {
	w       *Writer
	tenure  *tenure
	request *block.WriteRequest
	// race ends when either try has been confirmed.
	race   context.Context
	decide context.CancelFunc

	mu    sync.Mutex
	timer *time.Timer
	sent  time.Time
	delay time.Duration // after sent, before which there is no second try
	// allWereLate says that no copy had answered when the timer last fired.
	allWereLate bool
	// calls are those of the first try. The ones before awaited have been answered.
	calls   []wire.Pending[block.Credit]
	addrs   []string
	awaited int
	late    string // the server that the second try goes round
	won     *api.Write
}

// newHedge returns nil, whose methods do nothing, for a piece that is not worth one. The first try runs under the context that it returns.
func (w *Writer) newHedge(ctx context.Context, t *tenure, request *block.WriteRequest) (context.Context, *hedge) {
	if len(t.Addrs) < 2 || len(request.Data) > maxHedgedBytes || request.InKeptRoom || w.lease.IsSpaceLow() {
		return ctx, nil
	}
	h := &hedge{w: w, tenure: t, request: request}
	h.race, h.decide = context.WithCancel(ctx)
	return h.race, h
}

// watch is called once the first try has been sent.
func (h *hedge) watch(addrs []string, calls []wire.Pending[block.Credit]) {
	if h == nil {
		return
	}
	h.w.mu.Lock()
	h.delay = lateFactor * h.w.usual
	h.w.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.addrs, h.calls, h.sent = addrs, calls, time.Now()
	h.timer = time.AfterFunc(minWriteHedgeDelay, func() {
		if again := h.consider(); again != nil {
			h.run(again)
		}
	})
}

func (h *hedge) noteAnswer() {
	if h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.awaited++
	}
}

// consider returns the request for a second try, if one is due.
func (h *hedge) consider() *block.WriteRequest {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.race.Err() != nil || h.awaited == len(h.calls) {
		return nil
	}
	if h.awaited == 0 && !slices.ContainsFunc(h.calls[1:], wire.Pending[block.Credit].IsAnswered) {
		h.allWereLate = true // so far it is no one server's fault
		h.timer.Reset(minWriteHedgeDelay)
		return nil
	}
	took := time.Since(h.sent)
	if h.allWereLate {
		h.allWereLate, h.delay = false, max(h.delay, lateFactor*took) // the rest are late only beside the first
	}
	if took < h.delay {
		h.timer.Reset(h.delay - took)
		return nil
	}
	if h.late = h.addrs[h.awaited]; !h.w.leaveLateServer(h.tenure, h.late) {
		return nil
	}
	return &block.WriteRequest{Data: slices.Clone(h.request.Data), Sums: h.request.Sums} // the caller may soon have its bytes back
}

// leaveLateServer reports whether new pieces now go elsewhere.
func (w *Writer) leaveLateServer(t *tenure, addr string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if hasLeft := t.retired && slices.Contains(w.suspects.list(), addr); w.laggards.shuns(addr) || !hasLeft && !w.hedges.Allow() {
		return false
	}
	w.suspects.add(addr)
	w.leave(addr, false)
	return true
}

// run lets a piece that it has sent arrive, since to give it up would retire the new tenure too.
func (h *hedge) run(request *block.WriteRequest) {
	w := h.w
	t, patience, err := w.place(h.race, request, &Reservation{})
	if err != nil {
		return
	}
	if slices.Contains(t.Addrs, h.late) {
		w.mu.Lock()
		w.laggards.shun(h.late) // the leader has no other, so there is no use in leaving it again
		w.mu.Unlock()
	}
	took, creditBytes, _, err := w.writeCopies(w.ctx, t.Addrs, request, patience, nil)
	if err != nil {
		w.abandon(t, len(request.Data), "", !errors.Is(err, syscall.ENOSPC))
		return
	}
	write := w.confirm(t, request, took, creditBytes)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.race.Err() != nil {
		w.Settle(write)
		return
	}
	h.won = &write
	h.decide()
}

// finish is called when the first try has ended. It returns the second, if only that was confirmed.
func (h *hedge) finish(first error) *api.Write {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.decide()
	h.timer.Stop()
	if h.won != nil && first == nil {
		h.w.Settle(*h.won)
		return nil
	}
	return h.won
}
