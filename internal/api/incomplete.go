package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SetIncompleteRequest

// SetIncomplete goes to the leader of the inode's partition.
var SetIncomplete = fileMethod[SetIncompleteRequest, wire.Empty](434, "SetIncomplete")

// A SetIncompleteRequest says whether a file lacks writes that the mount accepted.
type SetIncompleteRequest struct {
	Change
	Inode      paddock.Inode
	Loss       schema.Loss
	Incomplete bool
	// AfterFence marks a report that is made under no epoch, since that of the loss has ended. It has no receipt.
	AfterFence bool
}
