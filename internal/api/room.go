package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple HasRoomRequest

// HasRoom goes to the partition's leader, and fails with ENOSPC if a Publish would.
var HasRoom = fileMethod[HasRoomRequest, wire.Empty](414, "HasRoom")

// A HasRoomRequest names the partition.
type HasRoomRequest struct{ Partition paddock.Partition }
