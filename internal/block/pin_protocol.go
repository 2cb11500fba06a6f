package block

import "github.com/paddockfs/paddock/internal/net/wire"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PinRequest Pinned PinSample
//msgp:limit arrays:65536

// The calls by which a backup keeps its data on the disks. All are safe to repeat.
var (
	// SetPin durably replaces the disk's pin. It fails with ErrBadToken if the server has restarted, or has some third pin.
	SetPin = upkeep[PinRequest, wire.Empty](240, "SetPin")
	// GetPin never waits for the disk.
	GetPin = upkeep[wire.Empty, Pinned](241, "GetPin")
	// Revert takes the disk back to its pin, and lifts that, if it is the named backup's.
	Revert = upkeep[Pinned, wire.Empty](242, "Revert")
	// SamplePin reads some of what the disk keeps for the named backup. It reads nothing if the disk has no such pin.
	SamplePin = upkeep[Pinned, PinSample](243, "SamplePin")
)

// A PinRequest names two backups. Zero stands for none.
type PinRequest struct{ Boot, From, To uint64 }

// Pinned says which backup a disk is pinned for, and how many bytes only that keeps there.
type Pinned struct{ Backup, Bytes uint64 }

// A PinSample tells a whole copy of a pinned disk from one that was cut short.
type PinSample struct {
	Name string
	// Backup is the one that the disk is pinned for, or zero.
	Backup uint64
	// Sums are checksums of pinned bytes from all over the disk. Zero stands for some that could not be read.
	Sums []uint32
	// CutShort says that the file was shorter than its journal says when the server started. With the pin that was asked about, the journal counts up to that.
	CutShort bool
}
