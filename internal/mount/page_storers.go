package mount

import (
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A map can be stored to only if it was made through an O_RDWR descriptor. No request tells of an mmap(2), so the mount looks for such maps in /proc.

const (
	// maxMapSearches is how many loads through one descriptor may each read the maps of every process. Later ones take the worse answer unseen.
	maxMapSearches = 8
	// searchPatience ends a search that waits for a process which is in mmap(2), and so perhaps for the very load.
	searchPatience = 2 * time.Second
)

// mayBeStoredTo reports whether the pages that are being loaded through the descriptor could be stored to with no further request.
//
// The mmap(2) of a direct descriptor drops every page. So if the file has no other kind, only a map that is there already can store to them.
func (fs *filesystem) mayBeStoredTo(f *openFile) bool {
	keepsPages := func(other *openFile) bool { return other.stores && !other.direct && other.Inode() == f.Inode() }
	if f.stores || !fs.mapsDirectFiles || slices.ContainsFunc(fs.files.all(), keepsPages) || f.searches.Add(1) > maxMapSearches {
		return true
	}
	return fs.mayHaveStorableMap(f)
}

func (fs *filesystem) mayHaveStorableMap(f *openFile) bool {
	found := make(chan bool, 1)
	go func() { found <- proc.HasStorableMap(proc.File{Device: fs.number, Inode: uint64(f.Inode())}) }()
	select {
	case has := <-found:
		return has
	case <-time.After(searchPatience):
		return true
	}
}

// noteLoader is for a thread that loads pages of a file which some node maps for storing.
func (f *openFile) noteLoader(thread proc.Thread) {
	if f.stores && thread != f.opener && !f.passedOn.Load() && thread.Leader() != f.opener.Leader() {
		f.passedOn.Store(true)
	}
}

// storers returns the processes whose maps of the file, or whose descendants' maps, can be stored to. Such a map needs an O_RDWR descriptor.
// If one has outlasted its opener or has been passed on, any known mapper may have it.
func (fs *filesystem) storers(inode paddock.Inode) (processes []proc.Thread) {
	strayed := false
	for _, f := range fs.files.all() {
		if f.stores && f.Inode() == inode {
			opener := f.opener.Leader()
			processes, strayed = append(processes, opener), strayed || opener == 0 || f.passedOn.Load()
		}
	}
	if strayed {
		for process := range fs.mappers.Range {
			processes = append(processes, process.(proc.Thread))
		}
	}
	return processes
}
