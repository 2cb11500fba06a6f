package api

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A range may have more extents than fit in a reply, and change between any two replies. So they are
// put in groups, by where they start, and each request is only for the groups that its caller lacks.
const (
	groupBytes = 64
	// MaxDigests cover the longest read of a mount. Groups beyond them are always sent.
	MaxDigests = 16 << 10
)

// ExtentsPerWideReply take a quarter of a message at most. A full reply ends with the group that filled it. Tests lower it.
var ExtentsPerWideReply = 32 << 10

// GroupOf returns the index of the extent's group.
func (r *ExtentsRequest) GroupOf(e *schema.Extent) uint64 {
	return (max(e.Start, r.From) - r.From) / groupBytes
}

// Digest tells a group from any other.
func Digest(group []schema.Extent) uint64 {
	var fields []byte
	for _, e := range group {
		for _, field := range []uint64{e.Start, uint64(e.Skip), uint64(e.Length), uint64(e.Piece.Arena), e.Piece.Offset} {
			fields = binary.LittleEndian.AppendUint64(fields, field)
		}
	}
	sum := sha256.Sum256(fields)
	return binary.LittleEndian.Uint64(sum[:])
}
