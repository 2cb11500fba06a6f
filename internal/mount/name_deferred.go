package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel looks a name up before it changes it, and the server looks again in the change's transaction. In a directory
// that other nodes write too, the first would be a call of its own. For these look-ups it can be left to the second:
//
//	open with O_EXCL   The name is said to be missing. If it is not, the create gives EEXIST.
//	open with O_CREAT  The same, if it is for writing. If the name is taken, the kernel is made to look again, and that process's later opens there ask.
//	rename's target    It is said to be missing. The server replaces it, or refuses to.
//	rename's source    It is said to be the file that the kernel has. If it is not, the server gives ENOENT, or ESTALE, which has the kernel look again.
//	unlink             A file is made up. If the name is missing or a directory's, the server says so.
//
// Such an answer has no timeout, so no other call is given it. It can only lead the kernel to ask for the change, or to refuse that.
// A sandbox or a read-only mount would then hide EEXIST or ENOENT, so the process must have got such a change through in this directory before.
// Whenever /proc does not plainly show one of these calls, the server is asked.

// An admitted is a process that the kernel has let create, or unlink, in a directory.
type admitted struct {
	process proc.Thread
	dir     paddock.Inode
	did     deed
}

type deed int

const (
	created deed = iota
	unlinked
	foundTaken // a name that it was to create or open
)

func admissionOf(r *request, did deed) admitted {
	return admitted{r.asker().Process(), r.inode, did}
}

// noteAdmitted is for a request to create or unlink a file.
func (fs *filesystem) noteAdmitted(r *request, did deed) {
	if _, known := fs.retries.admitted.Get(admissionOf(r, did)); !known && !fs.client.Holds(r.inode) {
		fs.retries.admitted.Add(admissionOf(r, did), r.asker().HasNoNewPrivileges())
	}
}

// wasAdmitted forgets what a process did before it entered a sandbox, so that its next change is noted.
func (fs *filesystem) wasAdmitted(r *request, did deed) bool {
	sealed, known := fs.retries.admitted.Peek(admissionOf(r, did))
	if known && sealed != r.asker().HasNoNewPrivileges() {
		fs.retries.admitted.Remove(admissionOf(r, did))
		return false
	}
	return known
}

// deferLookUp reports whether it has answered the look-up.
func (fs *filesystem) deferLookUp(r *request, in *fuse.InHeader, at dentry.Place, out *fuse.EntryOut) (deferred bool, _ error) {
	if !fs.client.WouldAskBeforeChange(r.inode, at.Name) || fs.nodes.At(at).ID != 0 || fs.helperOf(r.thread()) != nil || fs.retries.underWay(r.thread()) {
		return false, nil
	}
	dir, cached := fs.client.CachedRecord(r.inode)
	if !cached {
		return false, nil
	}
	if had := fs.nodes.LinkAt(at).File; had != 0 {
		return fs.deferSource(r, &dir, at, had, out), nil
	}
	purpose, source := r.asker().PurposeOf(at.Name)
	did := created
	if purpose == proc.ToUnlink {
		did = unlinked
	}
	if purpose == proc.ToAnyEnd || !fs.willBeAsked(r, &dir, did) || purpose == proc.ToCreateOrOpen && fs.wasAdmitted(r, foundTaken) {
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

// willBeAsked reports whether the kernel will let the caller's change through. A refusal would hide EEXIST or ENOENT.
func (fs *filesystem) willBeAsked(r *request, dir *api.Attr, did deed) bool {
	return fs.wasAdmitted(r, did) && fs.client.May(r.caller, dir, access.Write|access.Execute) == nil
}

// deferSource is deferLookUp for a name at which the kernel has a file.
//
// The kernel must judge nothing by that file. So the directory is not sticky, and the kernel has nothing at the target, whose look-up is therefore heard.
// That is deferred too, or else disguised if the source has gone (name_twins.go), which the directory's loan would prevent.
func (fs *filesystem) deferSource(r *request, dir *api.Attr, at dentry.Place, had paddock.Inode, out *fuse.EntryOut) bool {
	file, _ := fs.acls.recent.Peek(had)
	if file.Mode&syscall.S_IFMT != syscall.S_IFREG || file.Links != 1 || dir.Mode&syscall.S_ISVTX != 0 || fs.isCarried(at) ||
		r.ctx.began.Before(fs.dirLoans.Of(r.inode, at.Parent).EndsBy) {
		return false
	}
	name, renames := r.asker().RenamesWithin(at.Name)
	target := dentry.Place{Parent: at.Parent, Name: name}
	if !renames || fs.nodes.At(target).ID != 0 || fs.nodes.LinkAt(target).File != 0 || !fs.willBeAsked(r, dir, created) {
		return false
	}
	fs.trails.Follow(r.thread(), dentry.Sighting{At: at, Name: schema.Link{Dir: r.inode, Name: at.Name}, Inode: had, Kind: syscall.S_IFREG, When: r.ctx.began, Unchecked: true})
	fs.confirm(r.ctx, uint64(had), had, syscall.S_IFREG, out)
	return true
}

// confirm answers a look-up with a node that the kernel has. A notice just before the reply has it ignore the attributes.
func (fs *filesystem) confirm(ctx context.Context, node uint64, inode paddock.Inode, kind uint32, out *fuse.EntryOut) {
	out.NodeId, out.Generation, out.Attr = node, fs.generation(inode), fuse.Attr{Ino: uint64(inode), Mode: kind}
	fs.holds.again(inode)
	fs.acls.modes.update(node, func(h *heldMode) { h.lookups++ })
	fs.forgetAttributes(ctx, node)
}

// uncheckedAt returns the file that the caller's rename has been told is at the name without a server's word, or 0.
func (fs *filesystem) uncheckedAt(r *request, at dentry.Place) paddock.Inode {
	trail := fs.trails.Of(r.thread())
	for _, seen := range []dentry.Sighting{trail.Latest, trail.Source} {
		if seen.At == at && seen.Unchecked {
			return seen.Inode
		} else if seen.At == at {
			break
		}
	}
	return 0
}
