package vfs

// DoubtPages says that a write may have filled pages without a request. No read(2) begins until they are gone. It waits for nothing.
func (f *File) DoubtPages() {
	f.mu.Lock()
	defer f.unlock()
	if f.readers > 0 {
		f.serial++
		f.untracked = f.serial
		f.recall()
		f.miscopied = f.recalled
	}
}
