package vfs

import "context"

// DoubtPages says that a write may have filled pages without a request. No read(2) begins, and the size does not rise, until they are gone. It waits for nothing.
func (f *File) DoubtPages() {
	f.mu.Lock()
	defer f.unlock()
	if f.readers > 0 {
		f.serial++
		f.untracked = f.serial
		f.recall()
		f.miscopied, f.doubted = f.recalled, f.recalled
	}
}

// needsSteadying reports whether a write could leave such pages just before the kernel's size rises to this one.
func (f *File) needsSteadying(size uint64) bool {
	return f.least < size && f.copiedTo && f.quirks.KeepsWithdrawn && f.readers > 0 && f.lockers == 0 && f.steadied == 0
}

// withholdsRise reports whether the kernel must not be given that size now. Where a write may be withdrawn, it rises only while the inode's lock is
// known to be held, so this starts a rise under that lock. A caller that holds the lock unknown to us waits for that in vain, and gets an error.
func (f *File) withholdsRise(size uint64) bool {
	if f.doubted || !f.needsSteadying(size) {
		return f.doubted
	}
	if !f.steadying {
		f.steadying = true
		f.spawn(func() { f.table.kernel.Lock(f.inode, f.riseLocked) }, func() { f.steadying = false })
	}
	return true
}

// riseLocked runs under the inode's lock, whose request has shown any withdrawal.
func (f *File) riseLocked() {
	f.Locked()
	f.mu.Lock()
	defer f.unlock()
	ctx, cancel := context.WithTimeout(context.Background(), stuckFor)
	defer cancel()
	f.steadied++
	_, _ = f.extend(ctx, 0) // whoever wants the size asks again
	f.steadied--
}

// Steady lets the size rise until end is called, if locked says that the request's caller holds the inode's lock. It asks only where that matters.
func (f *File) Steady(locked func() bool) (end func()) {
	f.mu.Lock()
	matters := f.copiedTo && f.quirks.KeepsWithdrawn
	f.mu.Unlock()
	if !matters || !locked() {
		return func() {}
	}
	add := func(n int) {
		f.mu.Lock()
		defer f.unlock()
		f.steadied += n
	}
	add(1)
	return func() { add(-1) }
}
