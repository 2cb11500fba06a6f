package block

// A Purpose is what room is wanted for. Each may use other parts of a server's free room.
type Purpose int

const (
	// ForWrites is what a mount can write now.
	ForWrites Purpose = iota
	// ForFiles adds the room that is set aside as credit, which files get through whichever mount.
	ForFiles
	// ForCompaction adds to ForWrites the part of a device that mounts must leave, and the kept room, which a server lends only to move what it holds itself.
	ForCompaction
	// ForCopies is what can be moved to the server, and leave it able to take writes.
	ForCopies
	// ForReservations adds to ForWrites the room that is kept for files that have reserved it.
	ForReservations
)

// Room returns how many bytes the server can take for the purpose.
func (d *Description) Room(purpose Purpose) uint64 {
	switch purpose {
	case ForFiles:
		return d.FreeBytes + d.CreditBytes
	case ForCompaction:
		return d.FreeBytes + d.ReserveBytes + d.Kept.Bytes
	case ForReservations:
		return d.FreeBytes + d.Kept.Bytes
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

// Takes reports whether the server has the room to be given an arena for the purpose.
func (d *Description) Takes(purpose Purpose) bool {
	if purpose == ForReservations && d.Kept.WantedBytes > 0 && !d.LendsChunks() {
		return d.Fits(purpose, MinFreeBytes+packingBytes)
	}
	return d.Fits(purpose, MinFreeBytes)
}

// LendsChunks reports whether the server's disk is a device, or is used like one.
func (d *Description) LendsChunks() bool { return d.GrainBytes > pageBytes }

// Exhaust makes the description say what a refusal for the purpose has shown.
func (d *Description) Exhaust(purpose Purpose) {
	d.FreeBytes = 0
	switch purpose {
	case ForCompaction:
		d.ReserveBytes, d.Kept.Bytes = 0, 0
	case ForReservations:
		d.Kept.Bytes = 0
	}
}

// CapacityBytes returns what the server would hold if it were full.
func (d *Description) CapacityBytes() uint64 { return d.UsedBytes + d.Kept.Bytes + d.Room(ForFiles) }
