package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// The kernel has one set of pages for a file, and writes them back through any handle that has it mapped.
// So a task from before a fence could store to a page, and a later task's handle would publish that under the
// new epoch. Nothing says who stored, or even who has mapped. So no page is taken from any handle
// while one from an ended epoch is still open that can store to pages, or that writes through them.
var errStaleMapping = fmt.Errorf("a process from before a fence may have the file mapped: %w", paddock.ErrFenced)

// WritesThroughPages says that the kernel will copy the handle's writes into the file's pages. It does
// so before it asks, so a write that is refused is there as much as a store to a map would be.
func (h *Handle) WritesThroughPages() {
	f := h.file
	f.mu.Lock()
	defer f.mu.Unlock()
	h.mayStore = h.flags&syscall.O_ACCMODE == syscall.O_RDWR
	if h.draft != nil && !slices.Contains(f.mappable, h) {
		f.mappable = append(f.mappable, h)
	}
}

// ReadPages is ReadDelegated for the kernel's pages.
func (h *Handle) ReadPages(ctx context.Context, into []byte, offset uint64) (int, error) {
	h.file.mu.Lock()
	h.file.paged = true
	h.file.mu.Unlock()
	if h.file.client.Delegation(h.Inode()) == api.Exclusive {
		return h.read(ctx, into, offset, placed)
	}
	return h.ReadDelegated(ctx, into, offset)
}

// WriteBack takes whole pages of a memory map, and reports whether it could. If not, the file's next syncs fail.
func (h *Handle) WriteBack(ctx context.Context, pages []byte, offset uint64) (taken bool) {
	f, err := h.file, errStaleMapping
	if size := h.LastAttr().Size; offset >= size {
		return true // a store never lengthens a file
	} else if !f.hasStaleMapper() {
		err = h.WritePart(ctx, Part{Data: pages[:min(uint64(len(pages)), size-offset)], Offset: offset, Mapped: true})
	}
	if err == nil || h.draft == nil {
		return err == nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.client.latest().delegations.LoseStores(f.inode)
	if h.draft.fail(err); h.draft.loss == nil {
		h.draft.writers[anyMapper] = share{lastPart: h.draft.parts}
		h.draft.noteLoss()
		h.draft.dropIntentIfDue()
	}
	return false
}

var errRacedMap = errors.New("a write through the kernel's pages may have damaged a memory map's bytes")

// AbandonPages is Abandon for that reason.
func (h *Handle) AbandonPages() error { return h.Abandon(errRacedMap) }

// OthersMayStore reports whether a map of the file that is made through another handle could be stored to.
func (h *Handle) OthersMayStore() bool {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return slices.ContainsFunc(h.file.mappable, func(other *Handle) bool { return other != h && other.flags&syscall.O_ACCMODE == syscall.O_RDWR })
}

// recallPages has the kernel drop pages that may show writes which have been dropped.
func (f *file) recallPages() {
	if recall := f.client.recallDelegation.Load(); recall != nil {
		go (*recall)(f.inode, false)
	}
}

// IsDirty reports whether the file has bytes to publish.
func (c *Client) IsDirty(inode paddock.Inode) bool {
	f := c.files.find(inode)
	return f != nil && f.dirty()
}

// HasBytes reports whether pages of the open file would be loaded with those at the offset, as far as the file goes.
func (c *Client) HasBytes(ctx context.Context, inode paddock.Inode, offset uint64, data []byte) bool {
	f := c.files.find(inode)
	if f == nil {
		return false
	}
	ctx, cancel := c.whileMoving(ctx)
	defer cancel()
	has := make([]byte, len(data))
	n, err := f.readAfresh(ctx, span{offset, has}, new(readAhead), true)
	return err == nil && bytes.HasPrefix(data, has[:n])
}

// Writes reports whether the file is open for writing under an epoch that stands, or has bytes to publish.
func (c *Client) Writes(inode paddock.Inode) bool {
	f := c.files.find(inode)
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	d := f.draft
	return d != nil && d.failure() == nil && (len(d.handles) > 0 || len(d.pieces) > 0)
}

// isStorable reports whether a map of the file could be stored to. It needs f.mu.
func (f *file) isStorable() bool {
	return slices.ContainsFunc(f.mappable, func(h *Handle) bool { return h.flags&syscall.O_ACCMODE == syscall.O_RDWR })
}

func (h *Handle) isStale() bool { return h.draft.life.ended() != nil }

func (f *file) hasStaleMapper() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.mappable, (*Handle).isStale)
}

// LeavesStalePages reports whether the kernel must drop the file's pages before the handle is released.
// They may hold stores from an ended epoch, which other handles would go on to read, and to write back.
func (h *Handle) LeavesStalePages() bool {
	f := h.file
	f.mu.Lock()
	stale := slices.Contains(f.mappable, h) && h.isStale()
	f.mu.Unlock()
	return stale && f.client.files.isShared(f)
}

func (f *file) unmap(h *Handle) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mappable = slices.DeleteFunc(f.mappable, func(other *Handle) bool { return other == h })
}

// outlastStores must come before a sync or close gives the error of a draft that has failed. The kernel may
// have written back the handle's stores through a later one, whose draft must not publish them afterwards.
func (h *Handle) outlastStores(ctx context.Context) {
	f := h.file
	f.mu.Lock()
	later := f.draft
	mayHave := later != nil && later != h.draft && h.flags&syscall.O_ACCMODE == syscall.O_RDWR && slices.ContainsFunc(later.pieces, func(p *piece) bool { return p.mapped })
	f.mu.Unlock()
	if mayHave {
		_ = later.flush(ctx) // a failure is for its own handles
	}
}
