package job

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple StuckReply Stuck

// GetStuck asks a metadata server about the jobs of the partitions that it leads. One of level 1 does not serve it.
var GetStuck = wire.Method[wire.Empty, StuckReply]{ID: 2850, Name: "job.GetStuck", Roles: paddock.RoleServer | paddock.RoleAdmin}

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
