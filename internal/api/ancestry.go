package api

import "github.com/paddockfs/paddock"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple BeneathRequest BeneathReply

// Beneath goes to the leader of the inode's partition.
var Beneath = fileMethod[BeneathRequest, BeneathReply](409, "Beneath")

// A BeneathRequest asks whether any name of Inode lies in Dir, at any depth.
type BeneathRequest struct{ Inode, Dir paddock.Inode }

// A BeneathReply has the answer.
type BeneathReply struct{ Beneath bool }
