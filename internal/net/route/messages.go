package route

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Map Lead AwaitRequest

// GetMap asks a metadata server who it believes leads each partition. It needs no majority.
var GetMap = wire.Method[wire.Empty, Map]{ID: 1, Name: "route.GetMap", Roles: paddock.AnyRole}

// AwaitMap is GetMap, but the server holds its answer for a while unless its map differs from the one that it last gave.
var AwaitMap = wire.Method[AwaitRequest, Map]{ID: 2, Name: "route.AwaitMap", Roles: paddock.AnyRole}

// An AwaitRequest has the digest of the map that the caller last had from this server.
type AwaitRequest struct{ Digest uint64 }

// A Map is one server's view of the metadata servers. It is a hint: nothing is safe because of it.
type Map struct {
	// Servers are the addresses of all metadata servers.
	Servers []string
	// Leads has an element for each partition.
	Leads []Lead
	// Site has addresses from the server's own description of the cluster. Servers of one cluster have some in common.
	Site []string
	// Replicas is how many of the servers each partition belongs on, or zero if that is not known.
	Replicas int
}

// A Lead is the last known leader of a partition. Of two, the one with the greater term is newer.
type Lead struct {
	Addr string // empty if unknown
	Term uint64
}
