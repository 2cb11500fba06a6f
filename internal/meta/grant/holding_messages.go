package grant

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple HoldRequest HoldReply

// Hold grants a small directory as a whole. It goes to the leader of that one's partition.
var Hold = wire.Method[HoldRequest, HoldReply]{ID: 910, Name: "grant.Hold", Roles: paddock.AnyRole}

// MaxHeld bounds the keys of a holding.
const MaxHeld = 1 << 14

// A HoldRequest asks for a holding.
type HoldRequest struct {
	Dir   paddock.Inode
	Watch WatchID
}

// A HoldReply has all the keys of a holding, which lasts while its HoldingKey is granted. A recall may overtake it, and then wins.
type HoldReply struct {
	// Holding is zero if the directory was not granted.
	Holding api.HoldingID
	News    api.News
}
