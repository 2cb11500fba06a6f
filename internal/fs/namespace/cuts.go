package namespace

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A truncation or a punch may drop more extents than one transaction can. It takes effect in its first step
// all the same, which records a Cut that hides the rest from readers. Later steps change nothing that shows.
// Any change to the file's bytes takes those steps first, so it does not matter if the cut's own call never comes back.

// afterOwnChange is the Cursor of a call that has taken effect.
const afterOwnChange = 2

// narrowCut takes one step, and removes the Cut after the last.
func (n node) narrowCut(tx kv.Tx) {
	cut, budget := *n.Cut, extentsPerStep
	if n.Cut = nil; cut.Into != 0 {
		n.handOver(tx, cut.Into, cut.Given)
	} else if cut.Shortens {
		n.shorten(tx, cut.From)
	} else if cut.From = n.punch(tx, cut.From, cut.To, &budget); cut.From < cut.To {
		n.Cut = &cut
	}
}

// shorten sets the size that readers see. It also lengthens.
func (n node) shorten(tx kv.Tx, size uint64) {
	if !n.resize(tx, size) {
		n.Cut = &schema.Cut{From: size, To: maxFileBytes, Shortens: true}
	}
}

// endStep ends a step of a call that has taken effect. The call itself ends once no Cut is left.
func (c *Call) endStep(n node) (*api.Attr, error) {
	if n.Cut != nil {
		return nil, c.pauseAt(n, afterOwnChange)
	}
	n.save(c.Tx)
	return n.attr(), nil
}

// hasCut reports whether the call has taken effect.
func (c *Call) hasCut() bool { return c.Cursor == afterOwnChange }

// resumeCut is every step of a truncation or a punch but the first.
func (c *Call) resumeCut(n node) (*api.Attr, error) {
	if n.Cut == nil {
		return n.attr(), nil // another change has finished it
	}
	n.narrowCut(c.Tx)
	return c.endStep(n)
}

// NarrowCut takes one step of a Cut that its own call may have left, and reports whether the file is rid of it.
func NarrowCut(tx kv.Tx, id paddock.Inode) (done bool) {
	n, err := loadFile(tx, id)
	if err != nil || n.Cut == nil {
		return true
	}
	n.narrowCut(tx)
	n.save(tx)
	return n.Cut == nil
}

// visibleSize is the size that readers see.
func (n node) visibleSize() uint64 {
	if n.Cut != nil && n.Cut.Shortens {
		return n.Cut.From
	}
	return n.Size
}

// visibleAllocation is the Allocated that readers see.
func (n node) visibleAllocation() uint64 {
	if n.Cut != nil {
		return min(n.Allocated, n.visibleSize())
	}
	return n.Allocated
}

// visibleSpan returns the first run of the file, from an offset on, that no Cut hides. It may be empty.
func (n node) visibleSpan(offset uint64) (from, to uint64) {
	switch {
	case n.Cut == nil:
		return offset, n.Size
	case offset < n.Cut.From:
		return offset, min(n.Cut.From, n.Size)
	}
	return max(offset, n.Cut.To), n.visibleSize()
}

// visiblePart returns what the Cut leaves of an extent, which it does not cover whole.
func (n node) visiblePart(e schema.Extent) schema.Extent {
	switch cut := n.Cut; {
	case cut == nil || e.End() <= cut.From || e.Start >= cut.To:
	case e.Start < cut.From:
		e.Length = uint32(cut.From - e.Start)
	default:
		hidden := uint32(cut.To - e.Start)
		e.Start, e.Skip, e.Length = cut.To, e.Skip+hidden, e.Length-hidden
	}
	return e
}
