package vfs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/paddockfs/paddock"
)

// maxOffers bounds the tries to set a size, whose pauses double. The kernel takes none while one of its own calls is resizing the file.
const maxOffers = 15

var (
	errSizeRefused = fmt.Errorf("the kernel does not take the file's size: %w", paddock.ErrUnavailable)
	// errStepAside has a user of a delegation come back after its recall, for which the call that is resizing the file may be waiting.
	errStepAside = errors.New("the delegation is being given back")
)

// size returns the latest that is known, which is the given one unless the file is open.
func (f *File) size(known uint64) uint64 {
	if size, open := f.table.client.Size(f.inode); open {
		return size
	}
	return known
}

// KernelSize returns the bounds of the size that the kernel has.
func (f *File) KernelSize() (least, most uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.least, f.most
}

func (f *File) has(size uint64) bool { return f.least == size && f.most == size }

// isPlain reports whether a reply may change the size. Its caller might not cut the pages there until a new reader has mapped them.
func (f *File) isPlain() bool { return f.readers == 0 && f.serial == 0 }

// mayHave notes that the kernel may come to have the size, even after a reply that is on its way.
func (f *File) mayHave(size uint64) {
	if r := f.unlanded; !f.has(size) && (r == nil || r.isWrite || !r.answered || r.size != size) {
		f.noteFormer()
	}
	f.least, f.most, f.copierFinds = min(f.least, size), max(f.most, size), min(f.copierFinds, size)
	if r := f.unlanded; r != nil && r.answered && size != r.size {
		r.overtaken, r.undercut = true, r.undercut || size < r.size
	}
}

// Found is for the reply to a look-up, which must not wait. It returns the size to give, and whether the kernel may keep the attributes.
func (t *Table) Found(inode paddock.Inode, size uint64) (told uint64, lend bool) {
	return t.found(inode, size, true)
}

// Offered is Found for a reply that the kernel is to heed, and that has the kernel's own mtime. That drops no pages.
func (t *Table) Offered(inode paddock.Inode, size uint64) (told uint64) {
	told, _ = t.found(inode, size, false)
	return told
}

func (t *Table) found(inode paddock.Inode, size uint64, mayDrop bool) (told uint64, lend bool) {
	f := t.use(inode, size, size)
	defer f.Done()
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.isPlain():
		f.mayHave(size)
		return size, f.unlanded == nil || f.has(size)
	case f.least != f.most, mayDrop && f.shunsDrops():
		t.kernel.Expire(inode)
	}
	return f.least, f.has(size) && (!f.padding.cachedReads || f.lend())
}

// Show is for an open, a seek or a lock. It gives the kernel the file's size, which is no older than known, and returns it.
func (f *File) Show(ctx context.Context, known uint64, seeks bool) (size uint64, err error) {
	f.mu.Lock()
	defer f.unlock()
	return f.show(ctx, known, seeks)
}

// show lets the reply lower the size if no page can be loaded, unless the caller goes by the kernel's own.
func (f *File) show(ctx context.Context, known uint64, seeks bool) (size uint64, err error) {
	if err := f.outlastLoss(ctx); err != nil {
		return 0, err
	}
	if size = f.size(known); f.most <= size || f.isPlain() && !seeks {
		if size, err = f.extend(ctx, known); err != nil || f.has(size) || f.isPlain() && !seeks {
			f.mayHave(size)
			return size, err
		}
	}
	if f.readers > f.opening {
		return f.settleUnder(ctx)
	}
	size, err = f.settle(ctx, known, false)
	f.awaitFor(ctx, offerPatience, func() bool { return f.offers == 0 })
	return size, err
}

// Settle is Show for a caller that is about to read pages, and may keep to the size that it has seen before them.
func (f *File) Settle(ctx context.Context, thread uint32) (uint64, error) {
	defer f.Steady(func() bool { return f.table.kernel.MaySeek(thread) })()
	f.mu.Lock()
	defer f.unlock()
	f.noteReader(thread)
	if err := f.outlastLoss(ctx); err != nil {
		return 0, err
	}
	for {
		if _, err := f.settleUnder(ctx); err != nil {
			return 0, err
		}
		if again, err := f.outlastMiscopies(ctx, thread); !again {
			return f.least, err
		}
	}
}

func (f *File) settleUnder(ctx context.Context) (size uint64, err error) {
	err = f.under(ctx, forPages, false, func() (err error) {
		size, err = f.settle(ctx, 0, true)
		return err
	})
	return size, err
}

// Extend is Show, if the file has grown.
func (f *File) Extend(ctx context.Context) error {
	f.mu.Lock()
	size := f.size(0)
	behind := f.least < size || f.isLost()
	f.mu.Unlock()
	if !behind {
		return nil
	}
	_, err := f.Show(ctx, size, false)
	return err
}

// outlastLoss returns once the kernel has no pages from a delegation that has been lost.
func (f *File) outlastLoss(ctx context.Context) error {
	f.heedLoss()
	return f.await(ctx, func() bool { return !f.isLost() || f.needsLock() })
}

// extend raises the size if that can be done without a delegation.
func (f *File) extend(ctx context.Context, known uint64) (size uint64, err error) {
	if size = f.size(known); f.least >= size {
		return size, nil
	}
	err = f.alone(ctx, func() error {
		if err := f.awaitRise(ctx); err != nil {
			return err
		}
		size = f.size(known)
		f.raise(size)
		return nil
	})
	return size, err
}

// raise sends a notice, which may sleep on a page that a write holds, or a reader's load, even one that has yet to arrive. It needs busy.
func (f *File) raise(size uint64) {
	if f.least >= size || f.withholdsRise(size) {
		return
	}
	f.mayHave(size)
	raised, maySleep := false, f.paged || f.copiedTo || f.readers > f.opening
	r := f.unlanded
	f.unlocked(func() { raised = f.table.kernel.Raise(f.inode, size, maySleep) })
	if raised {
		f.noteFormer()
		f.least = size
	}
	if r != nil && r != f.unlanded && !r.isWrite {
		f.mayHave(r.size) // it may have landed after the notice
	}
}

// settle returns once the kernel has the latest size, and nothing is changing the file.
func (f *File) settle(ctx context.Context, known uint64, delegated bool) (size uint64, err error) {
	for try := 0; ; try++ {
		if r := f.unlanded; r != nil && r.isWrite && r.size > f.size(known) {
			// Its caller may be waiting for the very page that is to be loaded.
			_ = f.awaitLanding(ctx, r, overshotPatience)
		}
		err = f.alone(ctx, func() error {
			if err := f.awaitRise(ctx); err != nil {
				return err
			}
			size = f.size(known)
			if f.raise(size); !f.has(size) && !f.withholdsRise(size) {
				f.offer(ctx, size, grace<<try)
			}
			return nil
		})
		switch {
		case err != nil || f.has(size):
			return size, err
		case f.closed && delegated:
			return size, errStepAside
		case ctx.Err() != nil || try == maxOffers:
			return size, errSizeRefused
		}
		f.awaitFor(ctx, grace<<try/16, func() bool { return f.has(f.size(known)) || f.closed && delegated })
	}
}

// offer makes one try to set the size. The stat that succeeds may sleep on a parked load's page, and it takes a second to see that it has. It needs busy.
func (f *File) offer(ctx context.Context, size uint64, patience time.Duration) {
	f.mayHave(size)
	var answered, taken bool
	for range 2 {
		var has uint64
		f.offers++
		f.spawn(func() { has = f.table.kernel.Offer(f.inode, size) }, func() {
			f.offers, answered, taken = f.offers-1, true, taken || has == size
		})
		if f.awaitFor(ctx, patience, func() bool { return answered || f.has(size) }) {
			break
		}
	}
	if taken {
		f.least, f.most = size, size
	}
}
