package vfs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

// A read of pages takes them one by one, under no lock. A drop in between would have it go on with a later write.
// So a recall, a direct write or a truncation lets the reads that are under way finish, and holds new ones back.
// A read that it has overtaken all the same must come for a load, and no load is answered until that read has been mended.

// takePatience is how long they wait. Two nodes may each be reading into a map of the other's file.
const takePatience = 2 * time.Second

var errUnmended = fmt.Errorf("a read that began before the file changed is still under way: %w", paddock.ErrUnavailable)

// A Read is a call that may still be taking pages.
type Read interface {
	// Returned reports whether it is over.
	Returned() bool
	// Mend returns once it is over, or has nothing in hand that the file no longer has. It is called while no load is answered.
	Mend(context.Context) error
}

// reads are those of one file.
type reads struct {
	byThread map[uint32]*read
	awaited  int // by so many requests and recalls
	mending  bool
	// amidWrite says that more parts of a direct write may follow.
	amidWrite bool
}

type read struct {
	Read
	overtaken bool
}

// BeginRead is for the request with which a read of pages begins. It returns once no direct write is half done.
func (f *File) BeginRead(ctx context.Context, thread uint32, call Read) (err error) {
	f.mu.Lock()
	defer f.unlock()
	rs := &f.padding.reads
	delete(rs.byThread, thread)
	for err == nil && rs.byThread[thread] == nil {
		if err := f.await(ctx, func() bool { return rs.awaited == 0 }); err != nil {
			return err
		}
		err = f.under(ctx, forPages, false, func() error {
			if rs.awaited == 0 {
				rs.add(thread, &read{Read: call})
			}
			return nil
		})
	}
	if err == nil && rs.amidWrite {
		f.outlastCopier(ctx, func() bool { return rs.amidWrite })
	}
	if c := f.table.client; err == nil && !f.copiedTo && c.IsCopying(f.inode) { // which lets go of the inode's lock between its steps
		f.unlocked(func() { c.Publish(ctx, f.inode) })
	}
	return err
}

func (rs *reads) add(thread uint32, r *read) {
	if rs.byThread == nil {
		rs.byThread = map[uint32]*read{}
	}
	rs.byThread[thread] = r
}

// outlastReads holds new reads back until resume is called. It does not wait beside a local change through the pages, which may hold some that the reads need.
func (f *File) outlastReads(ctx context.Context) (resume func()) {
	rs, began := &f.padding.reads, time.Now()
	rs.awaited++
	inTime := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(rs.byThread)), func(r *read) bool { return !r.overtaken })
	}
	for inTime() && time.Since(began) < takePatience && ctx.Err() == nil && !f.isLost() && !(f.standsIn && (f.copiedTo || !f.padding.input.is)) && !f.miscopied {
		over, loads := maps.Clone(rs.byThread), f.serial
		f.unlocked(func() { maps.DeleteFunc(over, func(_ uint32, r *read) bool { return !r.Returned() }) })
		maps.DeleteFunc(rs.byThread, func(thread uint32, r *read) bool { return over[thread] == r })
		f.awaitFor(ctx, grace, func() bool { return !inTime() })
		if f.padding.input.is && f.recalled && (f.serial != loads || len(f.unanswered) > 0) {
			began = time.Now() // a long read is getting on, and the delegation's lapse bounds the wait
		}
	}
	return func() { rs.awaited = max(rs.awaited-1, 0) } // the last reader's close may have reset it
}

func (rs *reads) overtake() {
	for _, r := range rs.byThread {
		r.overtaken = true
	}
}

// mendReads comes between the reading of a load's bytes and its answer.
func (f *File) mendReads(ctx context.Context) error {
	rs := &f.padding.reads
	if f.held == delegation.None || f.isLost() {
		if f.hasUnheardReads() {
			if err := f.whileMending(ctx, f.hearReads); err != nil {
				return err
			}
		}
		rs.overtake()
	}
	if len(rs.byThread) == 0 && !rs.mending {
		return nil
	}
	return f.whileMending(ctx, f.mendOvertaken)
}

// whileMending runs work while no load is answered.
func (f *File) whileMending(ctx context.Context, work func(context.Context) error) error {
	rs := &f.padding.reads
	// The memory of a read may be a map of this very file.
	if !f.awaitFor(ctx, 2*takePatience, func() bool { return !rs.mending }) {
		return errUnmended
	}
	rs.mending = true
	defer func() { rs.mending = false }()
	return work(ctx)
}

func (f *File) mendOvertaken(ctx context.Context) (err error) {
	rs := &f.padding.reads
	for thread, r := range maps.Clone(rs.byThread) {
		if !r.overtaken {
			continue
		}
		over := false
		r.overtaken = false
		f.unlocked(func() {
			if over = r.Returned(); !over {
				err = r.Mend(ctx)
			}
		})
		if over && rs.byThread[thread] == r {
			delete(rs.byThread, thread)
		}
		if err != nil {
			r.overtaken = true
			return err
		}
	}
	return nil
}
