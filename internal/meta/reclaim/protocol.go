package reclaim

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:1048576
//msgp:vartuple DeadRequest SweepRequest SweepReply piecesRequest piecesReply ArenaPieces repackRequest repackReply relocateRequest relocateReply move usedRequest

const servers = paddock.RoleServer | paddock.RoleAdmin

var (
	// Sweep asks the control partition's leader to discard an arena's orphans now, and to drop it if it is empty.
	Sweep = wire.Method[SweepRequest, SweepReply]{ID: 700, Name: "reclaim.Sweep", Roles: servers}
	// DiscardDead hands dead pieces to the control partition's leader, which knows where their copies are.
	// When it returns, each piece is gone from every copy or its arena is down for a sweep.
	DiscardDead = wire.Method[DeadRequest, wire.Empty]{ID: 701, Name: "reclaim.DiscardDead", Roles: servers}
	// listPieces reads a page of a partition's reverse map, or of its dead pieces, on its leader.
	listPieces = wire.Method[piecesRequest, piecesReply]{ID: 702, Name: "reclaim.ListPieces", Roles: servers}
	// repack asks the control partition's leader to compact a few arenas now.
	repack = wire.Method[repackRequest, repackReply]{ID: 703, Name: "reclaim.Repack", Roles: servers}
	// relocate points a partition's extents at a compactor's copies. It runs on the leader, where its many reads are local.
	relocate = wire.Method[relocateRequest, relocateReply]{ID: 704, Name: "reclaim.Relocate", Roles: paddock.RoleServer}
	// listUsed asks a partition's leader for the pieces that its extents have in an arena, in order.
	listUsed = wire.Method[usedRequest, block.ArenaRanges]{ID: 705, Name: "reclaim.ListUsed", Roles: paddock.RoleServer}
)

// A SweepRequest names an arena.
type SweepRequest struct{ Arena paddock.ArenaID }

// A SweepReply says what a sweep did.
type SweepReply struct {
	// FreedBytes went from the copy that had most.
	FreedBytes uint64
	Dropped    bool
}

type repackRequest struct{ Through paddock.ArenaID }

type repackReply struct {
	// Next is the newest arena that is still to do, or zero.
	Next       paddock.ArenaID
	MovedBytes uint64
}

type relocateRequest struct {
	Partition paddock.Partition
	// Epoch is the compactor's, and Arena the one that it is emptying.
	Epoch paddock.Epoch
	Arena paddock.ArenaID
	Moves []move
}

type relocateReply struct {
	// Unlike has the offsets of the pieces whose copies do not match their checksums, or that must be split first.
	Unlike []uint64
}

// A move gives the offset of a piece, and its copy.
type move struct {
	From uint64
	To   api.Write
}

type usedRequest struct {
	Partition paddock.Partition
	Arena     paddock.ArenaID
}

type piecesRequest struct {
	From, To string
	// SignedOnly leaves out every row but a signed Dead.
	SignedOnly bool
	// ToFree says that whatever is not listed may be freed. A partition refuses that from a salvage until its repair.
	ToFree bool
	// MovedOnly leaves out every row but an Owner that has origins, and is not given up for lost.
	MovedOnly bool
}

type piecesReply struct {
	Arenas []ArenaPieces
	// Next is where the next page begins, or empty.
	Next string
}

// ArenaPieces are the pieces that a table lists in one arena.
type ArenaPieces struct {
	Arena paddock.ArenaID
	// Ranges are in order, and pieces that touch are joined. Overlaps are the bytes that were listed twice.
	Ranges, Overlaps []block.Range
	// Unreadable says that some row did not decode, so Ranges may lack something.
	Unreadable bool
	// Rows counts the rows that were read.
	Rows int
}

// A DeadRequest has pieces that a partition found dead, some time ago.
type DeadRequest struct {
	Partition paddock.Partition
	Arenas    []block.ArenaRanges
}
