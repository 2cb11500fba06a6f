package vfs

import (
	"context"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/client/delegation"
)

const (
	// grace is how long a call on the kernel may take before it is suspected of waiting for a parked load.
	grace = time.Millisecond
	// A load that took over slowLoad, as when the mount was stopped, is read again unless a delegation has lasted. Whoever came for its pages meanwhile may know of newer bytes.
	slowLoad = time.Second
	// maxTracked bounds the memory for all files' pages. A file that takes the mount beyond it has its pages dropped.
	maxTracked = 1 << 20
	fewPages   = 1 << 10
)

var pageBytes = uint64(os.Getpagesize())

// A span is a run of pages, by index.
type span struct{ from, to uint64 }

var everyPage = pagesOf(0, math.MaxInt64)

func pagesOf(offset, end uint64) span {
	return span{offset / pageBytes, (end + pageBytes - 1) / pageBytes}
}

func (s span) has(index uint64) bool { return s.from <= index && index < s.to }

// A page is one that the kernel may have.
type page struct {
	load, writeBack uint64 // values of File.serial
	sum             uint64 // of what the client has for it, or 0 until that has been read
	stale           bool   // it may lack a write or have been cleared, so its write-back would undo bytes
}

// A load is a read into pages, which the kernel keeps locked and empty until it is answered.
type load struct {
	span
	serial uint64
	// through says that it must be answered at once, since a drop may be waiting for its pages.
	through bool
	hurry   context.CancelFunc
}

// Load runs read, which fills into for the kernel's pages at the offset.
func (f *File) Load(ctx context.Context, thread uint32, offset uint64, into []byte, read func() (int, error)) (n int, err error) {
	f.mu.Lock()
	defer f.unlock()
	parking, hurry := context.WithCancel(ctx)
	defer hurry()
	f.serial++
	l := &load{span: pagesOf(offset, offset+uint64(len(into))), serial: f.serial, hurry: hurry}
	f.paged, f.parked, f.unanswered = true, append(f.parked, l), append(f.unanswered, l)
	isThis := func(other *load) bool { return other == l }
	defer func() { f.unanswered = slices.DeleteFunc(f.unanswered, isThis) }()
	f.forget(f.pagesIn(l.span))
	served := false
	f.table.parked.Add(1)
	unpark := sync.OnceFunc(func() {
		f.table.parked.Add(-1)
		f.parked = slices.DeleteFunc(f.parked, isThis)
	})
	defer unpark()
	serve := func() (err error) {
		unpark()
		f.admit(l)
		began := time.Now()
		f.unlocked(func() { n, err = read() })
		if err == nil && time.Since(began) > slowLoad && (f.held == delegation.None || f.isLost()) {
			f.unlocked(func() { n, err = read() })
		}
		if f.loaded(l, into[:n]); err == nil {
			err = f.mendReads(ctx)
		}
		if err == nil {
			f.notePadding(thread, offset+uint64(n))
		}
		served = true
		return err
	}
	err = f.under(parking, forPages, false, func() error {
		f.outlastCopies(parking)
		_, err := f.settle(parking, 0, true)
		if err == nil && f.held == delegation.Exclusive && f.mayClear() {
			f.outlastClearing(parking)
			_, err = f.settle(parking, 0, true)
		}
		if err != nil {
			return err
		}
		if f.mayBeCleared(l) {
			return errMayBeCleared
		}
		return serve()
	})
	if !served && l.through {
		err = serve()
	}
	return n, err
}

func (f *File) admit(l *load) {
	f.loadedPages += l.to - l.from
	if f.held != delegation.Exclusive && !l.through {
		f.untracked = max(f.untracked, l.serial)
		return
	}
	for index := l.from; index < l.to; index++ {
		f.setPage(index, page{load: l.serial})
	}
	if f.held == delegation.Exclusive {
		f.markStorable()
	}
}

func (f *File) loaded(l *load, data []byte) {
	for _, index := range f.pagesIn(l.span) {
		f.setPage(index, page{load: l.serial, sum: sumOf(data, index-l.from)})
	}
	if f.turnEnds.IsZero() {
		f.turnEnds = time.Now().Add(f.turn)
	}
	if f.table.tracked.Load() > maxTracked && len(f.pages) > fewPages {
		f.recall()
	}
}

func (f *File) hasPages() bool { return f.untracked != 0 || len(f.pages) > 0 }

func (f *File) pagesToNote() Pages {
	if !f.hasPages() {
		f.loadedPages = 0
		return Pages{}
	}
	return Pages{Count: max(min(f.loadedPages, f.least/pageBytes+1), 1), Storable: f.storable, Held: f.held}
}

// pagesIn returns the tracked ones, in order.
func (f *File) pagesIn(s span) (indices []uint64) {
	if s.to-s.from > uint64(len(f.pages)) {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(f.pages)), func(index uint64) bool { return !s.has(index) })
	}
	for index := s.from; index < s.to; index++ {
		if _, ok := f.pages[index]; ok {
			indices = append(indices, index)
		}
	}
	return indices
}

func (f *File) setPage(index uint64, p page) {
	if f.pages == nil {
		f.pages = map[uint64]page{}
	}
	before := len(f.pages)
	p.stale = f.pages[index].stale
	f.pages[index] = p
	f.table.tracked.Add(int64(len(f.pages) - before))
}

// forget is for tracked pages that have left the kernel.
func (f *File) forget(indices []uint64) {
	for _, index := range indices {
		delete(f.pages, index)
	}
	f.table.tracked.Add(-int64(len(indices)))
	f.noteGone(indices)
}

// forgetPages notes that the pages of every load up to that one are gone.
func (f *File) forgetPages(serial uint64) {
	f.forgetGone(slices.Collect(maps.Keys(f.pages)), serial)
	if len(f.pages) == 0 {
		f.pages = nil
	}
	if f.untracked <= serial {
		f.untracked = 0
	}
}

func (f *File) mayHavePages(s span) bool {
	return f.untracked != 0 || s == everyPage && len(f.pages) > 0 || len(f.pagesIn(s)) > 0
}
