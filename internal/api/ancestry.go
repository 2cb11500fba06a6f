package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1048576
//msgp:vartuple BeneathRequest BeneathReply WritersRequest WritersReply

// Beneath goes to the leader of the inode's partition.
var Beneath = fileMethod[BeneathRequest, BeneathReply](409, "Beneath")

// A BeneathRequest asks whether any name of Inode lies in Dir, at any depth.
type BeneathRequest struct{ Inode, Dir paddock.Inode }

// A BeneathReply has the answer.
type BeneathReply struct{ Beneath bool }

// Writers goes from one server to the leader of the directory's partition.
var Writers = wire.Method[WritersRequest, WritersReply]{ID: 313, Name: "Writers", Roles: paddock.RoleServer}

// A WritersRequest asks which epochs are writing the files that Dir names.
type WritersRequest struct{ Dir paddock.Inode }

// A WritersReply has them, and the directories in which there may be more.
type WritersReply struct {
	Epochs         []paddock.Epoch
	Subdirectories []paddock.Inode
	// TooMany says that the directory is too large to be read for this.
	TooMany bool
}
