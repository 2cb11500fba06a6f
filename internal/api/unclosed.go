package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LeaveEmptyRequest

// LeaveEmpty goes to the leader of the inode's partition.
var LeaveEmpty = fileMethod[LeaveEmptyRequest, wire.Empty](439, "LeaveEmpty")

// A LeaveEmptyRequest says that a file which the epoch made in order to write it is meant to be empty.
type LeaveEmptyRequest struct {
	Change
	Inode paddock.Inode
}
