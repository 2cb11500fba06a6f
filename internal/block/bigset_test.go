package block

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestABigSetAgreesWithARangeSet(t *testing.T) {
	const bytes = 4000
	random := rand.New(rand.NewPCG(1, 2))
	anyRange := func(oneLongIn int) Range {
		if random.IntN(oneLongIn) == 0 {
			return rangeAt(random.Uint64N(bytes), 1+random.IntN(bytes))
		}
		return rangeAt(random.Uint64N(bytes), 1+random.IntN(3))
	}
	var big bigSet
	var plain rangeSet
	mostLeaves := 0
	for range 20_000 {
		r := anyRange(2000)
		if adding := random.IntN(2) == 0; adding && big.add(r) != plain.add(r) || !adding && big.remove(r) != plain.remove(r) {
			t.Fatalf("a change of %v was miscounted", r)
		}
		if big.count != len(plain) || big.end() != plain.end() {
			t.Fatalf("after %v it has %d ranges up to %d, want %d up to %d", r, big.count, big.end(), len(plain), plain.end())
		}
		r = anyRange(20)
		if !slices.Equal(big.within(r), plain.within(r)) || !slices.Equal(big.gaps(r), plain.gaps(r)) ||
			big.overlaps(r) != plain.overlaps(r) || big.covers(r) != plain.covers(r) {
			t.Fatalf("%v is misjudged", r)
		}
		if slices.ContainsFunc(big.leaves, func(leaf rangeSet) bool { return len(leaf) == 0 || len(leaf) > maxLeafRanges }) {
			t.Fatalf("a leaf is empty or too long: %v", big.leaves)
		}
		mostLeaves = max(mostLeaves, len(big.leaves))
	}
	if mostLeaves < 5 {
		t.Errorf("it never had more than %d leaves", mostLeaves)
	}
}
