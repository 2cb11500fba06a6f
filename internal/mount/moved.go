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
	// dropPatience is how long a look-up waits for the kernel to drop a name.
	dropPatience = 50 * time.Millisecond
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
// as the call lets go, and the one retry that the kernel makes succeeds.
type dirNames struct {
	names *lru.Cache[paddock.Inode, schema.Link]
	// dirs is the inverse, which shows whether an old name has gone to another directory.
	dirs *lru.Cache[schema.Link, paddock.Inode]
}

func newDirNames() *dirNames {
	names, _ := lru.New[paddock.Inode, schema.Link](rememberedDirs) // fails only for a size below 1
	dirs, _ := lru.New[schema.Link, paddock.Inode](rememberedDirs)
	return &dirNames{names, dirs}
}

func (n *dirNames) set(dir paddock.Inode, name schema.Link) {
	n.names.Add(dir, name)
	n.dirs.Add(name, dir)
}

// renamed follows a rename through this mount, in which the kernel moves the directory itself.
func (n *dirNames) renamed(r *api.RenameRequest) {
	from, to := schema.Link{Dir: r.FromDir, Name: r.FromName}, schema.Link{Dir: r.ToDir, Name: r.ToName}
	source, sourceIsDir := n.dirs.Peek(from)
	target, targetIsDir := n.dirs.Peek(to)
	n.dirs.Remove(from)
	n.dirs.Remove(to)
	if sourceIsDir {
		n.set(source, to)
	}
	if targetIsDir && r.Flags&unix.RENAME_EXCHANGE != 0 {
		n.set(target, from)
	}
}

// found must be called before the kernel is told that the name is the node's.
func (fs *filesystem) found(attr *api.Attr, name schema.Link) {
	if attr.Mode&unix.S_IFMT != unix.S_IFDIR {
		return
	}
	dir := attr.Inode
	old, known := fs.dirNames.names.Get(dir)
	holder, _ := fs.dirNames.dirs.Get(old)
	if old == name && holder == dir {
		return
	}
	fs.dirNames.set(dir, name)
	if !known || old.Dir == name.Dir || holder != dir {
		return
	}
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		fs.device.ForgetName(uint64(old.Dir), old.Name)
	}()
	select {
	case <-dropped:
	case <-time.After(dropPatience):
	}
}
