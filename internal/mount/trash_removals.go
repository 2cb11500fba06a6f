package mount

import (
	"crypto/rand"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/mount/dentry"
)

// A sandbox sees only an ioctl in a purge. So the caller first removes a file and a directory in the same place, and the mount keeps their names as permits.
// The kernel asks a sandbox only about a name that exists, so the mount makes up a node for each. It fails every request about that node itself.

// removalPrefixes are too long to begin the name of any real file.
var removalPrefixes = map[uint32]string{
	syscall.S_IFREG: ".paddock permit to purge files" + strings.Repeat("_", namespace.MaxNameBytes),
	syscall.S_IFDIR: ".paddock permit to purge directories" + strings.Repeat("_", namespace.MaxNameBytes),
}

// removalKind returns the type of the node that is made up for the name, or 0.
func removalKind(name string) uint32 {
	if len(name) > namespace.MaxNameBytes {
		for kind, prefix := range removalPrefixes {
			if strings.HasPrefix(name, prefix) {
				return kind
			}
		}
	}
	return 0
}

// lookUpRemoval reports whether it has made up a node.
func (p *permits) lookUpRemoval(in *fuse.InHeader, name string, out *fuse.EntryOut) bool {
	kind := removalKind(name)
	if kind != 0 {
		p.makeUp(in, kind, out)
	}
	return kind != 0
}

// makeUp fills in a node that is the caller's own, or a sticky directory would keep it.
func (p *permits) makeUp(in *fuse.InHeader, kind uint32, out *fuse.EntryOut) {
	out.NodeId = dentry.MadeUpNode(p.madeUp.Add(1))
	out.Attr = fuse.Attr{Ino: out.NodeId, Mode: kind, Nlink: 1, Owner: in.Owner}
}

// grantRemoval reports whether the request is for a permit, and not for a removal.
func (p *permits) grantRemoval(dir paddock.Inode, name string) bool {
	kind := removalKind(name)
	if kind != 0 {
		p.keep(permit{name, dir, kind})
	}
	return kind != 0
}

// useRemovals reports whether both permits of a purge have been granted, and uses them up.
func (p *permits) useRemovals(dir paddock.Inode, token string) bool {
	for kind, prefix := range removalPrefixes {
		if !p.use(permit{prefix + token, dir, kind}) {
			return false
		}
	}
	return true
}

// askRemovals is the caller's end.
func askRemovals(dir int) (token string, err error) {
	token = rand.Text()
	for kind, flags := range map[uint32]int{syscall.S_IFREG: 0, syscall.S_IFDIR: unix.AT_REMOVEDIR} {
		switch err := unix.Unlinkat(dir, removalPrefixes[kind]+token, flags); err {
		case errPermitted:
		case nil:
			return "", trash.ErrNotPaddock
		default:
			return "", err
		}
	}
	return token, nil
}
