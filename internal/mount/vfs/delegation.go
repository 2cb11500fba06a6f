package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

const (
	// A fault needs a moment to use its page. A turn is as long as the wait for it was, within these bounds.
	shortestTurn, longestTurn = 2 * time.Millisecond, 20 * time.Millisecond
	// idleFor is how long a delegation is kept without pages or requests.
	idleFor = 3 * time.Second
)

// Hold runs a read under a delegation, so that it sees every node's Ordered writes.
func (f *File) Hold(ctx context.Context, read func() error) error {
	f.mu.Lock()
	defer f.unlock()
	return f.under(ctx, forBytes, false, func() (err error) {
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

// under keeps the delegation from being given back while work runs. Locked says that the request holds the inode's lock.
func (f *File) under(ctx context.Context, n need, locked bool, work func() error) error {
	for {
		if err := f.enter(ctx, n, locked); err != nil {
			return err
		}
		err := work()
		if f.users, f.usedAt = f.users-1, time.Now(); err != errStepAside {
			return err
		}
	}
}

func (f *File) enter(ctx context.Context, n need, locked bool) error {
	admits := func() bool { return f.held >= f.modeFor(n) && !f.closed }
	for f.heedLoss(); !admits(); {
		var err error
		switch {
		case f.acquiring:
			err = f.await(ctx, func() bool { return !f.acquiring })
		case f.held == delegation.None && !f.recalled:
			err = f.acquire(ctx, f.modeFor(n))
		case locked && f.held != delegation.Exclusive:
			f.recall()
			err = f.standIn(ctx)
		default:
			f.recall()
			held := f.held
			err = f.await(ctx, func() bool { return !f.recalled || f.held != held || admits() })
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
	f.unlocked(func() { err = t.client.Acquire(ctx, f.inode, mode) })
	overtaken := f.recalled
	f.acquiring, f.recalled = false, false
	if err != nil {
		if !f.hasPages() {
			f.refused = span{}
		}
		if f.miscopied = false; overtaken {
			f.recall() // of pages that a write has left
		}
		return err
	}
	f.held, f.turn, f.turnEnds = mode, min(max(time.Since(began), shortestTurn), longestTurn), time.Time{}
	f.grants++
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

// NoteUnlock has the delegation of a map given back soon. The death of a node that has
// finished its transaction then costs those that share the map nothing.
func (f *File) NoteUnlock() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.handedOver = f.held == delegation.Exclusive && f.paged
}

// Rest gives back a delegation that serves no purpose, and lets go of the pages of direct reads that have ended.
func (f *File) Rest() {
	f.mu.Lock()
	defer f.unlock()
	f.unpinIfIdle()
	limit := idleFor
	if f.lingers.Load() || f.padding.input.is {
		limit = lingerFor
	}
	if f.handedOver || f.held != delegation.None && f.users == 0 && !f.hasPages() && time.Since(f.usedAt) > limit {
		f.recall()
	}
}

// Flush is for a close. It gives the delegation back if that takes no wait, so that the publication can carry it.
func (f *File) Flush() {
	f.mu.Lock()
	defer f.unlock()
	if f.held != delegation.None && !f.recalled && !f.paged && !f.hasUnheardReads() && !f.unfinished && f.users == 0 && f.offers == 0 && !f.hasPages() && (f.unlanded == nil || f.unlanded.isWrite) {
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
	return f.users == 0 && f.offers == 0 && !f.hasPages() && !f.needsLock() && !f.mayHaveInputReads()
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
	f.doubted = false
	f.stopLingering()
	f.table.client.Return(f.inode)
	f.padding.reads.overtake()
	f.unfinished, f.handedOver, f.miscopied, f.refused = false, false, false, span{}
	f.held, f.recalled, f.closed, f.sharesPages, f.standsIn = delegation.None, false, false, false, false
}
