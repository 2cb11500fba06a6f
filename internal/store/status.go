package store

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// GetStatus asks a server how the store stands. It needs no majority, and waits for nobody.
var GetStatus = wire.Method[wire.Empty, Status]{ID: 100, Name: "store.GetStatus", Roles: paddock.AnyRole}

// A Status is one server's view of the store, from what the others last told it.
type Status struct {
	Members    []MemberStatus
	Partitions []PartitionStatus
	// Moves is how many replicas have yet to reach the server where they belong.
	Moves int
}

// A MemberStatus describes a metadata server.
type MemberStatus struct {
	Name, Addr string
	// Up means that it has been heard from lately.
	Up bool
	// CatchingUp means that it lacks something that it should hold.
	CatchingUp bool
	Draining   bool
	// Full means that its disk is so full that its partitions refuse to grow.
	Full bool
}

// A PartitionStatus describes a partition. Servers are given by name.
type PartitionStatus struct {
	// Leader is empty if there is none. Of two reports, the one with the greater Term is newer.
	Leader string
	Term   uint64
	// Replicas vote. Learners will, once they have caught up.
	Replicas, Learners []string
	// Undecided is how many cross-partition transactions are prepared here and not yet finished.
	Undecided int
}
