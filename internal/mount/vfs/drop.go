package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

// A drop writes its pages back one by one, and each write-back looks for direct reads. So more than fewWriteBacks are first written back together.
const fewWriteBacks = 4

var errYielded = errors.New("a request that holds the inode's lock goes first")

// Drop returns once the kernel has written back and dropped the pages. Its caller may hold the inode's lock, or not.
func (f *File) Drop(ctx context.Context) error {
	f.mu.Lock()
	defer f.unlock()
	if !f.hasPages() {
		return f.awaitAnswered(ctx)
	}
	return f.dropInOrder(ctx, everyPage)
}

// dropInOrder takes the inode's lock once it has had to yield, which shows that its caller does not hold that.
func (f *File) dropInOrder(ctx context.Context, s span) error {
	if err := f.dropOrYield(ctx, s); err != errYielded {
		return err
	}
	ctx, letGo := context.WithTimeout(ctx, f.table.client.Patience())
	defer letGo()
	lock := &inodeLock{ctx: ctx}
	go f.takeLock(lock)
	for {
		if err := f.await(ctx, func() bool { return lock.settled && !f.mustYield() }); err != nil {
			return err
		}
		if err := f.dropOrYield(ctx, s); err != errYielded {
			return err
		}
	}
}

// dropOrYield is drop for all but a Write or a Change. It lets go of busy as soon as one of those comes, since the kernel may be waiting for that.
func (f *File) dropOrYield(ctx context.Context, s span) error {
	return f.alone(ctx, func() error {
		if f.mustYield() {
			return errYielded
		}
		ctx, yield := context.WithCancelCause(ctx)
		defer yield(nil)
		f.yield = yield
		err := f.drop(ctx, s)
		if f.yield = nil; err != nil && context.Cause(ctx) == errYielded {
			return errYielded
		}
		return err
	})
}

func (f *File) mustYield() bool { return f.lockers > 0 && !f.standsIn }

// beginLocked must come before a request that holds the inode's lock waits for anything here.
func (f *File) beginLocked() (end func()) {
	if f.lockers++; f.yield != nil {
		f.yield(errYielded)
	}
	return func() { f.lockers, f.lockedAt = f.lockers-1, time.Now() }
}

// holdsUpDrop reports whether a truncation or a write through the pages must do without a delegation. An earlier such write has left
// pages outside one. Their recall may need the write-backs or the page that the request holds, so it cannot stand in.
func (f *File) holdsUpDrop() bool {
	return f.held != delegation.Exclusive && f.copiedTo && f.hasPages() && !f.sharesPages
}

// drop returns once the kernel has no page in the span, and the client has all that was stored to them. It needs busy, and the inode's lock or dropOrYield.
//
// The kernel stops at each page that a parked load has locked, so those loads are answered, and their pages go as it passes.
// One that comes later may lie behind it or ahead. If the kernel is slow, the last of them goes first, as the likeliest to lie ahead.
func (f *File) drop(ctx context.Context, s span) (err error) {
	if s.from >= s.to || !f.storable && !f.hasPages() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, f.table.client.Patience())
	defer cancel()
	if s != everyPage {
		f.forgetMissing(s) // the kernel drops those that a write covers by itself
	}
	var suspects []*load
	for patience := grace; f.mayHavePages(s); {
		if !f.invalidating {
			f.invalidate()
			patience = min(2*patience, time.Second)
		}
		if f.awaitFor(ctx, patience, func() bool { return !f.invalidating || !f.mayHavePages(s) }) {
			f.forgetMissing(s)
			continue
		}
		if ctx.Err() != nil {
			return paddock.ErrUnavailable
		}
		if suspects = slices.DeleteFunc(suspects, func(l *load) bool { return !slices.Contains(f.parked, l) }); len(suspects) == 0 {
			suspects = slices.SortedFunc(slices.Values(f.parked), func(a, b *load) int { return cmp.Compare(b.from, a.from) })
		}
		if len(suspects) > 0 {
			f.letThrough(suspects[0])
		}
	}
	if f.storable {
		f.unlocked(func() { err = f.table.kernel.AwaitWriteBacks(ctx, f.inode) })
	}
	return err
}

func (f *File) letThrough(l *load) {
	l.through = true
	l.hurry()
	f.admit(l)
}

func (f *File) invalidate() {
	serial := f.serial
	f.invalidating = true
	many := f.storable && len(f.pages) > fewWriteBacks
	f.spawn(func() {
		if many {
			f.table.kernel.WriteBack(f.inode)
		}
		f.table.kernel.Invalidate(f.inode)
	}, func() {
		f.invalidating = false
		f.forgetPages(serial)
	})
	for _, l := range f.parked {
		f.letThrough(l)
	}
}

// forgetMissing asks the kernel about the span's pages if they are few.
func (f *File) forgetMissing(s span) {
	if f.untracked != 0 || min(s.to-s.from, uint64(len(f.pages))) > fewPages {
		return
	}
	asked, indices := f.serial, f.pagesIn(s)
	if len(indices) > 0 {
		f.unlocked(func() { indices = f.table.kernel.Missing(f.inode, indices) })
	}
	f.forgetGone(indices, asked)
}

// forgetGone spares the pages that have been loaded since the kernel was asked.
func (f *File) forgetGone(indices []uint64, asked uint64) {
	f.forget(slices.DeleteFunc(indices, func(index uint64) bool {
		p, tracked := f.pages[index]
		return !tracked || p.load > asked
	}))
}
