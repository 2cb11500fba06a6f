package client

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/paddockfs/paddock"
)

// A file is incomplete if it lacks writes that were accepted, and their writer may take it for whole: a shell ignores
// what close(2) returns, and nothing can tell a memory map. Such a file must not be put in the place of a good one.
// So neither it nor a directory above it takes a new name, until a program has had the error or the file is written again.

// noteLoss follows the failure of a draft that had accepted bytes. It needs file.mu.
func (d *draft) noteLoss() {
	version := d.file.attr.Version
	if d.pin != nil {
		version = *d.pin // a later one is a successor's
	}
	d.loss = d.file.client.losses.add(d.file.inode, version, d.err, d.heard, d.markFile)
}

// told notes that a program has had an error for the draft's sake. Until the draft fails, that counts only for deserted pieces.
func (d *draft) told() {
	d.file.mu.Lock()
	d.heard = d.failure() != nil || d.desertedPieces > 0 && d.desertedPieces == len(d.pieces)
	lost := d.loss
	d.file.mu.Unlock()
	d.file.client.losses.tell(lost)
}

// CheckComplete fails if the file is incomplete.
//
// One that has changed since the loss, without being emptied, may still lack the bytes or not. It fails once, so that somebody hears.
func (c *Client) CheckComplete(ctx context.Context, inode paddock.Inode) error {
	l, changed, err := c.standingLoss(ctx, inode)
	if l == nil {
		return err
	}
	if changed {
		c.losses.excuse(inode, l.number)
	}
	c.config.Log.Warn("a new name is refused for a file that lacks writes: write it again, or remove it", "inode", inode, "error", l.err)
	return fmt.Errorf("inode %d lacks writes that were accepted: %w", inode, l.errno())
}

// standingLoss returns the loss that keeps the file incomplete, or nil, and whether the file has changed since.
func (c *Client) standingLoss(ctx context.Context, inode paddock.Inode) (_ *loss, changed bool, _ error) {
	l := c.losses.last(inode)
	if !l.incomplete {
		return nil, false, nil
	}
	attr, err := c.GetAttr(ctx, inode)
	switch changed = attr.Version > l.version; {
	case errors.Is(err, syscall.ESTALE), attr.EmptiedAt > l.version, changed && l.told:
		c.losses.excuse(inode, l.number)
		return nil, changed, nil
	case err != nil:
		return nil, false, err
	}
	return &l, changed, nil
}

// errno is what a refused name gives.
func (l *loss) errno() syscall.Errno {
	if errors.Is(l.err, syscall.ENOSPC) {
		return syscall.ENOSPC
	}
	return syscall.EIO
}
