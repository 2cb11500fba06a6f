package mount

import (
	"path"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/schema"
)

// answerPrelude answers a look-up without asking a server, if it is a prelude.
//
// A prelude is the look-up that the kernel makes just before it asks for a name to be created,
// removed or renamed. It would cost a round trip, with the directory locked, to learn what the change
// will find out again. So the kernel is told what it believes already, and a server then judges the change by its names.
//
// That would be a wrong answer to any other look-up, and a request does not say what it is for.
// The caller's system call does. A look-up counts as a prelude only if the path in that call spells out
// this very place, from the mount point down, so that no symbolic link can have led here.
//
// Nothing of the answer outlives the call. It has no timeout, a name is called missing only if
// the kernel does not hold it, and a file's attributes are ones that the kernel will ignore.
func (fs *filesystem) answerPrelude(r *request, at place, out *fuse.EntryOut) (_ fuse.Status, answered bool) {
	inode, ok := fs.presume(r, at)
	if !ok || inode != 0 && !fs.device.ForgetAttributes(uint64(inode)) {
		return 0, false
	}
	fs.trails.follow(r.thread(), sighting{inode: inode, name: schema.Link{Dir: r.inode, Name: at.name}, presumed: true})
	if inode == 0 {
		return fuse.ENOENT, true
	}
	out.NodeId, out.Attr = uint64(inode), fuse.Attr{Ino: uint64(inode), Mode: unix.S_IFREG, Nlink: 1}
	return fuse.OK, true
}

// presume returns the file that the kernel holds at the place, or zero for none, if that will lead it to ask for the change.
func (fs *filesystem) presume(r *request, at place) (_ paddock.Inode, ok bool) {
	inode, ok := fs.nodes.fileAt(at)
	seen := fs.trails.of(r.thread())
	if !ok || fs.readOnly || fs.stacked.Load() || seen.doubted == (schema.Link{Dir: r.inode, Name: at.name}) {
		return 0, false
	}
	want := r.thread().IntentOf(fs.threads.WaitingIn(r.thread()))
	switch {
	case !fs.leadsTo(want.Dir, at.parent):
		return 0, false
	case inode == 0: // a create, or a rename to a free name
		return 0, at.name == want.Makes
	case at.name != want.Removes:
		return 0, false
	case want.Makes != "":
		// A rename's source, if the target is free. The kernel judges one that it holds against the source's type.
		target, ok := fs.nodes.fileAt(place{at.parent, want.Makes})
		return inode, ok && target == 0
	}
	fs.linked.Add(inode, struct{}{}) // an unlink will count a name off this file, whichever file loses one
	return inode, true
}

// noteStacking ends preludes for good if a statfs may be an overlay's, which makes one as it is mounted.
// An overlay looks names up for reasons of its own, and it may stand at our very path.
func (fs *filesystem) noteStacking(caller proc.Thread) {
	if caller.MayBeIn(unix.SYS_MOUNT, unix.SYS_FSCONFIG) {
		fs.stacked.Store(true)
	}
}

// leadsTo reports whether an absolute path names the node, step by step through the places that the kernel holds.
func (fs *filesystem) leadsTo(dir string, node uint64) bool {
	for node != fuse.FUSE_ROOT_ID {
		at, ok := fs.nodes.placeOf(node)
		if !ok || path.Base(dir) != at.name {
			return false
		}
		dir, node = path.Dir(dir), at.parent
	}
	return dir == fs.mountpoint
}
