package dentry

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// The root directory has two nodes. The mount point shows the top, which the kernel has below FUSE's own root (see fusedev.Top).
// Only a file handle that an earlier release gave out leads to that root. The kernel forgets neither, so they have no Alias.
const (
	// TopNode is the same on every mount, so its file handle is too.
	TopNode  = aliasBit | rootNode
	rootNode = uint64(paddock.Root)

	// TopName and TopPath show in the table of mounts. mount(8) misjudges a bind of any path that begins with it.
	TopName = ".paddock-top"
	TopPath = "/" + TopName
)

// IsRoot reports whether the node is one of the root directory's.
func IsRoot(node uint64) bool { return node == rootNode || node == TopNode }

// IsHidden reports whether the place has a node of the mount's own, which no program may look up.
func (at Place) IsHidden() bool {
	return at.Parent == LobbyNode || IsRoot(at.Parent) && at.Name == LobbyName || at == Place{rootNode, TopName}
}

// IsOutside reports whether a directory is FUSE's own root, or the kernel has it below that and not below the top.
func (n *Nodes) IsOutside(node uint64) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for range len(n.aliases) {
		a := n.aliases[node]
		if a == nil {
			break
		}
		node = a.Place.Parent
	}
	return node == rootNode
}

// FoundOutside is Found for a place there. It gives no node that the kernel has elsewhere, which would leave the mount point's tree with its mounts and its users.
func (n *Nodes) FoundOutside(attr *api.Attr, at Place) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	a, latest := n.names[at].dir, n.latest[attr.Inode]
	if a == nil || a.Inode != attr.Inode {
		a = n.add(attr.Inode, aliasBit)
	}
	if n.give(a, attr, at); latest != nil {
		n.latest[attr.Inode] = latest
	}
	return a.ID
}
