package populate

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:vartuple plantRequest shot place

// plant makes a whole shot in one transaction, on the leader of its directory's partition. It is safe to repeat.
var plant = wire.Method[plantRequest, wire.Empty]{ID: 1100, Name: "populate.Plant", Roles: paddock.RoleAdmin}

// A shot is a small tree, all of which follows from these two numbers.
type shot struct {
	Number uint64
	Files  int
}

type plantRequest struct {
	Dir  paddock.Inode
	Shot shot
	// The shot's bytes lie end to end in Arena from Offset, where Epoch stored them under Token.
	Epoch  paddock.Epoch
	Token  paddock.Token
	Arena  paddock.ArenaID
	Offset uint64
	// Places, if there are any, has those of all the pieces of a realistic shot instead. Token is then the least of theirs.
	Places []place
}

type place struct {
	Arena  paddock.ArenaID
	Offset uint64
}
