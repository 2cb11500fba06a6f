package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// A frame tells times by one host's clock. That host's own are exact, and any other's are widened by the skew.
// A history must be legal in every host's frame.
type frame struct {
	host string
	skew int64
}

func (f frame) slack(e *event) int64 {
	if e.Host == f.host {
		return 0
	}
	return f.skew
}

func (f frame) start(e *event) int64 { return e.Start - f.slack(e) }

// end is never for a change that failed, which may take effect at any later time.
func (f frame) end(e *event) int64 {
	if !e.answered() {
		return never
	}
	return e.End + f.slack(e)
}

// A zone sums up one value's write and reads, as in Gibbons and Korach, "Testing Shared Memories".
// The subject had the value at some time before the first of them ended, and at some time after the
// last began. If those come in that order, it had the value all the while, and nothing else fits in between.
type zone struct {
	write, first, last *event
	firstEnd           int64
	lastStart          int64
}

func (f frame) zoneOf(e *event) *zone { return &zone{e, e, e, f.end(e), f.start(e)} }

func (f frame) extend(z *zone, read *event) {
	if f.end(read) < z.firstEnd {
		z.first, z.firstEnd = read, f.end(read)
	}
	if f.start(read) > z.lastStart {
		z.last, z.lastStart = read, f.start(read)
	}
}

// checkRegister returns the first reason why one subject's history is not linearizable.
// It is exact for values. Absence is no unique value, so each sight of it is judged by itself.
func (f frame) checkRegister(history []*event) error {
	values := map[value]*zone{}
	var removals, misses []*event
	for _, e := range history {
		switch {
		case e.Op == opWrite && !e.Refused:
			values[e.Value] = f.zoneOf(e)
		case e.Op == opRemove && !e.Refused:
			removals = append(removals, e)
		case e.Op != opWrite && e.answered() && e.Value == absent:
			misses = append(misses, e)
		}
	}
	for _, e := range history {
		if e.Op != opRead || e.Value == absent {
			continue
		}
		z := values[e.Value]
		if z == nil || f.end(e) < f.start(z.write) {
			return fmt.Errorf("%v saw what nobody had written", e)
		}
		f.extend(z, e)
	}
	zones := slices.Collect(maps.Values(values))
	if err := f.checkMisses(zones, removals, misses); err != nil {
		return err
	}
	for _, e := range slices.Concat(removals, misses) {
		zones = append(zones, f.zoneOf(e))
	}
	return checkZones(zones)
}

func checkZones(zones []*zone) error {
	held := slices.DeleteFunc(slices.Clone(zones), func(z *zone) bool { return z.firstEnd >= z.lastStart })
	slices.SortFunc(held, func(a, b *zone) int { return cmp.Compare(a.firstEnd, b.firstEnd) })
	for _, z := range zones {
		i := sort.Search(len(held), func(i int) bool { return held[i].firstEnd >= z.lastStart }) - 1
		if i >= 0 && held[i] == z {
			i--
		}
		if i >= 0 && z.firstEnd < held[i].lastStart {
			return fmt.Errorf("%v came before %v, yet %v came before %v", held[i].first, z.last, z.first, held[i].last)
		}
	}
	return nil
}

// checkMisses wants each miss explained: no value may have come between it and the last removal that can precede it.
func (f frame) checkMisses(zones []*zone, removals, misses []*event) error {
	slices.SortFunc(removals, func(a, b *event) int { return cmp.Compare(f.start(a), f.start(b)) })
	slices.SortFunc(misses, func(a, b *event) int { return cmp.Compare(f.end(a), f.end(b)) })
	slices.SortFunc(zones, func(a, b *zone) int { return cmp.Compare(a.lastStart, b.lastStart) })
	soonest := slices.Clone(zones) // of zones[i:], the one that was first known to have taken effect
	for i := len(soonest) - 2; i >= 0; i-- {
		if soonest[i+1].firstEnd < soonest[i].firstEnd {
			soonest[i] = soonest[i+1]
		}
	}
	var removed int64
	for _, miss := range misses {
		for ; len(removals) > 0 && f.start(removals[0]) <= f.end(miss); removals = removals[1:] {
			removed = max(removed, f.end(removals[0]))
		}
		i := sort.Search(len(zones), func(i int) bool { return zones[i].lastStart > removed })
		if i < len(zones) && soonest[i].firstEnd < f.start(miss) {
			return fmt.Errorf("%v found nothing, after %v and no removal", miss, soonest[i].first)
		}
	}
	return nil
}
