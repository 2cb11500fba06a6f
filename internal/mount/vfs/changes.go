package vfs

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

const (
	// landingPatience is how long an open or a stat waits for a reply to land. Its own caller may hold the inode's lock.
	landingPatience = 10 * time.Second
	// overshotPatience is how long a load waits for a write that will make the kernel's size too great.
	overshotPatience = 100 * time.Millisecond
	// offerPatience is how long a change waits for an offer, which may be waiting for the change.
	offerPatience = 2 * time.Second
	// minCutBytes is the shortest part after which the kernel goes on with a direct write.
	minCutBytes = 256
)

// A reply is one that sets the kernel's size whenever its caller next runs, however late that is.
// The caller holds the inode's lock until then.
type reply struct {
	thread   uint32
	began    time.Time // zero for a write
	size     uint64
	answered bool
	// overtaken says that the kernel may be left with another size, and undercut that this may be a smaller one.
	overtaken, undercut bool
	// isWrite marks one that can only raise the size, and that more parts of its call may follow.
	isWrite bool
	// undelegated marks one that no delegation waits for, so the next reader must.
	undelegated bool
	// watched says that a stat is looking for its landing. That takes threads, so the other stats only wait.
	watched bool
}

// Locked is for a request that is made under the inode's lock, and so after the last reply has landed.
func (f *File) Locked() {
	f.mu.Lock()
	defer f.unlock()
	f.land()
	f.unfinished, f.padding.reads.amidWrite = false, false
	f.copiedAfter, f.copierFinds = f.serial, f.least
}

// Heard is for a request that begins a new call of the thread.
func (f *File) Heard(thread uint32) {
	f.mu.Lock()
	defer f.unlock()
	f.unfinished = f.unfinished && f.writer != thread
	if f.unlanded != nil && f.unlanded.thread == thread {
		f.land()
	}
}

// AwaitsLanding reports whether a reader's Open would wait for the inode's lock.
func (f *File) AwaitsLanding() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unlanded != nil && f.unlanded.undelegated
}

func (f *File) land() {
	switch r := f.unlanded; {
	case r == nil || !r.answered:
		return
	case r.isWrite && !r.overtaken:
		f.least = max(f.least, r.size)
	case r.isWrite:
		f.most = max(f.most, r.size)
	case r.overtaken:
		f.mayHave(r.size)
	default:
		f.least, f.most, f.copierFinds = r.size, r.size, r.size // no write began while it had the lock
	}
	f.unlanded = nil
}

// landIfLeft needs no lock of the inode, which somebody else may keep for long.
func (f *File) landIfLeft() {
	r, left := f.unlanded, false
	if r != nil && r.answered && !r.isWrite {
		f.unlocked(func() { left = f.table.kernel.HasLeft(r.thread, r.began) })
	}
	if left && f.unlanded == r {
		f.land()
	}
}

var errUnlanded = fmt.Errorf("a change of the file has yet to return, and will set its size: %w", syscall.EIO)

// awaitLanding fails after the patience. Only a write's reply, which cannot lower the size, is then taken to have landed.
func (f *File) awaitLanding(ctx context.Context, r *reply, patience time.Duration) error {
	k := f.table.kernel
	if err := f.await(ctx, func() bool { return r.answered || f.unlanded != r }); err != nil {
		return err
	}
	over := false
	for began, looks := time.Now(), 0; f.unlanded == r; looks++ {
		f.landIfLeft()
		switch {
		case f.unlanded != r:
		case r.isWrite && (over || time.Since(began) > patience):
			f.land()
		case time.Since(began) > patience:
			return errUnlanded
		case ctx.Err() != nil:
			return paddock.ErrUnavailable
		case looks == 0:
			f.spawn(func() { k.Lock(f.inode, f.Locked) }, func() { over = true })
			fallthrough
		default:
			f.awaitFor(ctx, 2*grace, func() bool { return over && r.isWrite || f.unlanded != r })
		}
	}
	return nil
}

// change runs a request that holds the inode's lock. Begins marks the first or only one of a call that will change bytes, and has not done so yet.
func (f *File) change(ctx context.Context, n need, begins bool, thread uint32, work func() error) error {
	defer f.beginLocked()()
	if f.land(); f.readers == 0 && f.lingers.Load() {
		f.recall()
	}
	inTurn := func() error {
		if rs := &f.padding.reads; begins && f.padding.cachedReads {
			rs.amidWrite = false
			delete(rs.byThread, thread)
			defer f.outlastReads(ctx)()
			rs.overtake()
		}
		if n != forNothing {
			f.awaitFor(ctx, offerPatience, func() bool { return f.offers == 0 && !f.busy })
		}
		return f.alone(ctx, work)
	}
	if n == forNothing {
		return inTurn()
	}
	return f.under(ctx, n, true, inTurn)
}

// A Write is one part of a write(2).
type Write struct {
	Thread uint32
	// Offset is the kernel's, which is only a guess if the write appends.
	Offset  uint64
	Data    []byte
	Appends bool
	// Cached says that the kernel has put the bytes in its pages already.
	Cached bool
	// Abandon, if not nil, fails such a write with all that is unpublished, when it may have damaged a map.
	Abandon func() error
	// Ordered marks one that another node must be able to read at once. See Hold.
	Ordered bool
	// Copies marks a step of a sendfile(2) or the like, which lets go of the inode's lock between its steps.
	Copies bool
	// Unfinished marks one that is published before its call may be over. The delegation is kept until it is.
	Unfinished bool
	// Begun says that it must not wait for a delegation, whose release may be waiting for the end of its call.
	Begun bool
}

// Write runs take, which hands the part to the client.
func (f *File) Write(ctx context.Context, w Write, take func() error) error {
	f.mu.Lock()
	defer f.unlock()
	if w.Copies && !w.Begun && f.held == delegation.Exclusive && !(w.Cached && f.hasPages()) { // a drop would wait for the page that it has locked
		if err := f.standIn(ctx); err != nil {
			return err
		}
	}
	length, n := uint64(len(w.Data)), forChange
	wanted := w.Ordered || w.Unfinished || f.paged || w.Cached && f.readers > 0
	if (w.Begun || w.Cached && f.holdsUpDrop() || !wanted) && (f.held != delegation.Exclusive || f.closed) {
		n = forNothing // the client takes the delegation when it publishes, if any other node holds one
	}
	return f.change(ctx, n, !w.Cached && !w.Begun, w.Thread, func() (err error) {
		f.padding.reads.amidWrite = !w.Cached && length >= minCutBytes
		at := w.Offset
		if w.Appends {
			at = f.size(0)
		}
		end := w.Offset + length
		if !w.Cached {
			err = f.drop(ctx, pagesOf(at, at+length))
		}
		if err == nil && end > f.least { // the reply will raise the size
			err = f.outlastReaders(ctx, w.Thread)
		}
		switch {
		case w.Cached && err != nil:
			f.wroteThrough(w, false)
		case w.Cached:
			err = f.takeCopy(ctx, w, at == w.Offset, take)
		case err == nil:
			f.unlocked(func() { err = take() })
		}
		if err != nil {
			return err
		}
		f.writer, f.unfinished, f.copierFinds = w.Thread, w.Unfinished, max(f.least, end)
		f.unlanded, f.most = &reply{thread: w.Thread, size: end, answered: true, isWrite: true}, max(f.most, end)
		if f.readers == 0 {
			f.least = max(f.least, end)
		} else if at > w.Offset && !w.Cached && f.awaitRise(ctx) == nil {
			f.raise(f.size(0))
		}
		return nil
	})
}

// A Change is a request other than a write that holds the inode's lock, and whose reply sets the size.
type Change struct {
	Thread uint32
	// Resizes marks a truncation or an allocation.
	Resizes bool
	// The pages from DropFrom up to DropTo are written back and dropped first.
	DropFrom, DropTo uint64
	// Reaches, if not nil, is the size that the kernel raises its own to, since the reply has none.
	Reaches *uint64
}

// Change runs apply, which makes the change and returns the size for its reply.
func (f *File) Change(ctx context.Context, c Change, apply func() (size uint64, err error)) error {
	f.mu.Lock()
	defer f.unlock()
	n := forPages
	if f.readers == 0 {
		n = forNothing // since the file can have no pages
	} else if c.Resizes && f.holdsUpDrop() {
		n = forNothing
	} else if c.Resizes {
		n = forChange
	}
	return f.change(ctx, n, c.Resizes, c.Thread, func() (err error) {
		r := &reply{thread: c.Thread, began: time.Now(), undelegated: f.readers == 0 || f.held == delegation.None}
		f.unlanded = r
		if f.held == delegation.Exclusive {
			err = f.drop(ctx, pagesOf(c.DropFrom, c.DropTo))
		}
		if err == nil && !r.undelegated {
			err = f.readyForChange(ctx, c)
		}
		var size uint64
		if err == nil {
			f.unlocked(func() { size, err = apply() })
		}
		if err != nil {
			f.unlanded = nil
			return err
		}
		if c.Reaches != nil {
			size, r.overtaken = max(f.least, *c.Reaches), f.most > max(f.least, *c.Reaches)
		}
		r.size, r.answered = size, true
		if c.Resizes {
			f.former = nil
		}
		f.mayHave(size)
		return nil
	})
}

// readyForChange gives the kernel the size from before the change. It takes what lies beyond its own for new space, and clears that in its pages.
// It takes no offer while it is resizing the file.
func (f *File) readyForChange(ctx context.Context, c Change) error {
	if err := f.awaitRise(ctx); err != nil {
		return err
	}
	size := f.size(0)
	grown := f.most < size
	f.raise(size)
	for try := 0; !c.Resizes && !f.has(size) && try <= maxOffers && ctx.Err() == nil; try++ {
		f.offer(ctx, size, grace<<try)
	}
	if c.Resizes && f.paged && grown && f.least < size {
		return syscall.EBUSY
	}
	return nil
}
