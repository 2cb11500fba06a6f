package mount

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock/internal/api"
)

// An offset in a directory stands for the name after which a listing goes on, whichever open or mount gave it out.
// NFS servers need that, since they open the directory anew for each part of a listing.

// rememberedOffsets take about 10 MB, and 25 at most.
const rememberedOffsets = 1 << 16

// listedNames has the names of the latest offsets, since a name may have gone by the time that a listing goes on from it.
var listedNames, _ = lru.New[uint64, string](rememberedOffsets) // fails only for a size below 1

// In every offset but those of the start, "." and "..", each half has hashedBit as its highest.
// So the low half can stand for the whole, and it is all that telldir(3) keeps in a 32-bit program.
const (
	hashedBit  = 1 << 30
	bothHalves = 1<<32 | 1
)

func offsetAfter(name string) uint64 {
	if name == "." || name == ".." {
		return uint64(len(name))
	}
	sum := sha256.Sum256([]byte(name))
	return hashedBit*bothHalves | binary.BigEndian.Uint64(sum[:])&((hashedBit-1)*bothHalves)
}

// seek returns the number of the entry that follows an offset. If that stands for no name that is known or present, it gives ESTALE.
func (d *openDir) seek(ctx context.Context, offset uint64) (uint64, error) {
	if offset < hashedBit {
		return offset, nil
	}
	if i := slices.Index(d.given, offset); i >= 0 {
		return d.givenFrom + uint64(i) + 1, nil
	}
	d.given = nil
	isMeant := func(entry api.Listed) bool {
		its := offsetAfter(entry.Name)
		return its == offset || uint64(uint32(its)) == offset
	}
	first, kept := d.Kept()
	if i := slices.IndexFunc(kept, isMeant); i >= 0 {
		return first + uint64(i) + 1, nil
	}
	if name, known := listedNames.Get(offset); known {
		return d.ResumeAfter(name), nil
	}
	for number := uint64(0); ; {
		entries, err := d.Read(ctx, number)
		if err != nil {
			return 0, err
		}
		if len(entries) == 0 {
			return 0, syscall.ESTALE
		}
		for _, entry := range entries {
			if number++; isMeant(entry) {
				return number, nil
			}
		}
	}
}
