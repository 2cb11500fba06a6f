package block

// A Purpose is what room is wanted for. Each may use other parts of a server's free room.
type Purpose int

const (
	// ForWrites is what a mount can write now.
	ForWrites Purpose = iota
	// ForFiles adds the room that is set aside as credit, which files get through whichever mount.
	ForFiles
	// ForCompaction adds to ForWrites the part of a device that mounts must leave.
	ForCompaction
	// ForCopies is what can be moved to the server, and leave it able to take writes.
	ForCopies
)

// Room returns how many bytes the server can take for the purpose.
func (d *Description) Room(purpose Purpose) uint64 {
	switch purpose {
	case ForFiles:
		return d.FreeBytes + d.CreditBytes
	case ForCompaction:
		return d.FreeBytes + d.ReserveBytes
	case ForCopies:
		needed := min(2*ArenaBytes, d.CapacityBytes()/8)
		if d.FreeBytes < needed {
			return 0
		}
	}
	return d.FreeBytes
}

// Fits reports whether the server can take so many bytes for the purpose. It is the only test of whether one is full.
func (d *Description) Fits(purpose Purpose, bytes uint64) bool { return d.Room(purpose) >= bytes }

// CapacityBytes returns what the server would hold if it were full.
func (d *Description) CapacityBytes() uint64 { return d.UsedBytes + d.Room(ForFiles) }
