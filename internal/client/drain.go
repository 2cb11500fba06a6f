package client

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
)

// A delegation is released once the calls that were made under it are published. The release does not wait for a later call,
// nor for one that stands still: either may be waiting, in the kernel, for a page that waits for this release.

// Return gives a delegation back, once what has been written to the file is published. It does not wait.
// The publication takes the release along, so call it before a Flush.
func (c *Client) Return(inode paddock.Inode) {
	holder := c.latest().delegations
	if f := c.files.find(inode); f != nil && holder.Guards(inode) {
		f.cutForReturn()
	}
	holder.Return(inode)
}

func (f *file) cutForReturn() {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := f.draft
	if d == nil {
		return
	}
	if d.returnedParts = new(d.parts); d.call == nil && !d.copying {
		d.send(d.cut())
	} else {
		d.cutWanted = true
	}
}

// Drain tries again after a failure, which leaves either no draft or one whose open call has yet to end.
func (d delegate) Drain(ctx context.Context, inode paddock.Inode) {
	for f := d.files.find(inode); f != nil && ctx.Err() == nil; {
		if draft, _ := f.openCall(); draft == nil || draft.drain() == nil {
			return
		}
	}
}

func (d *draft) drain() error {
	if err := d.publishAnnounced(); err != nil {
		return err
	}
	if d.file.isLocked() {
		d.heedDroppedLogs()
	}
	d.file.mu.Lock()
	owed := d.parts
	if d.returnedParts != nil {
		owed, d.returnedParts = *d.returnedParts, nil
	}
	d.file.mu.Unlock()
	return d.publishThrough(owed)
}

func (d *draft) publishThrough(owed uint64) error {
	seen, since := d.partsSoFar(), time.Now()
	var endUrge func()
	err := d.awaitCut(owed, func(open *Call) bool {
		if endUrge == nil && d.life.delegations.IsAwaited(d.file.inode) {
			endUrge = d.file.client.Urge(d.file.inode)
		}
		if parts := d.partsSoFar(); parts != seen {
			seen, since = parts, time.Now()
		}
		if time.Since(since) <= publishAfter || !d.life.delegations.IsWaiting() {
			return false
		}
		d.writing <- struct{}{}
		defer func() { <-d.writing }()
		return d.cutBefore(open, false)
	})
	if endUrge != nil {
		endUrge()
	}
	if err != nil {
		return err
	}
	return d.publishCut()
}

// cutBefore puts the open call's bytes last, and makes a cut before them. It reports whether it could. It needs d.writing.
// To part a piece takes room, unless the call is doomed: the draft must then fail once the cut is published.
func (d *draft) cutBefore(call *Call, doomed bool) bool {
	f := d.file
	f.mu.Lock()
	defer f.mu.Unlock()
	if d.call != call || d.err != nil {
		return false
	}
	d.copying = true // which keeps other cuts out
	d.send(d.closeTail())
	uncut, callBytes := slices.Clone(d.pieces[d.cutPieces:]), d.callBytes
	f.mu.Unlock()
	for _, p := range uncut {
		<-p.stored
	}
	before, shared, own, ownBytes := splitAtCall(uncut, callBytes)
	var halves []*piece
	var err error
	if !doomed {
		halves, err = d.halve(shared, ownBytes)
	}
	f.mu.Lock()
	d.copying = false
	d.trimRoom()
	if len(halves) == 2 {
		before[slices.Index(before, shared)], own = halves[0], slices.Insert(own, 0, halves[1])
	}
	if err != nil || d.err != nil || overlapsLaterStores(uncut, shared, own) {
		d.settle(halves)
		return false
	}
	if shared != nil && doomed {
		shared.length -= ownBytes
		if len(own) == 0 { // a draft that has no pieces left has lost nothing
			own = []*piece{{start: shared.end(), appended: shared.appended, stored: shared.stored}}
		}
	} else if shared != nil {
		d.life.writer.Settle(*shared.write)
	}
	d.pieces = slices.Concat(d.pieces[:d.cutPieces], before, own)
	if d.desertedPieces > d.cutPieces {
		d.desertedPieces = len(d.pieces)
	}
	d.cutPieces += len(before)
	d.layOut()
	return true
}

// splitAtCall takes the pieces of the last call out from the others. One of those may be shared, and end with ownBytes of the call.
func splitAtCall(pieces []*piece, callBytes int) (before []*piece, shared *piece, own []*piece, ownBytes int) {
	for _, p := range slices.Backward(pieces) {
		if !p.mapped && p.length <= callBytes {
			own, callBytes = append(own, p), callBytes-p.length
			continue
		}
		if before = append(before, p); !p.mapped && callBytes > 0 {
			shared, ownBytes, callBytes = p, callBytes, 0
		}
	}
	slices.Reverse(before)
	slices.Reverse(own)
	return before, shared, own, ownBytes
}

// halve stores the piece, if there is one, again as two. The second has that many bytes.
func (d *draft) halve(p *piece, last int) (halves []*piece, _ error) {
	if p == nil {
		return nil, nil
	}
	for _, part := range [][2]int{{0, p.length - last}, {p.length - last, last}} {
		half, err := d.storePart(p, part[0], part[1])
		if err != nil {
			return halves, err
		}
		halves = append(halves, half)
	}
	return halves, nil
}

// overlapsLaterStores reports whether a page that was written back during the call may have some of its bytes.
func overlapsLaterStores(uncut []*piece, shared *piece, own []*piece) bool {
	first := slices.IndexFunc(uncut, func(p *piece) bool { return p == shared || slices.Contains(own, p) })
	return first >= 0 && slices.ContainsFunc(uncut[first:], func(page *piece) bool {
		return page.mapped && slices.ContainsFunc(own, func(p *piece) bool { return p.start < page.end() && page.start < p.end() })
	})
}
