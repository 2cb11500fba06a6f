package vfs

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
)

// The last page is padded with zeros. filemap_read takes a page and then looks at the size, under no lock, and a drop takes no page
// out of a reader's hand. One that loses its processor in between gets the padding as data, if the size rises meanwhile.
// So a rise waits for every reader that has made a request. Where one need make none, as a splice from Linux 6.5, it waits for all who have the file open.

// fewThreads is how many readers a file remembers before it looks for those that have ended.
const fewThreads = 256

// padding says who may have a file's padded page in hand.
type padding struct {
	page    span            // empty if nobody can
	threads map[uint32]bool // with the answer to IsReadBy
	lasting int             // how many threads were left by the latest look

	cachedReads bool
	reads       reads
	input       input
}

// ExpectCachedReads says that a new descriptor will read through the pages. Until the last reader has gone,
// the kernel is lent no attributes, so that each read(2) begins with a request. An input is the exception.
func (f *File) ExpectCachedReads() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.padding.cachedReads {
		f.padding.cachedReads = true
		f.table.kernel.Expire(f.inode)
	}
}

// HasCachedReads reports whether ExpectCachedReads is in force, so that no attributes may be lent now.
func (f *File) HasCachedReads() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.padding.cachedReads && !f.lend()
}

// IsReadBy reports whether the thread has begun a read(2) of the pages.
func (f *File) IsReadBy(thread uint32) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.padding.threads[thread]
}

// noteReader is for a thread that is about to take pages.
func (f *File) noteReader(thread uint32) {
	p := &f.padding
	if len(p.threads) > 2*p.lasting+fewThreads {
		f.forgetEndedReaders()
	}
	if p.threads == nil {
		p.threads = map[uint32]bool{}
	}
	p.threads[thread] = true
}

func (f *File) forgetEndedReaders() {
	maps.DeleteFunc(f.padding.threads, func(thread uint32, _ bool) bool { return f.table.kernel.HasEnded(thread) })
	maps.DeleteFunc(f.padding.reads.byThread, func(thread uint32, _ *read) bool { return f.table.kernel.HasEnded(thread) })
	f.padding.lasting = len(f.padding.threads)
}

// notePadding is for a load whose bytes end there.
func (f *File) notePadding(thread uint32, end uint64) {
	if end%pageBytes != 0 {
		f.padding.page = pagesOf(end, end)
		reads := f.padding.threads[thread]
		f.noteReader(thread)
		f.padding.threads[thread] = reads
	}
}

// awaitRise returns once the kernel may be given the file's size. It needs busy.
func (f *File) awaitRise(ctx context.Context) error {
	if f.readers == 0 || f.least >= f.size(0) {
		return nil
	}
	f.grows = true
	if f.sleepUntil(ctx, f.mayRise); time.Now().Before(f.mayRise) {
		return paddock.ErrUnavailable
	}
	return f.outlastReaders(ctx, 0)
}

// outlastReaders returns once nobody has a padded page in hand that the kernel has dropped. The writer has none. It needs busy.
func (f *File) outlastReaders(ctx context.Context, writer uint32) error {
	if f.least >= f.padding.page.to*pageBytes {
		return nil
	}
	f.forgetEndedReaders()
	threads, serial, dropped := slices.Sorted(maps.Keys(f.padding.threads)), f.serial, !f.mayHavePages(f.padding.page)
	ctx, cancel := context.WithTimeout(ctx, f.table.client.Patience())
	defer cancel()
	passed := false
	f.unlocked(func() {
		passed = f.table.kernel.AwaitReaders(ctx, f.inode, slices.DeleteFunc(threads, func(thread uint32) bool { return thread == writer }))
	})
	if !passed {
		return paddock.ErrUnavailable
	}
	if dropped && f.serial == serial && !f.mayHavePages(f.padding.page) {
		f.padding.page = span{}
	}
	return nil
}
