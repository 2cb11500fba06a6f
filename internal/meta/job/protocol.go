package job

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:vartuple StuckReply Stuck againRequest

// GetStuck asks a metadata server about the jobs of the partitions that it leads. One of level 1 does not serve it.
var GetStuck = wire.Method[wire.Empty, StuckReply]{ID: 2850, Name: "job.GetStuck", Roles: paddock.RoleServer | paddock.RoleAdmin}

var tryAgain = wire.Method[againRequest, wire.Empty]{ID: 2851, Name: "job.TryAgain", Roles: paddock.RoleServer | paddock.RoleAdmin}

type againRequest struct{ Partition paddock.Partition }

// A StuckReply is empty if all is well.
type StuckReply struct{ Jobs []Stuck }

// Stuck describes a job of which some items are stuck.
type Stuck struct {
	Doing     string
	Partition paddock.Partition
	Items     int
	// The rest is about one of them.
	Item, Error string
	For         time.Duration
}
