package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SetUnclosedRequest

// SetUnclosed goes to the leader of the inode's partition.
var SetUnclosed = fileMethod[SetUnclosedRequest, wire.Empty](439, "SetUnclosed")

// A SetUnclosedRequest says that the epoch is about to write a file, or that it has finished.
type SetUnclosedRequest struct {
	Change
	Inode    paddock.Inode
	Unclosed bool
}
