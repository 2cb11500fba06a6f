package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SetRunningRequest

// SetRunning goes to the leader of the inode's partition.
var SetRunning = fileMethod[SetRunningRequest, wire.Empty](437, "SetRunning")

// A SetRunningRequest says whether the mount runs the file as a program. Meanwhile no mount may open it for writing, or truncate it by name.
type SetRunningRequest struct {
	Change
	Inode   paddock.Inode
	Running bool
}
