package schema

import (
	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Piece Extent Owner Dead

// A Piece is bytes that a writer put in an arena with one call. It never changes.
type Piece struct {
	Arena  paddock.ArenaID
	Offset uint64
	Length uint32
	// Sums has the writer's checksum of each SumBytes of the piece.
	Sums []uint32
}

// An Extent maps Length bytes of a file, from Start, to a piece, from Skip bytes
// into it. A file's extents do not overlap or pass its size. Gaps read as zeros.
type Extent struct {
	Start        uint64
	Skip, Length uint32
	Piece        Piece
}

// End returns the file offset that follows the extent.
func (e *Extent) End() uint64 { return e.Start + uint64(e.Length) }

// An Owner says which inode a piece was published in. It exists for exactly as
// long as some extent refers to the piece.
type Owner struct {
	Inode paddock.Inode
	// Start is the file offset of the piece's first byte.
	Start  uint64
	Length uint32
	// Live is the length of all the extents that refer to the piece.
	Live uint32
	// Lost says that no copy had the piece, and that the checker has reported it. Reads of it fail.
	Lost bool
	// Origins is the sixth field, which a release that knows five ignores and drops.
	Origins Origins
}

// Origins are the places that compaction has moved a piece from, oldest first. See moved.go.
type Origins string

// A Dead replaces the Owner of a piece when its last extent goes.
type Dead struct {
	Length uint32
	// Signature is a checksum of the key and the length, and says that the Owner and the
	// extents agreed that the piece was unused. Without it the row only suggests a sweep.
	Signature uint32
}
