package vfs

import (
	"context"
	"maps"
	"time"
)

// A read(2) of pages takes them one by one, under no lock. A drop in between would have it go on with another node's later write.
// So a recall lets the reads that are under way finish, and holds new ones back.

// takePatience is how long it waits for them. Two nodes may each be reading into a map of the other's file.
const takePatience = 2 * time.Second

// reads are the calls that may still be taking pages.
type reads struct {
	byThread map[uint32]*read
	awaited  bool // by a recall
}

type read struct{ returned func() bool }

// BeginRead is for the request with which a read(2) of pages begins. Returned reports whether that call is over.
func (f *File) BeginRead(ctx context.Context, thread uint32, returned func() bool) (err error) {
	f.mu.Lock()
	defer f.unlock()
	rs := &f.padding.reads
	delete(rs.byThread, thread)
	for err == nil && rs.byThread[thread] == nil {
		if err := f.await(ctx, func() bool { return !rs.awaited }); err != nil {
			return err
		}
		err = f.under(ctx, forPages, false, func() error {
			if rs.byThread == nil {
				rs.byThread = map[uint32]*read{}
			}
			if !rs.awaited {
				rs.byThread[thread] = &read{returned}
			}
			return nil
		})
	}
	return err
}

// outlastReads does not wait beside a local change, which may hold pages that the reads need.
func (f *File) outlastReads(ctx context.Context) {
	rs, began := &f.padding.reads, time.Now()
	for len(rs.byThread) > 0 && !f.isLost() && !f.standsIn && !f.miscopied {
		rs.awaited = true
		over := maps.Clone(rs.byThread)
		f.unlocked(func() {
			maps.DeleteFunc(over, func(_ uint32, r *read) bool { return time.Since(began) < takePatience && !r.returned() })
		})
		maps.DeleteFunc(rs.byThread, func(thread uint32, r *read) bool { return over[thread] == r })
		f.awaitFor(ctx, grace, func() bool { return len(rs.byThread) == 0 })
	}
	rs.awaited = false
}
