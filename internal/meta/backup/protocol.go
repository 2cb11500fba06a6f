package backup

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple BeginRequest EndRequest Status

// The operator's calls. They go to the leader of the control partition, and are safe to repeat.
var (
	// Begin returns once the disks may be copied. It fails with EEXIST if another request's backup is open.
	Begin = wire.Method[BeginRequest, Status]{ID: 1500, Name: "backup.Begin", Roles: paddock.RoleAdmin}
	// End closes a backup, if it is open.
	End = wire.Method[EndRequest, wire.Empty]{ID: 1501, Name: "backup.End", Roles: paddock.RoleAdmin}
	// GetStatus asks the servers what they have of the open backup.
	GetStatus = wire.Method[wire.Empty, Status]{ID: 1502, Name: "backup.GetStatus", Roles: paddock.RoleAdmin | paddock.RoleServer}
)

// A BeginRequest has a random number, which tells its repetition from a second request.
type BeginRequest struct{ Nonce int64 }

// An EndRequest names a backup.
type EndRequest struct{ Backup uint64 }

// A Status describes the open backup.
type Status struct {
	// Backup is its number, or zero if none is open.
	Backup uint64
	// Time is when its cut was taken, in nanoseconds since 1970.
	Time int64
	// Servers were each given a part of it. Missing are those that do not say that they still have it.
	Servers, Missing []string
	// PinnedBytes is the file data that only the backup keeps, and MetadataBytes the length of the saved partitions.
	PinnedBytes, MetadataBytes uint64
	// MayLackFiles says that the backup may not be able to do without those that are missing.
	MayLackFiles bool
}
