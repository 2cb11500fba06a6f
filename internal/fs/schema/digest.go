package schema

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// Each partition keeps a digest of the extents that it has in each arena: the sum, modulo 2^64, of every extent's length
// times a hash of where its piece is. A change to an extent adds the difference, without reading the digest or the reverse map.
// The reverse map yields the same sum from its Live counts. If the two are equal, it lacks no piece that an extent has,
// so the second piece of evidence for an orphan costs one read, and not a scan of the extents.

const (
	// DigestEdits is raised by whatever changes extents or digests without keeping them in step, which only repairs and recounts do.
	DigestEdits Counter = "digest edits"
	// DigestsRightAt is the value of DigestEdits at which the digests were last recounted. An older format has neither.
	DigestsRightAt Counter = "digests right at"
)

// DigestKey names the digest of p's extents in an arena.
func DigestKey(p paddock.Partition, arena paddock.ArenaID) kv.Key {
	return Digests.key(p, "", uint64(arena))
}

// Digest returns what length mapped bytes of the piece add to the digest of its arena.
func (p *Piece) Digest(length int64) int64 {
	var place [12]byte
	binary.BigEndian.PutUint64(place[:], p.Offset)
	binary.BigEndian.PutUint32(place[8:], p.Length)
	return int64(xxhash.Sum64(place[:])|1) * length
}

// CountMapped notes that the extents of a partition map so many more bytes of the piece, or fewer if length is negative.
func CountMapped(tx kv.Tx, p paddock.Partition, piece *Piece, length int64) {
	tx.Add(DigestKey(p, piece.Arena), piece.Digest(length))
}

// DigestChanges is CountMapped for many extents. It makes one addition for each run of them in one arena.
type DigestChanges struct {
	Tx        kv.Tx
	Partition paddock.Partition

	arena paddock.ArenaID
	sum   int64
}

// Count must be followed by Flush.
func (d *DigestChanges) Count(piece *Piece, length int64) {
	if piece.Arena != d.arena {
		d.Flush()
	}
	d.arena, d.sum = piece.Arena, d.sum+piece.Digest(length)
}

// Flush adds what has been counted.
func (d *DigestChanges) Flush() {
	if d.sum != 0 {
		d.Tx.Add(DigestKey(d.Partition, d.arena), d.sum)
	}
	d.sum = 0
}

// AreDigestsKept reports whether every change to p's extents since the last recount has also changed its digests.
func AreDigestsKept(tx kv.Tx, p paddock.Partition) bool {
	rightAt := DigestsRightAt.Read(tx, p)
	return rightAt != 0 && rightAt == DigestEdits.Read(tx, p)
}
