package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SetRunningRequest

// SetRunning goes to the leader of the inode's partition.
var SetRunning = fileMethod[SetRunningRequest, wire.Empty](437, "SetRunning")

// A ProgramUse is what a mount does with a file that can be executed. It is stored.
type ProgramUse uint8

// Each of these bits gives ETXTBSY to other mounts that ask for the other.
const (
	// Running also keeps them from changing the file's bytes, and from opening it for writing.
	Running ProgramUse = 1 << iota
	// Writing says that the mount may have bytes to publish.
	Writing
)

// A SetRunningRequest replaces the mount's use of the file.
type SetRunningRequest struct {
	Change
	Inode paddock.Inode
	Use   ProgramUse
	// HearWriter changes nothing. It waits until a mount that is Writing has been heard from or fenced, since that may have died just after its close.
	HearWriter bool
	// RefuseWriter goes with HearWriter, and gives ETXTBSY if that mount is still Writing afterwards. It needs no epoch.
	RefuseWriter bool
}
