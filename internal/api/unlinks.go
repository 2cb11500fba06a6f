package api

import "github.com/paddockfs/paddock"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:4096
//msgp:vartuple UnlinkManyRequest

// UnlinkMany goes to the leader of Dir's partition.
var UnlinkMany = fileMethod[UnlinkManyRequest, Affected](463, "UnlinkMany")

// MaxUnlinks bounds the names in one request.
const MaxUnlinks = 200

// An UnlinkManyRequest is unlink(2) of each name that exists. If any is refused, none is made.
type UnlinkManyRequest struct {
	Change
	Dir   paddock.Inode
	Names []string
}
