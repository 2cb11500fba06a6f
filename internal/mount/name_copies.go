package mount

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel refuses a rename between two bind mounts without asking us, and programs then copy. That must not put an incomplete file
// in the place of a good one. Every such program stats its source, and then unlinks the target, or renames it to a backup, or empties it while it has the source open.
// So that step fails, if the thread could have reached the two through different mounts and the servers would have refused the rename.
//
// A file that may lack bytes is never lent to the kernel, so each stat of it comes with a look-up.

// watchDoubtful is for the look-up of such a file. It also tells the client of a rename, which the kernel may yet refuse for other reasons.
func (fs *filesystem) watchDoubtful(r *request, found *dentry.Sighting) {
	if found.Doubtful = r.asker().IsInStat(); found.Doubtful {
		found.Via, _ = r.asker().Named()
	} else if source, target, ok := r.asker().PlainRename(); ok && source.Last == found.Name.Name {
		fs.client.ExpectMove(r.caller, found.Name, found.Inode, target.Last, func() bool { return fs.parentOf(r, target) == found.Name.Dir })
	}
}

// checkBackupForCopy is for a rename. The name of a backup is its file's, with a suffix.
func (fs *filesystem) checkBackupForCopy(r *request, from, to dentry.Place) error {
	if from.Parent != to.Parent || !strings.HasPrefix(to.Name, from.Name) {
		return nil
	}
	return fs.checkUnlinkForCopy(r, from, to)
}

// checkUnlinkForCopy is given the names that the call has itself looked up, the one that it removes first.
func (fs *filesystem) checkUnlinkForCopy(r *request, own ...dentry.Place) error {
	target := own[0]
	source := fs.trails.Of(r.thread()).FileBeside(func(seen dentry.Sighting) bool { return slices.Contains(own, seen.At) })
	if !fs.mayBeMovedAcross(r, source, target.Parent) || fs.unlinksInSameMount(r, source) {
		return nil
	}
	return fs.client.CheckReplacement(r.ctx, r.caller, source.Name, source.Inode)
}

// unlinksInSameMount reports whether the caller's path is seen to end in the mount to which that of its stat leads.
func (fs *filesystem) unlinksInSameMount(r *request, source dentry.Sighting) bool {
	target, known := r.asker().Named()
	if !known || source.Via.Last != source.Name.Name {
		return false
	}
	caller := r.thread()
	mountOf := func(name proc.Name, dir paddock.Inode) uint64 {
		var end unix.Statx_t
		if fs.attempt(asideLooks, func() (err error) { end, err = fs.statOf(caller.ParentOf(name)); return err }) != nil || paddock.Inode(end.Ino) != dir {
			return 0
		}
		return end.Mnt_id
	}
	first := mountOf(source.Via, source.Name.Dir)
	return first != 0 && first == mountOf(target, r.inode)
}

// checkEmptyingForCopy is for a truncation to nothing.
func (fs *filesystem) checkEmptyingForCopy(r *request, target paddock.Inode) error {
	trail := fs.trails.Of(r.thread())
	source := trail.FileBeside(func(seen dentry.Sighting) bool { return seen.Inode == target })
	if !source.Doubtful {
		return nil
	}
	if _, open := fs.client.OpenAttr(source.Inode); !open {
		return nil
	}
	var dir uint64 // is unknown if the target's name is leased
	if seen := trail.FileBeside(func(seen dentry.Sighting) bool { return seen.Inode != target }); seen.Inode == target {
		dir = seen.At.Parent
	}
	if !fs.mayBeMovedAcross(r, source, dir) {
		return nil
	}
	return fs.client.CheckReplacement(r.ctx, r.caller, source.Name, source.Inode)
}

func (fs *filesystem) mayBeMovedAcross(r *request, source dentry.Sighting, targetDir uint64) bool {
	pathOf := func(dir uint64) string {
		if within, known := fs.nodes.Path(dir); known && dir != 0 {
			return path.Join("/", within)
		}
		return ""
	}
	return source.Doubtful && source.At.Parent != targetDir && r.thread().MayCrossMounts(fs.number, pathOf(source.At.Parent), pathOf(targetDir))
}
