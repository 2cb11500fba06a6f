package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// A kernel keeps only its own processes from writing and running a file at once. So a mount tells the servers which files it runs,
// and to which executable ones it is about to accept writes. Whoever comes second gets ETXTBSY.
//
// A writer counts from its first write until its release or its fence. A gateway counts only until its bytes are published, since it keeps files open long after they were saved.

// exitGrace is how long a refused call tries again. A mount hears of a program's end only after its parent has.
const exitGrace = time.Second

// runs is how a file is used as a program.
type runs struct {
	count  atomic.Int32 // of the handles through which it is run
	writes atomic.Int32 // that are under way
	// written says that it has been written while it was executable.
	written atomic.Bool
	// due says that a report is yet to begin in the background.
	due atomic.Bool

	once sync.Once
	turn chan struct{} // holds a value while the servers are being told, and guards the rest
	// Under the life told, they have stored all of sure, and no more than maybe.
	told        *life
	sure, maybe api.ProgramUse
}

// beginRun counts a run even if it fails. A held mount can store nothing, so it only asks for a writer, and keeps no later one out.
func (f *file) beginRun(ctx context.Context) error {
	f.runs.count.Add(1)
	if err := f.beginUse(ctx, true); err != nil || !f.client.Held() {
		return err
	}
	return outlastExit(ctx, func() error {
		_, err := ask(ctx, f.client, f.inode.Partition(), api.SetRunning, &api.SetRunningRequest{Inode: f.inode, HearWriter: true, RefuseWriter: true})
		return err
	})
}

func (f *file) endRun() {
	if f.runs.count.Add(-1) == 0 {
		f.reportUseLater()
	}
}

// beginWrite must come before the draft is given bytes or a map. Call end afterwards, even if it fails.
func (f *file) beginWrite(ctx context.Context) (end func(), err error) {
	f.mu.Lock()
	executable := f.attr.Mode&0o111 != 0
	f.mu.Unlock()
	if !executable {
		return func() {}, nil
	}
	f.runs.written.Store(true)
	f.runs.writes.Add(1)
	return f.endWrite, f.beginUse(ctx, false)
}

func (f *file) endWrite() {
	if f.runs.writes.Add(-1); f.use()&api.Writing == 0 {
		f.mayHaveEndedWrites()
	}
}

func (h *Handle) writeUnlessRun(ctx context.Context, part Part) error {
	d := h.draft
	if part.Mapped { // the store has succeeded already, so only its publication can be refused
		return d.write(ctx, part)
	}
	end, err := d.file.beginWrite(ctx)
	defer end()
	if err != nil {
		return d.refuse(ctx, &part, err)
	}
	if isGateway := part.Author.IsGateway; d.file.runs.written.Load() && !h.writesProgram.Load() && (isGateway == nil || !isGateway()) && !h.writesProgram.Swap(true) {
		d.programWriters.Add(1)
	}
	return d.write(ctx, part)
}

// mayHaveEndedWrites may be called with f.mu.
func (f *file) mayHaveEndedWrites() {
	if f.runs.written.Load() {
		f.reportUseLater()
	}
}

// beginUse goes on unprotected if the servers answer that they cannot store the use, as when they are full.
func (f *file) beginUse(ctx context.Context, starts bool) error {
	ctx, cancel := f.client.patiently(ctx)
	defer cancel()
	err := outlastExit(ctx, func() error { return f.reportUse(ctx) })
	if starts && errors.Is(err, syscall.ETXTBSY) {
		f.hearWriter(ctx)
		err = f.reportUse(ctx)
	}
	if paddock.Transient(err) || errors.Is(err, syscall.ETXTBSY) {
		return err
	}
	return nil
}

// hearWriter waits until the mount that writes the program has been heard from or fenced. If that fails, so does the next report.
func (f *file) hearWriter(ctx context.Context) {
	request := &api.SetRunningRequest{Inode: f.inode, HearWriter: true}
	_, _ = changeWithin(ctx, f.client, f.client.latest().lease, Caller{}, f.inode.Partition(), api.SetRunning, request)
}

func (f *file) use() (use api.ProgramUse) {
	if f.runs.count.Load() > 0 {
		use = api.Running
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	d := f.draft
	mayPublish := d != nil && d.failure() == nil && (d.programWriters.Load() > 0 || len(d.pieces) > 0 || d.mapped && f.isStorable())
	if f.runs.writes.Load() > 0 || f.runs.written.Load() && mayPublish {
		use |= api.Writing
	}
	return use
}

// reportUseLater tries until the servers agree, or the life has ended.
func (f *file) reportUseLater() {
	c := f.client
	if f.runs.due.Swap(true) {
		return
	}
	held := c.files.hold(c, f.inode)
	c.spawn(func() {
		defer c.files.release(held)
		for again := true; again; {
			f.runs.due.Store(false)
			again = held.reportUse(c.ctx) != nil && !f.runs.due.Swap(true) && wait.For(c.ctx, exitGrace)
		}
	})
}

// reportUse brings the servers up to date.
func (f *file) reportUse(ctx context.Context) error {
	r := &f.runs
	r.once.Do(func() { r.turn = make(chan struct{}, 1) })
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return gaveUp(ctx)
	}
	under, use := f.client.latest(), f.use()
	if r.told != under {
		r.told, r.sure, r.maybe = under, 0, 0
	}
	if under.ended() != nil || use == r.sure && use == r.maybe {
		return nil
	}
	_, err := changeWithin(ctx, f.client, under.lease, Caller{}, f.inode.Partition(), api.SetRunning, &api.SetRunningRequest{Inode: f.inode, Use: use})
	switch {
	case err == nil:
		r.sure, r.maybe = use, use
	case under.ended() != nil:
		return nil
	case paddock.Transient(err):
		r.sure, r.maybe = r.sure&use, r.maybe|use
	}
	return err
}

// reportPrograms is for a new life.
func (c *Client) reportPrograms() {
	for _, f := range c.files.all() {
		if f.runs.count.Load() > 0 {
			f.reportUseLater()
		}
	}
}

// outlastExit makes a call that another mount's use of a program would refuse.
func outlastExit(ctx context.Context, call func() error) error {
	err := call()
	for began := time.Now(); errors.Is(err, syscall.ETXTBSY) && time.Since(began) < exitGrace && wait.For(ctx, exitGrace/20); {
		err = call()
	}
	return err
}
