package data

import (
	"context"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

// Each further server that is too slow makes the least patience backoffFactor times as long, up to maxBackoff.
const (
	backoffFactor = 8
	maxBackoff    = 64 * minPatience
	calmTime      = 3 * time.Second
)

// congestion keeps a writer from filling slow links and disks with pieces that it will give up and send again.
// Once a live server has been too slow, one piece goes at a time, and then more as they are confirmed. A quick one ends that, and so does calmTime without a slow one.
type congestion struct {
	// turn holds a value while a piece waits for room, so that they go in order.
	turn  chan struct{}
	freed wait.Bell

	mu           sync.Mutex
	sendingBytes int
	windowBytes  int // zero while there is no congestion
	patience     time.Duration
	lastCulprit  string
	slowAt       time.Time
	movedAt      time.Time // when a piece was last confirmed during congestion
}

func newCongestion() *congestion {
	return &congestion{turn: make(chan struct{}, 1), freed: wait.NewBell()}
}

// admit waits until the piece may be sent, or ctx ends. Either way it counts until release.
func (c *congestion) admit(ctx context.Context, length int) {
	if c.take(length, func() bool { return c.windowBytes == 0 }) {
		return
	}
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
	}
	fits := func() bool { return c.windowBytes == 0 || c.sendingBytes+length <= c.windowBytes || ctx.Err() != nil }
	for !c.take(length, fits) {
		c.freed.Await(ctx)
	}
}

func (c *congestion) take(length int, may func() bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sendingBytes == 0 && c.isCalm() {
		c.windowBytes, c.patience = 0, 0
	}
	if !may() {
		return false
	}
	c.sendingBytes += length
	return true
}

func (c *congestion) isCalm() bool { return c.windowBytes == 0 || time.Since(c.slowAt) > calmTime }

func (c *congestion) release(length int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendingBytes -= length
	c.freed.Ring()
}

func (c *congestion) leastPatience() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.patience
}

// noteSlow is for a server that was heard from, and yet outlasted that patience. One such may merely have a hung disk.
func (c *congestion) noteSlow(culprit string, patience time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.windowBytes != 0 && culprit != c.lastCulprit {
		c.patience = max(c.patience, min(backoffFactor*patience, maxBackoff))
	}
	c.windowBytes, c.lastCulprit, c.slowAt = schema.MaxPieceBytes, culprit, time.Now()
}

func (c *congestion) noteConfirmed(length int, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if took >= minPatience {
		c.slowAt = time.Now()
	}
	// A short piece is quick on any link, so it is judged as if it had been whole.
	if isQuick := took*time.Duration(schema.MaxPieceBytes/length) < minPatience; isQuick || c.isCalm() {
		c.windowBytes, c.patience = 0, 0
		return
	}
	if c.movedAt = time.Now(); patienceFactor*took < maxBackoff { // the patience could not grow with the window
		c.windowBytes += length
	}
	c.patience = max(c.patience-c.patience/16, min(patienceFactor*took, maxBackoff))
}

// Patiently returns the context for storing a piece. It ends after the patience, which begins again whenever a queue of pieces on a slow link or disk moves.
func (w *Writer) Patiently(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var expire func()
	expire = func() {
		w.congestion.mu.Lock()
		left := patience - time.Since(w.congestion.movedAt)
		w.congestion.mu.Unlock()
		if left <= 0 || ctx.Err() != nil {
			cancel()
			return
		}
		later := time.AfterFunc(left, expire)
		context.AfterFunc(ctx, func() { later.Stop() })
	}
	first := time.AfterFunc(patience, expire)
	return ctx, func() {
		first.Stop()
		cancel()
	}
}
