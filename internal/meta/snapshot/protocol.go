package snapshot

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple TakeRequest DeleteRequest Listing Listed

// These go to the leader of the control partition, and each may be sent again.
var (
	// Take returns once the snapshot is durable and every mount can read it.
	Take = wire.Method[TakeRequest, wire.Empty]{ID: 2750, Name: "snapshot.Take", Roles: paddock.RoleAdmin}
	// Delete returns once the snapshot is gone. Its room comes back afterwards.
	Delete = wire.Method[DeleteRequest, wire.Empty]{ID: 2751, Name: "snapshot.Delete", Roles: paddock.RoleAdmin}
	// List asks every partition.
	List = wire.Method[wire.Empty, Listing]{ID: 2752, Name: "snapshot.List", Roles: paddock.RoleAdmin}
	// SetSchedule replaces the schedule. The zero one takes and deletes nothing.
	SetSchedule = wire.Method[schema.SnapshotSchedule, wire.Empty]{ID: 2753, Name: "snapshot.SetSchedule", Roles: paddock.RoleAdmin}
)

// A TakeRequest has a random Nonce, which tells a repeat from another request for that name.
type TakeRequest struct {
	Name  string
	Nonce uint64
}

// A DeleteRequest has a number from a Listing.
type DeleteRequest struct{ Number schema.SnapshotNumber }

// A Listing has every snapshot, from the oldest.
type Listing struct {
	Snapshots []Listed
	Schedule  schema.SnapshotSchedule
	// Pruning says that some of what deleted snapshots held has yet to be freed or handed on.
	Pruning bool
}

// A Listed is one snapshot.
type Listed struct {
	schema.Snapshot
	Number schema.SnapshotNumber
	// HeldBytes is the length of the extents that it is the newest to have, and that have since been changed or freed.
	HeldBytes uint64
	// Damaged says that some partition has gone back in time, and lacks it.
	Damaged bool
}
