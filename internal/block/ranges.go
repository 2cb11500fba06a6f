package block

import (
	"fmt"
	"slices"
	"sort"
	"syscall"
)

var wholeArena = Range{0, ArenaBytes}

func rangeAt(offset uint64, length int) Range { return Range{offset, offset + uint64(length)} }

// Length returns how many bytes r has.
func (r Range) Length() uint64 { return r.To - r.From }

// TotalLength returns how many bytes the ranges have in all.
func TotalLength(ranges []Range) (total uint64) {
	for _, r := range ranges {
		total += r.Length()
	}
	return total
}

func (r Range) clip(to Range) Range { return Range{max(r.From, to.From), min(r.To, to.To)} }

func (r Range) check() error {
	if r.From >= r.To || r.To > ArenaBytes {
		return fmt.Errorf("bytes %d to %d are not part of an arena: %w", r.From, r.To, syscall.EINVAL)
	}
	return nil
}

// A rangeSet is ranges in order, no two of which touch.
type rangeSet []Range

// overlapping returns the bounds of the members that share a byte with r.
func (s rangeSet) overlapping(r Range) (first, limit int) {
	first = sort.Search(len(s), func(i int) bool { return s[i].To > r.From })
	for limit = first; limit < len(s) && s[limit].From < r.To; {
		limit++
	}
	return first, limit
}

func (s rangeSet) overlaps(r Range) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].To > r.From })
	return i < len(s) && s[i].From < r.To
}

func (s rangeSet) covers(r Range) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].To > r.From })
	return i < len(s) && s[i].From <= r.From && r.To <= s[i].To
}

// end returns the offset that follows the last member.
func (s rangeSet) end() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].To
}

// within returns the parts of r that are in the set.
func (s rangeSet) within(r Range) (parts []Range) {
	first, limit := s.overlapping(r)
	for _, member := range s[first:limit] {
		parts = append(parts, member.clip(r))
	}
	return parts
}

// gaps returns the parts of r that are not in the set.
func (s rangeSet) gaps(r Range) (parts []Range) {
	first, limit := s.overlapping(r)
	for _, member := range s[first:limit] {
		if r.From < member.From {
			parts = append(parts, Range{r.From, member.From})
		}
		r.From = member.To
	}
	if r.From < r.To {
		parts = append(parts, r)
	}
	return parts
}

// add returns how many bytes the set gained.
func (s *rangeSet) add(r Range) uint64 {
	first, limit := s.overlapping(Range{max(r.From, 1) - 1, r.To + 1})
	had := uint64(0)
	for _, member := range (*s)[first:limit] {
		had += member.Length()
		r = Range{min(r.From, member.From), max(r.To, member.To)}
	}
	*s = slices.Replace(*s, first, limit, r)
	return r.Length() - had
}

// remove returns how many bytes the set lost.
func (s *rangeSet) remove(r Range) (lost uint64) {
	first, limit := s.overlapping(r)
	kept := make([]Range, 0, 2)
	for _, member := range (*s)[first:limit] {
		lost += member.clip(r).Length()
		if member.From < r.From {
			kept = append(kept, Range{member.From, r.From})
		}
		if member.To > r.To {
			kept = append(kept, Range{r.To, member.To})
		}
	}
	*s = slices.Replace(*s, first, limit, kept...)
	return lost
}
