package mount

import (
	"slices"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Only the close of a descriptor sends a FLUSH. A file that is registered with an io_uring needs no descriptor, and the
// kernel reports its close, as a RELEASE, only once that has succeeded. So each write to such a file is published as a close would.

// closeIfUnflushed is for a part that has been taken, so that the FLUSH of a descriptor which is seen comes after it.
func (fs *filesystem) closeIfUnflushed(r *request, f *openFile) error {
	if !r.asker().ServesRing() {
		return nil
	}
	if c := f.unseen.Load(); c != nil && (c.proved || !c.isOver() && !(c.hasFewPages && len(c.requests) == 0)) || fs.hasDescriptor(r, f) {
		return nil
	}
	fs.between(r.inode, 0)
	return f.FlushFor(r.ctx, func() client.Closer { return client.Listens })
}

// countPages has the device tell which parts have filled their requests, for as long as a file that a ring writes is open. A ring's entries only hint at that.
func (fs *filesystem) countPages(f *openFile) {
	f.counting.Do(func() { f.stopCounting = fs.device.CountPages() })
}

// hasDescriptor reports whether the open file is known to have one. It keeps that until the next FLUSH, which the close of any sends.
func (fs *filesystem) hasDescriptor(r *request, f *openFile) bool {
	next := f.flushes.Load() + 1
	if f.describedUntil.Load() == next {
		return true
	}
	all := proc.Process{PID: uint32(r.asker().Process())}.Descriptors(proc.File{Device: fs.number, Inode: uint64(r.inode)})
	if !slices.ContainsFunc(all, func(d proc.Descriptor) bool { return d.Writes() && fs.handleBehind(d) == f.Handle }) {
		return false
	}
	f.describedUntil.Store(next)
	return true
}
