package block

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestARangeSetAgreesWithABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var bitmap [64]bool
	var set rangeSet
	runs := func(r Range, value bool) (runs []Range) {
		for i := r.From; i < r.To; i++ {
			if last := len(runs) - 1; bitmap[i] == value && last >= 0 && runs[last].To == i {
				runs[last].To++
			} else if bitmap[i] == value {
				runs = append(runs, rangeAt(i, 1))
			}
		}
		return runs
	}
	for range 10_000 {
		r := rangeAt(random.Uint64N(56), 1+random.IntN(8))
		in, out := runs(r, true), runs(r, false)
		if !slices.Equal(set.within(r), in) || !slices.Equal(set.gaps(r), out) || set.overlaps(r) != (in != nil) || set.covers(r) != (out == nil) {
			t.Fatalf("%v misjudges %v", set, r)
		}
		adding := random.IntN(2) == 0
		if adding && set.add(r) != TotalLength(out) || !adding && set.remove(r) != TotalLength(in) {
			t.Fatalf("%v miscounted a change of %v", set, r)
		}
		for i := r.From; i < r.To; i++ {
			bitmap[i] = adding
		}
		if want := runs(Range{0, 64}, true); !slices.Equal(set, want) {
			t.Fatalf("got %v, want %v", set, want)
		}
	}
}
