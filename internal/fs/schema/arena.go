package schema

import (
	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Arena Tenure BlockServer

// An Arena is an append-only stretch of file data.
type Arena struct {
	// Copies names the block servers that hold it.
	Copies []string
	// Owner may append under Token. It is zero if nobody may.
	Owner paddock.Epoch
	Token paddock.Token
	// Sealed is the offset below which nothing more can be published.
	Sealed uint64
	// Version starts at 1, and rises whenever Copies changes.
	Version uint64
	// Leaving, if set, is the one of Copies that will go once the last of them has been filled. It may be NoServer.
	Leaving string
	// Missed names the servers that were lost when a copy was filled, or have been taken off Copies, and may still have the only sound copy of a piece.
	Missed []string
	// Unproved names those of Copies that are new and have yet to be checked against the files' checksums,
	// or whose last check did not hold. It is the eighth field, which a release that knows seven ignores and drops.
	Unproved []string
}

// NoServer is what an arena has for Leaving while it is given one more copy.
const NoServer = "(no server)"

// A Tenure is an epoch's right to append to an arena, from Start, under the token in its key.
type Tenure struct {
	Arena paddock.ArenaID
	Start uint64
}

// A BlockServer is a member of the data plane.
type BlockServer struct {
	Addr string
	// Domain is its failure domain. Copies of an arena go to different ones. The server's own name stands for none, unless DomainGiven.
	Domain string
	// State is what the operator wants of it, and Orders how often that has been said.
	State  ServerState
	Orders uint64
	// Boot and Disk are its run and its disk when it was last known to hold exactly what it should.
	Boot, Disk uint64
	// Owed says that it has yet to be given its share of the data.
	Owed bool
	// DomainGiven says that an operator chose Domain.
	DomainGiven bool
	// FormerDisk is the last before Disk that held all it should, and ReplacedAt when Disk caught up, in Unix seconds.
	FormerDisk uint64
	ReplacedAt int64
	// StandIn says that Disk has yet to be proved to hold all that FormerDisk did.
	StandIn bool
	// MountPoint is where the last disk that was no stand-in was mounted.
	MountPoint string
	// Tally is how far Disk had got in the run TallyBoot, and FormerTally how far FormerDisk had.
	Tally, TallyBoot, FormerTally uint64
	// MountRoot is the directory of that disk which showed at MountPoint, if that is known.
	MountRoot string
}

// A ServerState is what the operator wants of a block server.
type ServerState uint8

// The states.
const (
	Active    ServerState = iota // it is given arenas
	Draining                     // its copies are moved elsewhere
	Removing                     // the same, without waiting for it if it is down, and then it is forgotten
	Abandoned                    // the same, even if what only it holds is lost
)

func (s ServerState) String() string {
	return [...]string{"active", "draining", "removing", "abandoned"}[min(s, Abandoned)]
}
