package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel makes a sendfile(2) or a copy_file_range(2) in steps, whose requests are those of so many writes.
// The mount follows a copy so that it can be synced at its last step, and not at each.

// A copyCall is a copy that has steps to come. Only its own thread's requests use it.
type copyCall struct {
	next, end uint64 // offsets in the target
	// fsyncFollows says that the kernel will sync the latest step, though only the whole call needs that.
	fsyncFollows bool
}

// CopyFileRange only takes note. After EOPNOTSUPP the kernel makes the copy itself, and unlike after ENOSYS it still announces the next.
func (fs *filesystem) CopyFileRange(_ <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	fs.files.get(in.FhOut).copies.Store(proc.Thread(in.Pid), copyCall{next: in.OffOut, end: in.OffOut + in.Len})
	return 0, fuse.Status(syscall.EOPNOTSUPP)
}

// failCopy is for a request that an outage has failed. If that was to read the source of a copy, its target hears nothing from the kernel.
// Nothing says which of the target's handles the copy has. It may be one that a loss or a fence has failed already.
func (r *request) failCopy(cause error) {
	target, offset, length := r.thread().CopyTarget(r.asker().Call())
	if target.Device != r.fs.number || length == 0 {
		return
	}
	for _, f := range r.fs.files.all() {
		if f.Inode() == paddock.Inode(target.Inode) {
			f.RefuseCopy(r.ctx, schema.Span{From: offset, To: offset + length}, cause)
		}
	}
}

// takeCopy returns the zero copyCall if the thread has none.
func (f *openFile) takeCopy(thread proc.Thread) copyCall {
	found, _ := f.copies.LoadAndDelete(thread)
	c, _ := found.(copyCall)
	return c
}

// followCopy returns what is left of the part's copy, or the zero copyCall if none was announced.
func (f *openFile) followCopy(thread proc.Thread, call proc.Call, part *client.Part) (rest copyCall, goesOn bool) {
	c := f.takeCopy(thread)
	if c.end == 0 || c.next != part.Offset || !call.IsCopy() {
		return copyCall{}, false
	}
	c.next += uint64(len(part.Data))
	return c, c.next < c.end
}

// isAmidCopy reports whether an FSYNC is the kernel's own, after a step that is not its call's last.
func (f *openFile) isAmidCopy(thread proc.Thread) bool {
	c := f.takeCopy(thread)
	if !c.fsyncFollows {
		return false
	}
	c.fsyncFollows = false
	f.copies.Store(thread, c)
	return true
}
