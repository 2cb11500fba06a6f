package block

import (
	"iter"
	"slices"
	"sort"
)

// maxLeafRanges bounds how many ranges one change to a bigSet has to shift.
const maxLeafRanges = 128

// A bigSet is a rangeSet that is cut into leaves. An arena can have millions of ranges,
// and discards come in any order, so in one slice each would shift half of the rest.
type bigSet struct {
	// No leaf is empty, and end to end they make a rangeSet.
	leaves []rangeSet
	count  int // of ranges
}

// from returns the leaves that reach beyond offset.
func (s *bigSet) from(offset uint64) []rangeSet {
	return s.leaves[sort.Search(len(s.leaves), func(i int) bool { return s.leaves[i].end() > offset }):]
}

func (s *bigSet) overlaps(r Range) bool {
	leaves := s.from(r.From)
	return len(leaves) > 0 && leaves[0].overlaps(r)
}

func (s *bigSet) covers(r Range) bool {
	leaves := s.from(r.From)
	return len(leaves) > 0 && leaves[0].covers(r)
}

func (s *bigSet) end() uint64 {
	if len(s.leaves) == 0 {
		return 0
	}
	return s.leaves[len(s.leaves)-1].end()
}

// parts yields the parts of r that are in the set, in order.
func (s *bigSet) parts(r Range) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for _, leaf := range s.from(r.From) {
			first, limit := leaf.overlapping(r)
			for _, member := range leaf[first:limit] {
				if !yield(member.clip(r)) {
					return
				}
			}
			if limit < len(leaf) {
				return
			}
		}
	}
}

func (s *bigSet) within(r Range) []Range { return slices.Collect(s.parts(r)) }

func (s *bigSet) gaps(r Range) []Range { return rangeSet(s.within(r)).gaps(r) }

func (s *bigSet) add(r Range) uint64 { return s.change(r, (*rangeSet).add) }

func (s *bigSet) remove(r Range) uint64 { return s.change(r, (*rangeSet).remove) }

// change joins the leaves that r touches, applies op to them, and cuts them up again if they are too long.
func (s *bigSet) change(r Range, op func(*rangeSet, Range) uint64) (bytes uint64) {
	if len(s.leaves) == 0 {
		s.leaves = append(s.leaves, nil)
	}
	i := sort.Search(len(s.leaves)-1, func(i int) bool { return s.leaves[i].end() >= r.From })
	limit := i + 1
	for ; limit < len(s.leaves) && s.leaves[limit][0].From <= r.To; limit++ {
		s.leaves[i] = append(s.leaves[i], s.leaves[limit]...)
	}
	s.leaves = slices.Delete(s.leaves, i+1, limit)
	before := len(s.leaves[i])
	bytes = op(&s.leaves[i], r)
	leaf := s.leaves[i]
	s.count += len(leaf) - before
	switch half := len(leaf) / 2; {
	case len(leaf) == 0:
		s.leaves = slices.Delete(s.leaves, i, i+1)
	case len(leaf) > maxLeafRanges:
		s.leaves = slices.Replace(s.leaves, i, i+1, slices.Clone(leaf[:half]), slices.Clone(leaf[half:]))
	}
	return bytes
}
