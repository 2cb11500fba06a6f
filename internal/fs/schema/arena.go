package schema

import (
	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Arena Copy Tenure BlockServer

// An Arena is an append-only stretch of file data. Store it with PutArena, which keeps the indexes of its copies.
type Arena struct {
	// Copies has one for each block server that holds it, or may.
	Copies []Copy
	// Owner may append under Token. It is zero if nobody may.
	Owner paddock.Epoch
	Token paddock.Token
	// Sealed is the offset below which nothing more can be published.
	Sealed uint64
	// Version starts at 1, and rises whenever the servers that are Listed change.
	Version uint64
}

// A Copy is what one block server has of an arena.
type Copy struct {
	Server string
	State  CopyState
	// Replaces names the server that a Filling copy takes over from, if there is one.
	Replaces string
	// Boot is the run of the server that made the copy Behind or Suspect. What was learnt of an earlier run cannot end that.
	Boot uint64
}

// A CopyState says what must be done before a copy can be counted on.
type CopyState uint8

// The states.
const (
	Whole    CopyState = iota // nothing
	Filling                   // it is new, and must be merged from the others
	Behind                    // its server has restarted, so it must be merged, and its stored checksums compared with the files'
	Suspect                   // its server has restarted on a disk that is not as it left it, so it must be merged, and read
	Unproved                  // it must be read, since it is new, or is known to be damaged
	Missed                    // it is no longer listed, but may have the only sound copy of a piece
)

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
	// File tells the file which held that disk from a copy of that file.
	File uint64
	// ChangedFrom is a token. Tally counts every write under a lesser one.
	ChangedFrom paddock.Token
	// Judged is the last run for which the states of its copies have been set.
	Judged uint64
	// Suspect says that it has yet to catch up since all its copies came into doubt.
	Suspect bool
	// JudgedDomain is the failure domain by which its arenas were last judged.
	JudgedDomain string
	// Level is the paddock.Level of the program that last registered.
	Level int
	// SawSwap says that a leader saw the first stand-in take the place of FormerDisk. If an older leader drops it, an older copy is only doubted less.
	SawSwap bool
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
