package mount

import (
	"path"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// The kernel refuses a rename between two bind mounts without asking us, and programs then copy. That must not put an incomplete file
// in the place of a good one. Every such program stats its source, and then either unlinks the target, or empties it while it has the source open.
// So that step fails, if the thread could have reached the two through different mounts and the servers would have refused the rename.
//
// A file that may lack bytes is never lent to the kernel, so each stat of it comes with a look-up.

// isDoubtfulSource reports whether a look-up may be of the source of such a move.
func (r *request) isDoubtfulSource(found *api.Attr) bool {
	return found.MayLackBytes && r.asker().IsInStat()
}

// checkUnlinkForCopy is for an unlink.
func (fs *filesystem) checkUnlinkForCopy(r *request, target dentry.Place) error {
	source := fs.trails.Of(r.thread()).FileBeside(func(seen dentry.Sighting) bool { return seen.At == target })
	return fs.checkCopiedMove(r, source, target.Parent)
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
	return fs.checkCopiedMove(r, source, dir)
}

func (fs *filesystem) checkCopiedMove(r *request, source dentry.Sighting, targetDir uint64) error {
	pathOf := func(dir uint64) string {
		if within, known := fs.nodes.Path(dir); known && dir != 0 {
			return path.Join("/", within)
		}
		return ""
	}
	if !source.Doubtful || source.At.Parent == targetDir || !r.thread().MayCrossMounts(fs.number, pathOf(source.At.Parent), pathOf(targetDir)) {
		return nil
	}
	return fs.client.CheckReplacement(r.ctx, r.caller, source.Name, source.Inode)
}
