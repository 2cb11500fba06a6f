package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A fault needs a moment to use its page. A turn is as long as the wait for it was, within these bounds.
	shortestTurn, longestTurn = 2 * time.Millisecond, 20 * time.Millisecond
	// idleFor is how long a delegation is kept without pages or requests.
	idleFor = 3 * time.Second
	// stuckFor is how long the holder of the inode's lock may be silent before it is taken to wait for another delegation.
	stuckFor = 2 * time.Second
	// copyPatience is how long a recall waits for a copy into the file, which then returns a short count.
	copyPatience = 10 * time.Second
)

// Hold runs a read under a delegation, so that it sees every node's Ordered writes.
func (f *File) Hold(ctx context.Context, read func() error) error {
	f.mu.Lock()
	defer f.unlock()
	return f.under(ctx, forBytes, func() (err error) {
		f.unlocked(func() { err = read() })
		return err
	})
}

// A need is what a request wants a delegation for.
type need int

const (
	forNothing need = iota
	forBytes
	forPages // or for the size, since to set that may take the loading of a page
	forChange
)

func (f *File) modeFor(n need) delegation.Mode {
	c := f.table.client
	if n == forChange || n == forPages && !f.sharesPages && c.Writes(f.inode) || n == forBytes && c.IsDirty(f.inode) {
		return delegation.Exclusive
	}
	return delegation.Shared
}

// under keeps the delegation from being given back while work runs.
func (f *File) under(ctx context.Context, n need, work func() error) error {
	for {
		if err := f.enter(ctx, n); err != nil {
			return err
		}
		err := work()
		if f.users, f.usedAt = f.users-1, time.Now(); err != errStepAside {
			return err
		}
	}
}

func (f *File) enter(ctx context.Context, n need) error {
	admits := func() bool { return f.held >= f.modeFor(n) && !f.closed }
	for f.heedLoss(); !admits(); {
		var err error
		switch {
		case f.acquiring:
			err = f.await(ctx, func() bool { return !f.acquiring })
		case f.held != delegation.None || f.recalled:
			f.recall()
			err = f.await(ctx, func() bool { return !f.recalled || admits() })
		default:
			err = f.acquire(ctx, f.modeFor(n))
		}
		if err != nil {
			return err
		}
	}
	f.users, f.sharesPages = f.users+1, f.sharesPages || n == forPages && f.held == delegation.Shared
	return nil
}

func (f *File) acquire(ctx context.Context, mode delegation.Mode) (err error) {
	if f.paged {
		mode = max(mode, f.modeFor(forPages))
	}
	t, began := f.table, time.Now()
	f.acquiring = true
	f.sleepUntil(ctx, f.mayAsk)
	t.acquiring.Add(1)
	f.unlocked(func() { err = t.client.Acquire(ctx, f.inode, mode) })
	t.acquiring.Add(-1)
	overtaken := f.recalled
	f.acquiring, f.recalled = false, false
	if err != nil {
		return err
	}
	f.held, f.turn, f.turnEnds = mode, min(max(time.Since(began), shortestTurn), longestTurn), time.Time{}
	if overtaken || f.descriptors == 0 || f.isLost() {
		f.recalled = true
		go f.giveBack()
	}
	return nil
}

func (f *File) heedLoss() {
	if f.isLost() {
		f.recall()
	}
}

// isLost reports whether the delegation has ended without having been given back.
func (f *File) isLost() bool {
	return f.held != delegation.None && f.table.client.Delegation(f.inode) < f.held
}

// Recall has the file's pages written back and dropped, and its delegation given back. It does not wait.
func (t *Table) Recall(inode paddock.Inode) {
	f := t.Use(inode)
	defer f.Done()
	f.mu.Lock()
	defer f.unlock()
	f.recall()
}

// Rest gives back a delegation that serves no purpose.
func (f *File) Rest() {
	f.mu.Lock()
	defer f.unlock()
	if f.held != delegation.None && f.users == 0 && !f.hasPages() && time.Since(f.usedAt) > idleFor {
		f.recall()
	}
}

// Flush is for a close. It gives the delegation back if that takes no wait, so that the publication can carry it.
func (f *File) Flush() {
	f.mu.Lock()
	defer f.unlock()
	if !f.keptForWrite {
		f.keptUntil = time.Time{}
	}
	if f.held != delegation.None && !f.recalled && !f.paged && !f.unfinished && !f.isKept() && f.users == 0 && f.offers == 0 && !f.hasPages() && (f.unlanded == nil || f.unlanded.isWrite) {
		f.release()
	}
}

func (f *File) recall() {
	switch {
	case f.recalled:
	case f.acquiring || f.held == delegation.None && !f.hasPages():
		f.recalled = f.acquiring
	case f.isQuiet():
		f.release()
	default:
		f.recalled = true
		go f.giveBack()
	}
}

func (f *File) isQuiet() bool {
	return f.users == 0 && f.offers == 0 && !f.hasPages() && !f.needsLock() && !f.isKept()
}

// needsLock reports whether a reply may be on its way, a write half done, or a truncation about to hold up write-backs.
func (f *File) needsLock() bool {
	switch r := f.unlanded; {
	case f.standsIn:
		return false
	case f.held == delegation.Exclusive:
		return f.unfinished || f.readers > 0 && (r != nil || f.hasPages())
	default:
		return f.readers > 0 && (r != nil && !r.isWrite || f.copiedTo && f.storable && f.hasPages())
	}
}

func (f *File) release() {
	f.table.client.Return(f.inode)
	f.unfinished = false
	f.held, f.recalled, f.closed, f.sharesPages, f.standsIn = delegation.None, false, false, false, false
}

// giveBack serves requests as usual until it has the inode's lock, since the lock's holder may be waiting for any of them.
func (f *File) giveBack() {
	defer f.table.Use(f.inode).Done()
	f.mu.Lock()
	defer f.unlock()
	ctx, letGo := context.WithCancel(context.Background())
	defer letGo()
	lock := &inodeLock{ctx: ctx}
	f.outlastKeeping()
	for ; ; f.closed = false {
		f.sleepUntil(ctx, f.turnEnds)
		f.awaitLock(lock)
		if f.await(ctx, func() bool { return f.offers == 0 }) != nil {
			continue
		}
		f.closed = true
		err := f.await(ctx, func() bool { return f.users == 0 })
		if err != nil || f.offers > 0 || time.Now().Before(f.turnEnds) || f.needsLock() && !lock.settled {
			continue
		}
		if !f.hasPages() {
			break
		}
		if f.alone(ctx, func() error { return f.drop(ctx, everyPage) }) == nil {
			if f.mayRise = time.Now().Add(f.table.slack); f.grows {
				f.mayAsk, f.grows = f.mayRise, false
			}
			break
		}
	}
	f.release()
}

// An inodeLock is the kernel's lock of the file, taken for one recall.
type inodeLock struct {
	asked   bool
	settled bool            // it is held, or will not be waited for
	ctx     context.Context // ends with the recall
}

func (f *File) awaitLock(lock *inodeLock) {
	t := f.table
	if f.needsLock() && !lock.asked {
		lock.asked = true
		go f.takeLock(lock)
	}
	for !f.awaitFor(context.Background(), longestTurn, func() bool { return lock.settled || !f.needsLock() }) {
		f.landIfLeft()
		// Two nodes may each be writing from a map of the other's file. One of the calls must then be published in parts.
		if (t.acquiring.Load() > 0 || len(f.parked) > 0) && f.users == 0 && time.Since(f.usedAt) > stuckFor {
			t.client.Between(f.inode, 0)
			lock.settled = true
		}
	}
}

// takeLock lets go again if it has come between the steps of a copy. It does not need mu.
func (f *File) takeLock(lock *inodeLock) {
	c, began := f.table.client, time.Now()
	hold := func() {
		if lock.ctx.Err() != nil || time.Since(began) < copyPatience && c.IsCopying(f.inode) {
			return
		}
		c.Between(f.inode, 0)
		f.mu.Lock()
		lock.settled = true
		f.land()
		f.unlock()
		<-lock.ctx.Done()
	}
	for more := true; more; more = wait.For(lock.ctx, shortestTurn) {
		if !f.table.kernel.Lock(f.inode, hold) {
			c.Publish(lock.ctx, f.inode) // which finds the end of a call by other means
			hold()
		}
	}
}
