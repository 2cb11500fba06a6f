package client

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

var errCutShort = errors.New("the mount ended in the middle of a write")

// NoteReturnedCalls must come just before the kernel is cut off. After that, a
// call that had finished cannot be told from one that has lost its later parts.
func (c *Client) NoteReturnedCalls() {
	c.awaitOpenCalls()
	for _, f := range c.files.all() {
		if d, call := f.openCall(); call != nil && call.Returned() && !call.isCutShort() {
			f.mu.Lock()
			if d.call == call {
				d.endCall()
			}
			f.mu.Unlock()
		}
	}
}

// awaitOpenCalls gives the mount a moment to find the ends of those calls that it can tell only by Between.
func (c *Client) awaitOpenCalls() {
	const patience = time.Second
	open := map[*file]*Call{}
	for _, f := range c.files.all() {
		_, open[f] = f.openCall()
	}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(time.Millisecond) {
		maps.DeleteFunc(open, func(f *file, call *Call) bool {
			_, now := f.openCall()
			return call == nil || now != call || call.Returned()
		})
		if len(open) == 0 {
			return
		}
	}
}

// IsCopying reports whether a Stepwise call to the file is under way.
func (c *Client) IsCopying(inode paddock.Inode) bool {
	f := c.files.find(inode)
	if f == nil {
		return false
	}
	_, call := f.openCall()
	return call != nil && call.Stepwise && !call.Returned()
}

func (f *file) openCall() (*draft, *Call) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.draft == nil {
		return nil, nil
	}
	return f.draft, f.draft.call
}

func (c *Call) isCutShort() bool { return c.CutShort != nil && c.CutShort() }

// dropCall takes the bytes of a call that was cut short out of the draft, so that
// the whole calls before it can be published. The draft takes no more parts.
func (d *draft) dropCall(call *Call) error {
	d.writing <- struct{}{}
	defer func() { <-d.writing }()
	uncut, excess, open := d.beginDrop(call)
	if !open {
		return nil
	}
	for _, p := range uncut {
		<-p.stored
	}
	whole := len(uncut)
	for ; whole > 0 && uncut[whole-1].length <= excess; whole-- {
		excess -= uncut[whole-1].length
	}
	dropped, head := uncut[whole:], (*piece)(nil)
	if whole > 0 && excess > 0 {
		var err error
		if head, err = d.storePart(uncut[whole-1], 0, uncut[whole-1].length-excess); err != nil {
			return d.abandon(err)
		}
		dropped = uncut[whole-1:]
	}
	return d.endDrop(dropped, head)
}

// beginDrop keeps parts and cuts out until endDrop. It returns the pieces after the last cut, and how many of their last bytes are the call's.
func (d *draft) beginDrop(call *Call) (uncut []*piece, excess int, open bool) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	if d.call != call || d.err != nil {
		return nil, 0, false
	}
	d.cutShort, d.copying = true, true
	d.send(d.closeTail())
	return slices.Clone(d.pieces[d.cutPieces:]), d.callBytes + d.callStores, true
}

// storePart makes a piece of some bytes of a stored one, since a piece is published whole or not at all.
func (d *draft) storePart(p *piece, skip, length int) (*piece, error) {
	if p.write == nil {
		return nil, errCutShort // it could not be stored, so the draft has failed already
	}
	c := d.file.client
	ctx, cancel := c.patiently(d.life.lease.Context())
	defer cancel()
	d.file.mu.Lock()
	start, bytes := p.start+uint64(skip), make([]byte, length)
	d.file.mu.Unlock()
	if err := c.reader.Read(ctx, schema.Extent{Start: start - uint64(skip), Length: uint32(p.length), Piece: p.write.Piece}, start, bytes); err != nil {
		return nil, err
	}
	write, err := d.life.writer.Store(ctx, bytes)
	if err != nil {
		return nil, err
	}
	return &piece{start: start, length: length, appended: p.appended, mapped: p.mapped, stored: p.stored,
		write: &api.Write{Start: start, Append: p.appended, Token: write.Token, Piece: write.Piece}}, nil
}

// endDrop puts head, if there is one, in place of the draft's last pieces.
func (d *draft) endDrop(dropped []*piece, head *piece) error {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.call, d.copying = nil, false
	d.trimRoom()
	if d.err != nil {
		if head != nil {
			d.life.writer.Settle(*head.write)
		}
		return d.err
	}
	for _, p := range dropped {
		d.life.writer.Settle(*p.write)
	}
	d.pieces = d.pieces[:len(d.pieces)-len(dropped)]
	if head != nil {
		d.pieces = append(d.pieces, head)
	}
	d.forgetDeserted(max(d.desertedPieces-len(d.pieces), 0))
	d.forget(0) // which works out the length again
	return nil
}
