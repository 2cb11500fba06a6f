package mount

import "github.com/paddockfs/paddock/internal/mount/proc"

// A file counts as being written until its writer has closed or synced it (client/intent.go). FUSE sends a FLUSH for the close of each
// copy of a descriptor, and names the last only by a RELEASE, after that close has returned. So the intent ends at the RELEASE,
// unless /proc shows at a FLUSH that no copy is left. If the mount dies in between, a whole file is refused a name.

// isLastClose reports whether the opener's process is closing the file, and neither it nor an heir can write that any more.
// The close of an inherited descriptor is never taken for the last, so that a child pays for no look.
func (r *request) isLastClose(f *openFile) bool {
	t := r.thread()
	if t == 0 || t != f.opener && !(proc.Process{PID: uint32(t)}).Has(f.opener) || t.IsExecuting() {
		return false
	}
	return !r.fs.identify(f).MayBeWrittenBy(t, f.moment, f.stores)
}

// noteMaps comes before a sync. A store makes no request that could bring the intent back, so a writer that still has a map keeps it.
// So does one whose opening thread has ended, or through which another process has loaded pages.
func (fs *filesystem) noteMaps(synced *openFile) {
	if writesPages := synced.stores && !synced.direct; !writesPages && !synced.MayHaveBeenStoredTo() {
		return
	}
	for _, f := range fs.files.all() {
		if f.stores && f.Inode() == synced.Inode() {
			f.KeepsMap(f.passedOn.Load() || f.opener.Leader() == 0 || f.opener.MayMap(fs.identify(f)))
		}
	}
}

func (fs *filesystem) identify(f *openFile) proc.File {
	return proc.File{Device: fs.number, Inode: uint64(f.Inode())}
}
