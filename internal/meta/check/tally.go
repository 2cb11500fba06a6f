package check

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

const (
	bucketBits = 14
	buckets    = 1 << bucketBits
)

// A tally compares two copies of a set of facts, without bringing them together.
//
// Every name is stored twice, as an entry and as a link, and every piece twice, as
// extents and as an Owner. The two copies are sorted differently and may be in
// different partitions, so a join would need a sort, a shuffle or a look-up for
// each. Instead a scan hashes each fact that it meets, and adds the hash to a bucket
// for one copy and subtracts it for the other. When all slices' tallies are summed,
// a bucket that is not zero holds a fact with no partner, and only such buckets are
// scanned again with look-ups. Damage hides only if 50 bits of a salted hash collide.
//
// Tallies mean nothing while the filesystem changes, so the scrubber doubts every bucket.
type tally struct {
	salt    uint64
	sums    []uint64 // nil unless a tally was asked for
	doubted []byte
	scratch []byte
}

// A side is one of the two copies of a fact.
type side uint64

const (
	forward side = 1
	reverse      = ^side(0) // that is, minus one
)

func newTally(s *slice) *tally {
	t := &tally{salt: s.Salt, doubted: s.Doubted}
	if s.Salt != 0 && len(s.Doubted) == 0 {
		t.sums = make([]uint64, buckets)
	}
	return t
}

// count reports whether the fact is in doubt, and must be looked up.
func (t *tally) count(s side, name string, numbers ...uint64) (doubted bool) {
	if t.salt == 0 {
		return true
	}
	t.scratch = binary.LittleEndian.AppendUint64(t.scratch[:0], t.salt)
	for _, n := range numbers {
		t.scratch = binary.LittleEndian.AppendUint64(t.scratch, n)
	}
	t.scratch = append(t.scratch, name...)
	hash := xxhash.Sum64(t.scratch)
	bucket := hash >> (64 - bucketBits)
	if t.sums != nil {
		t.sums[bucket] += hash * uint64(s)
		return false
	}
	return t.doubted[bucket/8]&(1<<(bucket%8)) != 0
}

func (t *tally) name(s side, link schema.Link, entry schema.Entry) (doubted bool) {
	return t.count(s, link.Name, uint64(link.Dir), uint64(entry.Inode), uint64(entry.Type))
}

func (t *tally) piece(s side, p paddock.Partition, arena paddock.ArenaID, offset uint64, owner *schema.Owner) (doubted bool) {
	return t.count(s, "", uint64(p), uint64(arena), offset, uint64(owner.Inode), owner.Start, uint64(owner.Length), uint64(owner.Live))
}

// doubts returns a bit for each bucket that is not zero, or nil if all are.
func doubts(sums []uint64) (doubted []byte) {
	for bucket, sum := range sums {
		if sum != 0 {
			if doubted == nil {
				doubted = make([]byte, buckets/8)
			}
			doubted[bucket/8] |= 1 << (bucket % 8)
		}
	}
	return doubted
}
