package block

import (
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PinRequest Pinned PinnedPieces
//msgp:limit arrays:65536

// The calls by which a backup keeps its data on the disks. All are safe to repeat.
var (
	// SetPin durably replaces the disk's pin. It fails with ErrBadToken if the server has restarted, or has some third pin.
	SetPin = upkeep[PinRequest, wire.Empty](240, "SetPin")
	// GetPin never waits for the disk.
	GetPin = upkeep[wire.Empty, Pinned](241, "GetPin")
	// Revert takes the disk back to its pin, and lifts that, if it is the named backup's.
	Revert = upkeep[Pinned, wire.Empty](242, "Revert")
	// VerifyPinned is Verify for the disk as it was pinned. It fails with ErrBadToken unless that was for the named backup.
	VerifyPinned = upkeep[PinnedPieces, VerifyReply](244, "VerifyPinned")
)

// A PinRequest names two backups. Zero stands for none.
type PinRequest struct{ Boot, From, To uint64 }

// Pinned says which backup a disk is pinned for, and how many bytes only that keeps there.
type Pinned struct{ Backup, Bytes uint64 }

// PinnedPieces are some that files had when a backup began.
type PinnedPieces struct {
	Backup uint64
	Pieces []schema.Piece
}
