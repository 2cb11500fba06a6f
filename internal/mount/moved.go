package mount

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
)

const (
	rememberedDirs = 1 << 16
	// How long a look-up waits for the kernel to drop a name, and how long its retry does.
	dropPatience  = 50 * time.Millisecond
	retryPatience = time.Second
)

// dirNames remembers the name by which the kernel knows each directory.
//
// The kernel allows a directory one name. When a look-up finds one that another
// mount has moved, the kernel moves it too, but only if it can take its rename
// lock without waiting. If not, it fails the call with ESTALE, and a rename, which
// holds that lock itself, would fail every time. So the old name is dropped first.
//
// Dropping a name needs the lock of its directory, which the caller of the look-up
// may hold. The look-up then gives up waiting, the call fails, the name is dropped
// as the call lets go, and the one retry that the kernel makes succeeds. If the
// retry gets the lock back first, it is given a twin, which has no old name.
type dirNames struct {
	names *lru.Cache[paddock.Inode, dirName]
	// dirs is the inverse, which shows whether an old name has gone to another directory.
	dirs *lru.Cache[schema.Link, paddock.Inode]
}

type dirName struct {
	schema.Link
	// dropped, if not nil, closes once the kernel has dropped the name before this one.
	dropped <-chan struct{}
}

func newDirNames() *dirNames {
	names, _ := lru.New[paddock.Inode, dirName](rememberedDirs) // fails only for a size below 1
	dirs, _ := lru.New[schema.Link, paddock.Inode](rememberedDirs)
	return &dirNames{names, dirs}
}

func (n *dirNames) set(dir paddock.Inode, name dirName) {
	n.names.Add(dir, name)
	n.dirs.Add(name.Link, dir)
}

// at returns the directory that has the name, unless that has been found elsewhere since.
func (n *dirNames) at(name schema.Link) (paddock.Inode, bool) {
	dir, _ := n.dirs.Peek(name)
	latest, _ := n.names.Peek(dir)
	return dir, latest.Link == name
}

// renamed follows a rename through this mount, in which the kernel moves the directory itself.
func (n *dirNames) renamed(r *api.RenameRequest) {
	from, to := schema.Link{Dir: r.FromDir, Name: r.FromName}, schema.Link{Dir: r.ToDir, Name: r.ToName}
	source, sourceIsDir := n.at(from)
	target, targetIsDir := n.at(to)
	n.dirs.Remove(from)
	n.dirs.Remove(to)
	if sourceIsDir {
		n.set(source, dirName{Link: to})
	}
	if targetIsDir && r.Flags&unix.RENAME_EXCHANGE != 0 {
		n.set(target, dirName{Link: from})
	}
}

// found must be called before the kernel is told that the name is the node's.
// It reports whether a rename would trip over the old name.
func (fs *filesystem) found(attr *api.Attr, name schema.Link) (inTheWay bool) {
	if attr.Mode&unix.S_IFMT != unix.S_IFDIR {
		return false
	}
	dir := attr.Inode
	old, _ := fs.dirNames.names.Get(dir)
	holder, _ := fs.dirNames.dirs.Get(old.Link)
	switch {
	case holder == dir && old.Link == name:
		return !awaitDrop(old.dropped, retryPatience)
	case holder == dir && old.Dir != name.Dir:
		dropped := make(chan struct{})
		fs.dirNames.set(dir, dirName{name, dropped})
		go func() {
			defer close(dropped)
			fs.device.ForgetName(uint64(old.Dir), old.Name)
		}()
		awaitDrop(dropped, dropPatience)
	case holder == dir:
		// If the old name was lent, it may be the source of this very rename, which we were never asked about.
		fs.dirNames.set(dir, dirName{Link: name})
		return true
	default:
		fs.dirNames.set(dir, dirName{Link: name})
	}
	return false
}

func awaitDrop(dropped <-chan struct{}, patience time.Duration) (done bool) {
	if dropped == nil {
		return true
	}
	select {
	case <-dropped:
		return true
	case <-time.After(patience):
		return false
	}
}
