package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ReservedRequest ReservedReply KeepRoomRequest

var (
	// Reserved asks the file's partition whether fallocate(2) has reserved room for a write.
	Reserved = fileMethod[ReservedRequest, ReservedReply](446, "Reserved")
	// KeepRoom goes from a partition's leader to that of the control partition. It returns once the block
	// servers keep the room and schema.KeptFor says so, or fails with ENOSPC. It is safe to repeat.
	KeepRoom = wire.Method[KeepRoomRequest, wire.Empty]{ID: 512, Name: "KeepRoom", Roles: paddock.RoleServer}
)

// A ReservedRequest names the bytes of a write, which is no longer than a piece.
type ReservedRequest struct {
	Inode    paddock.Inode
	From, To uint64
}

// A ReservedReply says that there is room for the write, and for the bytes that follow it up to Through. If there is none, Through is zero.
type ReservedReply struct{ Through uint64 }

// A KeepRoomRequest wants room for so many bytes in all, for the reservations of one partition.
type KeepRoomRequest struct {
	Partition paddock.Partition
	Bytes     uint64
}
