package mount

import (
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Twins keep the kernel from answering the rename of a file by itself.
//
// A rename looks up its source and then its target. If another mount makes the same
// rename in between, the kernel finds one file under both names, takes that for a
// rename onto itself, and reports success: both would win. So when a thread meets a
// file that has just moved, it is given a twin, which is another node id for the
// file, and the kernel asks us after all. The next look-up of that name sets the id right.

// needsTwin reports whether the answer to a look-up must be a twin.
func (fs *filesystem) needsTwin(r *request, earlier sighting, attr *api.Attr) bool {
	if attr.Inode == 0 || attr.IsDir() || attr.Inode != earlier.inode || !r.thread().MayBeIn(unix.SYS_RENAMEAT2) {
		return false
	}
	// If the file really has both names, the kernel's answer is the right one.
	still, err := fs.client.Walk(r.ctx, r.caller, earlier.name.Dir, earlier.name.Name)
	return err != nil || still.Inode != attr.Inode
}

// refusesTwin is for a request that counts on the kernel having one node for the file. If it
// names a twin, the caller was not renaming after all, and ESTALE makes the kernel look again.
func (fs *filesystem) refusesTwin(node uint64, by proc.Thread) bool {
	if !isTwin(node) {
		return false
	}
	fs.trails.end(by)
	fs.retries.spend(by)
	return true
}
