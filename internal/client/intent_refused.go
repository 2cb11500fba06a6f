package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

// A program may ignore the error of a write, and go on. So the file lacks the bytes of each write that an outage, a loss or a fence has refused.
//
// After a sync the servers have no intent for a fence to break, and a fenced epoch reports nothing. So the mount's next epoch does,
// which may be a new process's. A later version than the draft left may be a rerun's, so that report then counts only for bytes that are still unwritten.

// LossNotes keep the losses of which a fence would not tell the servers, for the mount's next process.
type LossNotes interface {
	// Keep returns once the end of the process cannot lose the note.
	Keep(Unreported) (remove func())
	// Left yields the notes of earlier processes, each with the function that removes it.
	Left() iter.Seq2[Unreported, func()]
}

// Unreported is such a loss. Its fields are as in schema.Intent.
type Unreported struct {
	Inode   paddock.Inode
	Version uint64
	Missing []schema.Span
}

// RefuseWrite takes the error of a part that may not have reached WritePart.
func (h *Handle) RefuseWrite(ctx context.Context, part *Part, cause error) {
	if h.draft != nil && h.draft.noteRefusal(ctx, part, cause) {
		h.draft.awaitWithdrawal()
		h.told(ctx)
	}
}

// RefuseCopy is for a copy to the file that has failed at its source, and so has brought no part.
func (h *Handle) RefuseCopy(ctx context.Context, span schema.Span, cause error) {
	if h.draft != nil && h.draft.noteMissing(ctx, cause, func() schema.Span { return span }) {
		h.draft.awaitWithdrawal()
	}
}

func (d *draft) noteRefusal(ctx context.Context, part *Part, cause error) (failed bool) {
	return !part.Mapped && len(part.Data) > 0 && d.noteMissing(ctx, cause, func() schema.Span { return d.restOfCall(part) })
}

// noteMissing reports whether it has failed the draft, as it does in an outage.
// A killed process fails nobody, and a refusal such as ENOSPC is for its caller alone, as on a local disk.
func (d *draft) noteMissing(ctx context.Context, cause error, where func() schema.Span) (failed bool) {
	if ctx.Err() != nil {
		return false
	}
	d.file.mu.Lock()
	counts := d.loss != nil || d.life.ended() != nil || d.err == nil && paddock.Transient(cause)
	d.file.mu.Unlock()
	if !counts {
		return false
	}
	span := where()
	defer func() { d.reportLate(d.file.client.latest()) }()
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.loss != nil {
		d.widenLoss(span)
		return false
	}
	if spans := joinSpans(d.intent.refused, span); !slices.Equal(spans, d.intent.refused) {
		d.intent.refused = spans
		d.oweReport()
	}
	if d.life.ended() != nil {
		return false
	}
	if d.fail(cause); d.loss == nil {
		d.noteLoss()
		d.dropIntentIfDue()
	}
	return true
}

// restOfCall returns where a part would have gone, with the later ones that the kernel will not send after an error.
func (d *draft) restOfCall(part *Part) schema.Span {
	var length uint64
	if part.Call != nil && part.Call.Length != nil {
		length = min(part.Call.Length(), maxCallBytes)
	}
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.call != nil && d.mayContinue(part) {
		length -= min(length, uint64(d.callBytes))
	}
	return lostSpan(part.Offset, max(length, uint64(len(part.Data))), part.Append)
}

func lostSpan(start, length uint64, appended bool) schema.Span {
	if appended {
		return schema.Span{From: start, To: anyOffset} // another node's appends would have moved it
	}
	return schema.Span{From: start, To: start + length}
}

func joinSpans(spans []schema.Span, more ...schema.Span) []schema.Span {
	return schema.JoinSpans(schema.MaxMissing, spans, more)
}

// missing returns spans that cover all that the draft loses. It returns none if stores to a map may be lost, which could be anywhere. It needs file.mu.
func (d *draft) missing() []schema.Span {
	if d.loss != nil {
		return d.loss.missing
	} else if d.hasStores || d.mapped {
		return nil
	}
	var dropped []schema.Span
	for _, p := range d.pieces {
		dropped = append(dropped, lostSpan(p.start, uint64(p.length), p.appended))
	}
	return joinSpans(d.intent.refused, dropped...)
}

// widenLoss needs file.mu.
func (d *draft) widenLoss(span schema.Span) {
	l, spans := d.loss, joinSpans(d.loss.missing, span)
	if len(l.missing) == 0 || slices.Equal(spans, l.missing) {
		return
	}
	l.missing = spans
	if d.oweReport(); d.intent.queuedUnder == d.life {
		return
	}
	d.intent.queuedUnder = d.life
	request := api.SetIntentRequest{Loss: l.asIntent(d.file.client.losses.isTold(l)), Writing: true}
	d.reportLost(func(ctx context.Context) error {
		d.file.mu.Lock()
		d.intent.queuedUnder = nil
		emptied := d.file.attr.EmptiedAt > l.version // so the epoch's intent may be a later draft's
		d.file.mu.Unlock()
		if emptied {
			d.file.client.noteReported(d)
			return nil
		}
		return d.sendMissing(ctx, d.life, request)
	})
}

// oweReport is for bytes that the file has just been found to lack. It needs file.mu.
func (d *draft) oweReport() {
	reach := uint64(anyOffset)
	if spans := d.missing(); len(spans) > 0 {
		reach = spans[len(spans)-1].To
	}
	if d.intent.covers(reach) || d.intent.leftAt == nil {
		return
	}
	c, remove := d.file.client, func() {}
	if c.config.Notes != nil {
		remove = c.config.Notes.Keep(Unreported{d.file.inode, *d.intent.leftAt, d.missing()})
	}
	if earlier, had := c.unreported.Swap(d, remove); had {
		earlier.(func())()
	}
}

func (c *Client) noteReported(key any) {
	if remove, had := c.unreported.LoadAndDelete(key); had {
		remove.(func())()
	}
}

// isAnswer reports whether the servers have judged a report.
func isAnswer(err error) bool { return !paddock.Transient(err) && !errors.Is(err, paddock.ErrFenced) }

// noteVersion is for one that the mount has just learnt of. It needs file.mu.
func (d *draft) noteVersion(version uint64) {
	if d.life.lease.Left() > 0 {
		d.intent.leftAt = &version
	}
}

// awaitVersion is for an open. A refused write can be reported only with a version from before the fence, so an open fails if it may have found a later one.
// If the lease has run out by the mount's own clock, its next renewal tells which.
func (d *draft) awaitVersion(ctx context.Context) error {
	const pause = 10 * time.Millisecond
	hasVersion := func() bool {
		d.file.mu.Lock()
		defer d.file.mu.Unlock()
		if d.intent.leftAt == nil {
			d.noteVersion(d.file.attr.Version)
		}
		return d.intent.leftAt != nil
	}
	for began := time.Now(); !hasVersion(); {
		if d.life.ended() != nil {
			return errHeld
		} else if time.Since(began) > d.file.client.config.Patience || !wait.For(ctx, pause) {
			return fmt.Errorf("the mount's lease has not been renewed: %w", paddock.ErrUnavailable)
		}
	}
	return nil
}

// sendMissing sends a report with all that the draft has lost by now.
func (d *draft) sendMissing(ctx context.Context, under *life, request api.SetIntentRequest) error {
	loss := *request.Loss
	d.file.mu.Lock()
	loss.Missing, request.Loss = d.missing(), &loss
	d.file.mu.Unlock()
	err := d.sendIntentUnder(ctx, under, request)
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	setsMissing := request.Writing || under != d.life // a revision keeps what the servers have
	if setsMissing && isAnswer(err) && slices.Equal(loss.Missing, d.missing()) {
		d.file.client.noteReported(d)
	}
	return err
}

// reportLate has a later life report what the draft's own could not.
func (d *draft) reportLate(under *life) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if _, owed := d.file.client.unreported.Load(d); !owed || under == d.life || d.life.ended() == nil || d.intent.queuedUnder == under {
		return
	}
	d.intent.queuedUnder = under
	request := d.file.client.lateReport(Unreported{Inode: d.file.inode, Version: *d.intent.leftAt})
	d.reportUnder(under, time.Now(), func(ctx context.Context) error {
		d.file.mu.Lock()
		d.intent.queuedUnder = nil
		d.file.mu.Unlock()
		return d.sendMissing(ctx, under, request)
	})
}

func (c *Client) lateReport(u Unreported) api.SetIntentRequest {
	return api.SetIntentRequest{Inode: u.Inode, Late: true, Loss: &schema.Intent{Number: c.losses.number(), Version: u.Version, State: schema.Unfinished, Missing: u.Missing}}
}

// inheritLosses has those of the mount's earlier processes reported, by its first life that is not held.
func (c *Client) inheritLosses(ctx context.Context, first *life) {
	if c.config.Notes == nil {
		return
	}
	for loss, remove := range c.config.Notes.Left() {
		c.unreported.Store(&loss, remove)
	}
	c.reportEarlierLives(first)
	c.awaitLateReports(ctx)
}

func (c *Client) reportInherited(under *life, loss *Unreported) {
	request := c.lateReport(*loss)
	c.send(under, report{inode: loss.Inode, lostAt: time.Now()}, nil, func(ctx context.Context) error {
		_, err := changeUnder(ctx, c, under, Caller{}, loss.Inode.Partition(), api.SetIntent, new(request))
		if isAnswer(err) {
			c.noteReported(loss)
		}
		return err
	})
}

// reportEarlierLives must come before the life lets any change in.
func (c *Client) reportEarlierLives(next *life) {
	for key := range c.unreported.Range {
		switch key := key.(type) {
		case *draft:
			key.reportLate(next)
		case *Unreported:
			c.reportInherited(next, key)
		}
	}
}

// awaitLateReports gives them a moment, since the caller's next step may be on another node.
func (c *Client) awaitLateReports(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	_ = c.awaitReports(ctx, 0)
}
