package reclaim

import (
	"cmp"
	"slices"

	"github.com/paddockfs/paddock/internal/block"
)

// add takes in a range that begins no earlier than any before it.
func (a *ArenaPieces) add(r block.Range) {
	if len(a.Ranges) == 0 || a.Ranges[len(a.Ranges)-1].To < r.From {
		a.Ranges = append(a.Ranges, r)
		return
	}
	last := &a.Ranges[len(a.Ranges)-1]
	if r.From < last.To {
		a.Overlaps = append(a.Overlaps, block.Range{From: r.From, To: min(r.To, last.To)})
	}
	last.To = max(last.To, r.To)
}

// sort puts in order ranges that were gathered from several places.
func (a *ArenaPieces) sort() {
	gathered := a.Ranges
	slices.SortFunc(gathered, func(a, b block.Range) int { return cmp.Compare(a.From, b.From) })
	a.Ranges = gathered[:0]
	for _, r := range gathered {
		a.add(r)
	}
}

// Joined returns the bytes of any ranges, in order and without overlap.
func Joined(ranges []block.Range) []block.Range {
	a := ArenaPieces{Ranges: slices.Clone(ranges)}
	a.sort()
	return a.Ranges
}

// Without returns the bytes of ranges that are not in holes. Both are in order and do not overlap themselves.
func Without(ranges, holes []block.Range) (rest []block.Range) {
	for _, r := range ranges {
		for len(holes) > 0 && holes[0].To <= r.From {
			holes = holes[1:]
		}
		for _, hole := range holes {
			if hole.From >= r.To {
				break
			}
			if r.From < hole.From {
				rest = append(rest, block.Range{From: r.From, To: hole.From})
			}
			r.From = hole.To
		}
		if r.From < r.To {
			rest = append(rest, r)
		}
	}
	return rest
}

// within returns the bytes that both have. Both are in order and do not overlap themselves.
func within(a, b []block.Range) []block.Range { return Without(a, Without(a, b)) }
