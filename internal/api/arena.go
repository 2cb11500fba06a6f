package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple TakeArenaRequest TakeArenaReply SealRequest LocateRequest Placement SpaceReply DamageReport

// These calls go to the leader of the control partition. All are safe to repeat.
var (
	// TakeArena lends the epoch an arena, under a token greater than any before. It
	// fails with ENOSPC when the block servers are full, and with ErrBusy when too few are up.
	TakeArena = wire.Method[TakeArenaRequest, TakeArenaReply]{ID: 500, Name: "TakeArena", Roles: paddock.AnyRole}
	// Seal gives back arenas. The epoch will publish nothing more that it wrote in them.
	Seal = wire.Method[SealRequest, wire.Empty]{ID: 501, Name: "Seal", Roles: paddock.AnyRole}
	// Locate says where an arena can be read now, or fails with ErrGone.
	Locate = wire.Method[LocateRequest, Placement]{ID: 502, Name: "Locate", Roles: paddock.AnyRole}
	// Space says how full the block servers are.
	Space = wire.Method[wire.Empty, SpaceReply]{ID: 503, Name: "Space", Roles: paddock.AnyRole}
	// ReportDamage has every copy of a piece checked, and the bad ones mended from a good one.
	// It fails with ErrGone unless a file has the piece, with the same checksums.
	ReportDamage = wire.Method[DamageReport, wire.Empty]{ID: 504, Name: "ReportDamage", Roles: paddock.AnyRole}
)

// A TakeArenaRequest asks for room to write.
type TakeArenaRequest struct {
	Epoch paddock.Epoch
	// Avoid has the addresses of block servers that lately failed this writer, or kept it waiting.
	Avoid []string
	// InKeptRoom asks for an arena for bytes that files have reserved. It comes with no credit.
	InKeptRoom bool
}

// A TakeArenaReply lets the epoch append from Start up to End.
type TakeArenaReply struct {
	Placement
	Token      paddock.Token
	Start, End uint64
	// CreditBytes is the least block.Credit of its copies.
	CreditBytes uint64
}

// A SealRequest covers all of the epoch's tokens up to Through, even those whose replies were lost.
type SealRequest struct {
	Epoch   paddock.Epoch
	Through paddock.Token
}

// A LocateRequest names an arena.
type LocateRequest struct{ Arena paddock.ArenaID }

// A Placement has the address of each copy of an arena.
type Placement struct {
	Arena paddock.ArenaID
	Addrs []string
	// Unsettled says that some block server is down or catching up, so bytes that no copy has may yet come back.
	Unsettled bool
}

// A SpaceReply sums the block servers' disks, but for room that other failure domains cannot match.
// Divide by Copies for what files can hold.
type SpaceReply struct {
	UsedBytes, CapacityBytes uint64
	Copies                   int
}

// A DamageReport names a piece that failed its checksums.
type DamageReport struct{ Piece schema.Piece }
