package reclaim

import (
	"math/rand/v2"
	"testing"

	"github.com/paddockfs/paddock/internal/block"
)

// bitsOf is the model: a set of 64 bytes.
func bitsOf(ranges ...block.Range) (bits uint64) {
	for _, r := range ranges {
		bits |= (1<<(r.To-r.From) - 1) << r.From
	}
	return bits
}

func TestRangesAgreeWithASetOfBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (a ArenaPieces, all, twice uint64) {
		for range random.IntN(8) {
			from := random.Uint64N(52)
			r := block.Range{From: from, To: from + 1 + random.Uint64N(12)}
			a.Ranges, all, twice = append(a.Ranges, r), all|bitsOf(r), twice|all&bitsOf(r)
		}
		a.sort()
		return a, all, twice
	}
	for range 10_000 {
		a, all, twice := draw()
		if bitsOf(a.Ranges...) != all || bitsOf(a.Overlaps...) != twice {
			t.Fatalf("%+v should cover %b, and %b twice", a, all, twice)
		}
		if b, holes, _ := draw(); bitsOf(Without(a.Ranges, b.Ranges)...) != all&^holes {
			t.Fatalf("%v without %v is not %v", a.Ranges, b.Ranges, Without(a.Ranges, b.Ranges))
		}
	}
}
