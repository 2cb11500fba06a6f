package dentry

import "github.com/paddockfs/paddock"

// The root directory has two nodes. The mount point shows the top, which the kernel has below FUSE's own root (see fusedev.Top).
// Only a file handle that an earlier release gave out leads to that root. The kernel forgets neither, so they have no Alias.
const (
	// TopNode is the same on every mount, so its file handle is too.
	TopNode  = aliasBit | rootNode
	rootNode = uint64(paddock.Root)

	// TopName and TopPath show in the table of mounts.
	TopName = ".top"
	TopPath = "/" + TopName
)

// IsRoot reports whether the node is one of the root directory's.
func IsRoot(node uint64) bool { return node == rootNode || node == TopNode }

// IsHidden reports whether the place has a node of the mount's own, which no program may look up.
func (at Place) IsHidden() bool {
	return at.Parent == LobbyNode || IsRoot(at.Parent) && at.Name == LobbyName || at == Place{rootNode, TopName}
}
