package witness

import "slices"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// Seats are the witnesses that may attest a running server's marks, by address.
type Seats struct {
	// Peers has each seating of metadata servers. Blocks and Spread are the two choices of block servers for one more seat.
	Peers          [][]string
	Blocks, Spread []string
	// Neighbours are as in the Panel.
	Neighbours []string
}

// Attest reports whether a mark counts once those witnesses have it.
func (s *Seats) Attest(has func(addr string) bool) bool {
	return s.Outlast(has, func(string) bool { return false }) >= 0
}

// Outlast returns how many of the witnesses that may fail can be lost, whichever they are, with the rest still enough to attest.
// It is negative if they are too few already. It counts on one seating at a time, and so may say too little.
func (s *Seats) Outlast(has, mayFail func(addr string) bool) int {
	most := -1
	for _, peers := range s.Peers {
		strangers := slices.DeleteFunc(union(peers, s.Blocks, s.Spread), func(addr string) bool { return slices.Contains(s.Neighbours, addr) })
		outside := lossesWithin(strangers, has, mayFail, func(has func(string) bool) bool { return len(strangers) == 0 || slices.ContainsFunc(strangers, has) })
		for i, blocks := range [][]string{s.Blocks, s.Spread} {
			if i == 0 || len(blocks) > 0 {
				half := lossesWithin(slices.Concat(peers, blocks), has, mayFail, func(has func(string) bool) bool { return isHalf(peers, blocks, has) })
				most = max(most, min(half, outside))
			}
		}
	}
	return most
}

// unbounded is what Outlast returns if every witness that may fail can be lost.
const unbounded = 1 << 16

// lossesWithin takes away witnesses for as long as the rest are enough. Those that may fail must all count alike.
func lossesWithin(addrs []string, has, mayFail func(string) bool, isEnough func(has func(string) bool) bool) int {
	var lost []string
	isLeft := func(addr string) bool { return has(addr) && !slices.Contains(lost, addr) }
	for isEnough(isLeft) {
		next := slices.IndexFunc(addrs, func(addr string) bool { return isLeft(addr) && mayFail(addr) })
		if next < 0 {
			return unbounded
		}
		lost = append(lost, addrs[next])
	}
	return len(lost) - 1
}

// isHalf reports whether the witnesses that have a mark include one of every quorum of a Panel.
func isHalf(peers, blocks []string, has func(addr string) bool) bool {
	seats, filled := len(peers), count(peers, has)
	if len(blocks) > 0 {
		seats++
		if 2*count(blocks, has) >= len(blocks) {
			filled++
		}
	}
	return 2*filled >= seats
}
