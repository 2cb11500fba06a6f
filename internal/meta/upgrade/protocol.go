package upgrade

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple FinishRequest FinishReply

// Finish puts a level in force, unless some node is older. It goes to the leader of the control partition, and may be sent again.
// Its caller must first have found that every metadata server has the level.
var Finish = wire.Method[FinishRequest, FinishReply]{ID: 2800, Name: "upgrade.Finish", Roles: paddock.RoleAdmin}

// A FinishRequest names the level.
type FinishRequest struct{ Level int }

// A FinishReply has the level that was in force before the call.
type FinishReply struct {
	Was int
	// Older are the block servers and the holders of leases that kept the level from rising.
	Older []string
}
