package client

import (
	"context"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// A mount that dies cannot say which files lost writes. So the servers are told beforehand which are being saved:
// by a create, by an open that can only write, and by a publication that no program asked for.
// One that was asked for takes that back, so a plain close needs no call of its own.

// A saving is what the servers were last told.
type saving int

const (
	notSaving saving = iota
	savingBegun
	savedInPart
)

// closedPatience is how long a close or a sync waits to tell the servers of itself. Its bytes are published, so no outage may fail it.
const closedPatience = time.Second

// beginSaving follows an open. Many programs open a file O_RDWR only to read it, so that does not count.
func (h *Handle) beginSaving(ctx context.Context) error {
	if h.flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		return nil
	}
	f, c := h.file, h.file.client
	ctx, cancel := c.patiently(ctx)
	defer cancel()
	c.awaitClosings(ctx, f.inode)
	h.draft.noteSaving()
	_, err := changeUnder(ctx, c, h.draft.life, Caller{}, f.inode.Partition(), api.SetUnclosed, &api.SetUnclosedRequest{Inode: f.inode, Unclosed: true})
	return err
}

func (d *draft) noteSaving() {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.saving = max(d.saving, savingBegun)
}

func (d *draft) isSaving() bool {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	return d.saving != notSaving
}

// WouldFinish reports whether a Flush would tell the servers that the file is whole.
func (h *Handle) WouldFinish() bool {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.draft != nil && (len(h.draft.pieces) > 0 || h.draft.saving == savedInPart)
}

// goesOn says, until the next flush, that the draft's writers have not finished.
func (d *draft) goesOn() {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	d.midway = true
}

// confirmSaved is endSaving for a close or a sync.
func (d *draft) confirmSaved(ctx context.Context, from saving) {
	if d.endSaving(func() bool { return d.saving >= from }) {
		ctx, cancel := context.WithTimeout(ctx, closedPatience)
		defer cancel()
		d.file.client.awaitClosings(ctx, d.file.inode)
	}
}

// endSaving tells the servers in the background that the file is whole, if it is and they need to hear. It calls due under file.mu.
func (d *draft) endSaving(due func() bool) (sending bool) {
	f, c := d.file, d.file.client
	f.mu.Lock()
	if d.saving == notSaving || len(d.pieces) > 0 || d.loss != nil || !due() {
		f.mu.Unlock()
		return false
	}
	under, sent := d.life.lease, make(chan struct{})
	d.saving = notSaving
	c.closings.Store(sent, f.inode)
	f.mu.Unlock()
	c.spawn(func() {
		defer c.closings.Delete(sent)
		defer close(sent)
		// It fails only with the epoch.
		_, _ = changeWithin(under.Context(), c, under, Caller{}, f.inode.Partition(), api.SetUnclosed, &api.SetUnclosedRequest{Inode: f.inode})
	})
	return true
}

// awaitClosings waits for what endSaving has begun for the file, or for every file if that is 0.
func (c *Client) awaitClosings(ctx context.Context, inode paddock.Inode) {
	for sent, its := range c.closings.Range {
		if inode != 0 && its != inode {
			continue
		}
		select {
		case <-sent.(chan struct{}):
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	}
}
