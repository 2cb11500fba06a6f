package client

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// publishAfter is how long a write waits, if nobody closes or syncs its file.
const publishAfter = 2 * time.Second

// While a call is under way, its end is looked for at growing intervals.
const (
	minCallPause = 50 * time.Microsecond
	maxCallPause = 50 * time.Millisecond
)

// flush returns once every call that had returned is published.
func (d *draft) flush(ctx context.Context) error {
	d.file.mu.Lock()
	clean, err := len(d.pieces) == 0, d.failure()
	d.file.mu.Unlock()
	if !clean && err == nil {
		err = d.await(ctx, d.publish)
	}
	if err != nil {
		d.awaitWithdrawal()
	}
	return err
}

// await runs a publication and waits for it. The publication goes on if ctx
// ends: the writes are not only those of the process that has given up.
func (d *draft) await(ctx context.Context, publication func() error) error {
	defer wait.Begin(ctx, "publication").End()
	d.waiters.Add(1)
	defer d.waiters.Add(-1)
	done := make(chan error, 1)
	d.file.client.spawn(func() { done <- publication() })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return gaveUp(ctx)
	}
}

func (d *draft) publishLate() { d.file.client.spawn(d.publishUnasked) }

// publishUnasked publishes with nobody to tell of a failure, and sets the timer for whatever is left.
func (d *draft) publishUnasked() {
	_ = d.publish() // the draft remembers a failure, for its handles
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.timer != nil && d.failure() == nil {
		d.timer.Reset(publishAfter)
	}
}

func (d *draft) publish() error {
	if err := d.awaitCut(d.partsSoFar(), func(*Call) bool { return false }); err != nil {
		return err
	}
	return d.publishCut()
}

func (d *draft) partsSoFar() uint64 {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return d.parts
}

// awaitCut returns once there is a cut after that many parts, or the call that is in its way is left out.
func (d *draft) awaitCut(parts uint64, leaveOut func(*Call) bool) error {
	ctx, began := d.life.lease.Context(), time.Now()
	var returned *Call
	for pause := minCallPause; ; pause = min(2*pause, maxCallPause) {
		tail, open, done := d.tryCut(parts, returned)
		if tail != nil {
			d.store(tail)
		}
		switch {
		case done:
			return nil
		case open != nil && open != returned && open.Returned():
			if !open.isCutShort() {
				returned = open
			} else if err := d.dropCall(open); err != nil {
				return err
			}
		case open != nil && leaveOut(open):
			return nil
		case !wait.For(ctx, pause) || time.Since(began) > d.file.client.config.Patience:
			return gaveUp(ctx)
		}
	}
}

// tryCut cuts the draft, unless a cut covers the parts already or a call other
// than returned is open. If it cannot, the writer will at the end of its call.
func (d *draft) tryCut(parts uint64, returned *Call) (tail *piece, open *Call, done bool) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.call == returned {
		d.endCall()
	}
	switch {
	case d.cutParts >= parts || d.err != nil:
		return nil, nil, true
	case d.call == nil && !d.copying:
		return d.cut(), nil, true
	}
	d.cutWanted = true
	return nil, d.call, false
}

// cut marks all the pieces as whole calls. It needs file.mu, and the caller must store or send the tail.
func (d *draft) cut() (tail *piece) {
	d.cutPieces, d.cutParts, d.cutWanted = len(d.pieces), d.parts, false
	return d.closeTail()
}

// publishCut publishes the pieces before the latest cut. All that are of calls go in one transaction.
func (d *draft) publishCut() error {
	d.publishing <- struct{}{}
	defer func() { <-d.publishing }()
	d.file.mu.Lock()
	parts := d.cutParts
	d.file.mu.Unlock()
	pieces, author, err := d.storedPieces()
	if err != nil || len(pieces) == 0 {
		return err
	}
	f, writes := d.file, writesOf(pieces)
	f.mu.Lock()
	d.sent = &publication{pieces, f.attr.Version, make(chan struct{})}
	f.mu.Unlock()
	err = d.publishWrites(author, &api.PublishRequest{Inode: f.inode, Writes: writes})

	f.mu.Lock()
	defer f.mu.Unlock()
	close(d.sent.ended)
	d.sent = nil
	if err != nil {
		d.fail(err)
	}
	if d.err != nil {
		return d.err
	}
	d.life.writer.Settle(writes...)
	maps.DeleteFunc(d.writers, func(_ writer, its share) bool { return its.lastPart <= parts })
	before := d.length
	d.forget(len(pieces))
	f.client.metrics.publishedBytes.Add(float64(before - d.length))
	return nil
}

func (d *draft) publishWrites(author Caller, request *api.PublishRequest) error {
	err := d.commitWithoutSlivers(author, *request)
	for pass := 0; errors.Is(err, api.ErrFragmented) && pass < maxJoinPasses; pass++ {
		if err = d.joinExtentsUnder(author, request.Writes); err == nil {
			err = d.commit(author, request)
		}
	}
	return err
}

// storedPieces waits until the pieces before the cut are on the block servers.
func (d *draft) storedPieces() ([]*piece, Caller, error) {
	d.file.mu.Lock()
	pieces := d.pieces[:d.cutPieces]
	d.file.mu.Unlock()
	for _, p := range pieces {
		<-p.stored
	}
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return pieces, d.author, d.failure()
}

func writesOf(pieces []*piece) []api.Write {
	writes := make([]api.Write, len(pieces))
	for i, p := range pieces {
		writes[i] = *p.write
		writes[i].Unused, writes[i].Mapped = p.write.Piece.Length-uint32(p.length), p.mapped
	}
	return writes
}
