package vouch

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:256
//msgp:vartuple Address Promise word

var (
	listen = wire.Method[Address, wire.Empty]{ID: 180, Name: "vouch.Listen", Roles: paddock.AnyRole}
	tell   = wire.Method[word, wire.Empty]{ID: 181, Name: "vouch.Tell", Roles: paddock.RoleServer}
)

// An Address names one attempt at a change. Its Mount is zero if nobody listens.
type Address struct{ Mount, Call uint64 }

// A Promise makes an answer stand once enough of the Followers have its entry. Its Term is zero if that is committed already.
type Promise struct {
	Term      uint64
	Followers []uint64
}

type word struct{ Call, Replica, Term uint64 }
