package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple BuildReply

// GetBuild asks any server which program it runs.
var GetBuild = wire.Method[wire.Empty, BuildReply]{ID: 1900, Name: "server.GetBuild", Roles: paddock.RoleAdmin}

// A BuildReply has the server's paddock.Build and paddock.Level.
type BuildReply struct {
	Build string
	Level int
}
