package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
)

// A file is incomplete if it lacks writes that were accepted, and their writer may take it for whole: a shell ignores
// what close(2) returns, and nothing can tell a memory map. Such a file must not be put in the place of a good one.
// So neither it nor a directory above it takes a new name, until each writer has had the error or the file is written again.

// noteLoss follows the failure of a draft that had accepted bytes. It needs file.mu.
func (d *draft) noteLoss() {
	version := d.file.attr.Version
	if d.pin != nil {
		version = *d.pin // a later one is a successor's
	}
	d.loss = &loss{err: d.err, ordered: d.ordered, version: version, unheard: slices.Collect(maps.Keys(d.writers)),
		mark: &mark{client: d.file.client, lease: d.life.lease, inode: d.file.inode, deserted: d.pin != nil}}
	d.file.client.losses.add(&d.file.attr, d.file.inode, d.loss)
}

// told notes that the handle's program has had an error. Until the draft fails, that counts only for deserted pieces.
func (h *Handle) told(ctx context.Context) {
	d := h.draft
	isOwn := func(w writer) bool {
		return w == h.writer || w == anyMapper && h.flags&syscall.O_ACCMODE == syscall.O_RDWR
	}
	d.file.mu.Lock()
	if d.failure() != nil || d.desertedPieces > 0 && d.desertedPieces == len(d.pieces) {
		maps.DeleteFunc(d.writers, func(w writer, _ uint64) bool { return isOwn(w) })
	}
	d.file.mu.Unlock()
	d.reviseLoss(ctx, func(l *loss) { l.unheard = slices.DeleteFunc(l.unheard, isOwn) })
}

// reviseLoss does nothing unless the draft has one.
func (d *draft) reviseLoss(ctx context.Context, change func(*loss)) {
	d.file.mu.Lock()
	own := d.loss
	d.file.mu.Unlock()
	d.file.client.losses.revise(ctx, d.file.inode, func(l *loss) {
		if l == own {
			change(l)
		}
	})
}

// A Closer says what becomes of the error of a close.
type Closer int

const (
	// Listens is a caller of close(2).
	Listens Closer = iota
	// GoesOn gets no error, as in dup2(2), an exec or an exit.
	GoesOn
)

// closeFailed must come before the close returns, since its caller's next step may be on another node.
//
// Only the last close of an open file tells anybody, and only if no earlier one went unheard. Shells close copies of a descriptor, and heed none of those.
func (h *Handle) closeFailed(ctx context.Context, by Closer) {
	if by == Listens {
		h.closedAloud.Store(true)
	} else {
		h.closedDeaf.Store(true)
	}
	if fence := h.draft.life.ended(); fence != nil {
		_ = h.draft.abandon(fence) // which is about to happen anyway
	}
	h.draft.reviseLoss(ctx, func(*loss) {}) // which waits for its mark
}

// CheckComplete fails if the file is incomplete.
//
// One that has changed since the loss, without being emptied, may still lack the bytes or not. It fails once, so that somebody hears.
func (c *Client) CheckComplete(ctx context.Context, inode paddock.Inode) error {
	l, err := c.standingLoss(ctx, inode, true)
	if l == nil {
		return err
	}
	c.config.Log.Warn("a new name is refused for a file that lacks writes: write it again, or remove it", "inode", inode, "error", l.err)
	return fmt.Errorf("inode %d lacks writes that were accepted: %w", inode, l.errno())
}

// standingLoss returns a loss that keeps the file incomplete, or nil, and excuses those that are out of date. Refuses says that somebody will hear of it.
func (c *Client) standingLoss(ctx context.Context, inode paddock.Inode, refuses bool) (standing *loss, _ error) {
	suspect := false
	if c.losses.revise(ctx, inode, func(l *loss) { suspect = suspect || l.stands() }); !suspect {
		return nil, nil
	}
	attr, err := c.GetAttr(ctx, inode)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return nil, err
	}
	c.losses.revise(ctx, inode, func(l *loss) {
		changed := attr.Version > l.version
		if err != nil || attr.EmptiedAt > l.version || changed && l.isTold() {
			l.excused = true
		} else if l.stands() {
			standing, l.excused = l, changed && refuses
		}
	})
	return standing, nil
}

// errno is what a refused name gives.
func (l *loss) errno() syscall.Errno {
	if errors.Is(l.err, syscall.ENOSPC) {
		return syscall.ENOSPC
	}
	return syscall.EIO
}
