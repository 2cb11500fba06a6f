package arena

import (
	"maps"
	"slices"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// Status warns when less than one part in so many is free, of one server or of all.
const (
	serverWarningShare = 50
	fleetWarningShare  = 10
)

// takes reports whether the server can be given an arena for the purpose now.
func (m member) takes(purpose block.Purpose) bool {
	return m.available() && m.said.Takes(purpose)
}

// taking returns member.takes as a test.
func taking(purpose block.Purpose) func(member) bool {
	return func(m member) bool { return m.takes(purpose) }
}

// takingCredit returns a test of whether a server would take an arena for the purpose, if its credit were given back.
func takingCredit(purpose block.Purpose) func(member) bool {
	return func(m member) bool {
		m.said.FreeBytes, m.said.CreditBytes = m.said.Room(block.ForFiles), 0
		return m.takes(purpose)
	}
}

// returningWith returns a test of whether a server takes an arena for the purpose, or for all that is known will when it returns.
func returningWith(purpose block.Purpose) func(member) bool {
	return func(m member) bool {
		m.up = !m.lost()
		return m.available() && m.unheard() || m.takes(purpose)
	}
}

// unheard reports whether the server has never answered this leader, so that its room is unknown.
func (m member) unheard() bool { return m.said.Boot == 0 }

func (m member) capacity() uint64 { return m.said.CapacityBytes() }

// unfilled returns the room that files may yet take, through whichever mount.
func (m member) unfilled() uint64 { return m.said.Room(block.ForFiles) }

// roomByDomain returns the room of the active servers in each failure domain.
func roomByDomain(fleet []member, roomOf func(member) uint64) map[string]uint64 {
	byDomain := map[string]uint64{}
	for _, m := range fleet {
		if m.record.State == schema.Active {
			byDomain[m.record.Domain] += roomOf(m)
		}
	}
	return byDomain
}

// usableBytes returns how much file data fits in the active servers' room, with each copy in another failure domain.
// A domain takes one copy at most, so what it has beyond that size is of no use.
func usableBytes(fleet []member, copies int, roomOf func(member) uint64) uint64 {
	rooms := slices.Sorted(maps.Values(roomByDomain(fleet, roomOf)))
	total := sum(rooms)
	for _, room := range slices.Backward(rooms) {
		if room <= total/uint64(copies) {
			break
		}
		total, copies = total-room, copies-1
	}
	return total / uint64(copies)
}

func sum(amounts []uint64) (total uint64) {
	for _, amount := range amounts {
		total += amount
	}
	return total
}
