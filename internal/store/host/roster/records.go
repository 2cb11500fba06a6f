package roster

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:16777216
//msgp:vartuple Membership Roster Server

// A ServerID is a server's place in the roster, counting from 1.
type ServerID uint16

// A Roster lists the metadata servers, and where each partition's replicas belong.
// It is never changed in place.
type Roster struct {
	// Version is 0 at founding, and rises with each change.
	Version uint64
	Servers []Server
	// Placement lists each partition's servers. The first should lead.
	Placement [][]ServerID
	// OnSets is true only of a founding roster that FoundOnSets made. It is not stored.
	OnSets bool `msg:"-"`
}

// A Server is an entry in the roster. It stays there when it is removed, so that IDs stay put.
type Server struct {
	Name, Addr        string
	Draining, Removed bool
	// Lost is Draining that nobody asked for: the server has been down too long. It ends when the server is back.
	Lost bool
	// Renumbered counts the times that a server has changed its own address. See addresses.go in package host.
	Renumbered uint32
}

// A Membership is the replicas of a partition, as of the entry that last changed them.
type Membership struct {
	Index            uint64
	Voters, Learners []uint64
}
