package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel looks a name up before it changes it, and the server looks again in the change's transaction. In a directory
// that other nodes write too, the first would be a call of its own. For three changes it can be left to the second:
//
//	open with O_EXCL   The name is said to be missing. If it is not, the create gives EEXIST.
//	rename             The target is said to be missing. The server replaces it, or refuses to.
//	unlink             A file is made up. If the name is missing or a directory's, the server says so.
//
// Such an answer has no timeout, so no other call is given it. It can only lead the kernel to ask for the change, or to refuse that.
// A sandbox or a read-only mount would then hide EEXIST or ENOENT, so the process must have got such a change through in this directory before.
// Whenever /proc does not plainly show one of these calls, the server is asked.

// An admitted is a process that the kernel has let create, or unlink, in a directory.
type admitted struct {
	process proc.Thread
	dir     paddock.Inode
	unlinks bool
}

// noteAdmitted is for a request to create or unlink a file.
func (fs *filesystem) noteAdmitted(r *request, unlinks bool) {
	if !fs.client.Holds(r.inode) {
		fs.retries.admitted.Add(admitted{r.asker().Process(), r.inode, unlinks}, struct{}{})
	}
}

// deferLookUp reports whether it has answered the look-up.
func (fs *filesystem) deferLookUp(r *request, in *fuse.InHeader, at dentry.Place, out *fuse.EntryOut) (deferred bool, _ error) {
	if !fs.client.WouldAskBeforeChange(r.inode, at.Name) || fs.nodes.At(at).ID != 0 || fs.nodes.LinkAt(at).File != 0 ||
		fs.helperOf(r.thread()) != nil || fs.retries.underWay(r.thread()) {
		return false, nil
	}
	dir, cached := fs.client.CachedRecord(r.inode)
	if !cached {
		return false, nil
	}
	purpose, source := r.asker().PurposeOf(at.Name)
	if purpose == proc.Unknown || !fs.retries.admitted.Contains(admitted{r.asker().Process(), r.inode, purpose == proc.ToUnlink}) ||
		fs.client.May(r.caller, &dir, access.Write|access.Execute) != nil { // a refusal would hide EEXIST or ENOENT
		return false, nil
	}
	switch purpose {
	case proc.ToUnlink:
		fs.permits.makeUp(in, syscall.S_IFREG, out)
		return true, nil
	case proc.ToBeReplaced:
		// A sandbox would not be asked about the target, but it is about the source, in the same directory. A second link could be the target.
		seen := fs.trails.Of(r.thread()).Latest
		file, _ := fs.acls.recent.Peek(seen.Inode)
		return seen.At == dentry.Place{Parent: at.Parent, Name: source} && file.Links == 1, syscall.ENOENT
	}
	return true, syscall.ENOENT
}
