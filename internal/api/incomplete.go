package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SetIncompleteRequest

// SetIncomplete goes to the leader of the inode's partition.
var SetIncomplete = fileMethod[SetIncompleteRequest, wire.Empty](434, "SetIncomplete")

// A SetIncompleteRequest says whether one version of a file lacks writes that the mount accepted. It does nothing to another version.
type SetIncompleteRequest struct {
	Change
	Inode              paddock.Inode
	Version            uint64
	Incomplete, NoRoom bool
}
