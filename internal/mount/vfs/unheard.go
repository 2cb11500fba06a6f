package vfs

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

// MayGrowOverCopies reports whether the kernel's size is below this one, while a descriptor may write through the pages.
func (f *File) MayGrowOverCopies(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.copiedTo && f.least < size
}
