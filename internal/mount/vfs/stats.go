package vfs

import (
	"cmp"
	"context"
	"time"

	"github.com/paddockfs/paddock"
)

// Stat is Show for stat(2). During a truncation or an allocation, Linux 7.3 gives that the lesser of our answer and its own size.
// So no reply from before the stat may be left to lower the kernel's. A later one has a size that the file had during the stat.
func (f *File) Stat(ctx context.Context, thread uint32, known uint64) (size uint64, err error) {
	f.mu.Lock()
	defer f.unlock()
	if r := f.unlanded; r != nil && !r.isWrite {
		if err := f.outlastReply(ctx, r, thread, known); err != nil {
			return 0, err
		}
	}
	return f.show(ctx, known, false)
}

// outlastReply returns once the reply cannot take the kernel's size below the file's.
func (f *File) outlastReply(ctx context.Context, r *reply, thread uint32, known uint64) error {
	if err := f.await(ctx, func() bool { return f.unlanded != r || r.answered }); err != nil {
		return err
	}
	if f.unlanded != r || r.size >= f.size(known) {
		return nil
	}
	if r.thread == thread && thread != 0 {
		f.land()
		return nil
	}
	deadline := time.Now().Add(landingPatience)
	f.awaitFor(ctx, time.Until(deadline), func() bool { return f.unlanded != r || !r.watched })
	switch {
	case f.unlanded != r:
		return nil
	case !time.Now().Before(deadline):
		return errUnlanded
	case ctx.Err() != nil:
		return paddock.ErrUnavailable
	}
	r.watched = true
	defer func() { r.watched = false }()
	return f.awaitLanding(ctx, r, time.Until(deadline))
}

// IsChanging reports whether a Stat may wait for the inode's lock.
func (f *File) IsChanging(known uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.unlanded
	return r != nil && !r.isWrite && r.answered && r.size < f.size(known)
}

// HasShrunkUnseen returns the size, and whether a Stat would take a delegation to lower the kernel's, though no page goes by that.
func (f *File) HasShrunkUnseen(known uint64) (size uint64, shrunk bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	size = f.size(known)
	return size, f.least > size && f.readers > f.opening && !f.paged && f.unlanded == nil && !f.table.client.Writes(f.inode)
}

// ShunsDrops reports whether a reply must bring no new mtime, at which the kernel drops the pages.
// Its caller would wait for a load, where no signal ends that. Or the pages may be stored to: a read may be filling them, or a write may have just copied to them.
func (f *File) ShunsDrops() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.shunsDrops()
}

func (f *File) shunsDrops() bool { return len(f.unanswered) > 0 || f.storable }

// HeldMtime is for a reply that the kernel must heed, and whose times no program sees. While the pages may be stored to, it returns the first that it was given.
func (f *File) HeldMtime(mtime int64) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.storable {
		return mtime
	}
	f.heldMtime = cmp.Or(f.heldMtime, mtime)
	return f.heldMtime
}
