package usage

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple rollRequest rollReply

// rollUp has a partition's leader carry all that is pending there one step, at once. It is safe to repeat.
var rollUp = wire.Method[rollRequest, rollReply]{ID: 1710, Name: "usage.RollUp", Roles: paddock.RoleServer | paddock.RoleAdmin}

type rollRequest struct{ Partition paddock.Partition }

type rollReply struct {
	// Carried is the same in two replies only if the partition carried nothing from the end of the first to the end of the second.
	Carried uint64
	// Counting and Salvaged are as in Progress.
	Counting, Salvaged bool
}
