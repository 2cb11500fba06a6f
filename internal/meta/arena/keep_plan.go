package arena

import (
	"maps"
	"math"
	"slices"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// keptSlackBytes is kept on each server beyond its part, and on a device more (keep_turns.go). A server with less than a piece
// takes no arena, compaction needs one too, and a piece that one copy refuses stays on the others until it is swept up.
const keptSlackBytes = 4 * block.MinFreeBytes

// certainBytes returns how much file data fits in the active servers' room, whichever of them each piece goes to.
// Writing ends only once all but copies-1 domains are full, and a piece takes one copy at most from each of those.
func certainBytes(fleet []member, copies int, roomOf func(member) uint64) uint64 {
	rooms := slices.Sorted(maps.Values(roomByDomain(fleet, roomOf)))
	if len(rooms) < copies {
		return 0
	}
	filled := rooms[:len(rooms)-copies+1]
	return max(filled[len(filled)-1], sum(filled)/uint64(copies))
}

func (m member) lessSlack(bytes uint64) uint64 { return bytes - min(bytes, m.keptSlack()) }

// keepable returns the room in which the server can keep reservations now.
func (m member) keepable() uint64 {
	if !m.available() {
		return 0
	}
	return m.lessSlack(m.said.Room(block.ForReservations))
}

// isAway reports whether the server is down, and still expected back with its room.
func (m member) isAway() bool { return !m.up && !m.departing() }

// isRefilling reports whether some of the server's free room may be needed for copies that its disk has lost.
func (m member) isRefilling() bool { return m.up && m.behind() && m.standsIn() }

// afterRefills returns the fleet with the least room that refills can leave. No server can come to hold more than all the others do.
func afterRefills(fleet []member) []member {
	fleet, allBytes := slices.Clone(fleet), uint64(0)
	for _, m := range fleet {
		allBytes += m.said.UsedBytes
	}
	for i, m := range fleet {
		if m.isRefilling() {
			owed, room := allBytes-min(allBytes, 2*m.said.UsedBytes), m.said.Room(block.ForReservations)
			fleet[i].said.FreeBytes, fleet[i].said.Kept.Bytes, fleet[i].said.CreditBytes = room-min(room, owed), 0, 0
		}
	}
	return fleet
}

// whyNotKeep returns nil if the servers can keep room for so many bytes in all. Like whyNoSite, it says ENOSPC only if waiting would not help.
func whyNotKeep(fleet []member, copies int, bytes uint64) error {
	withCredit := func(m member) uint64 {
		if !m.available() {
			return 0
		}
		return m.lessSlack(m.said.Room(block.ForReservations) + m.said.CreditBytes)
	}
	withAbsent := func(m member) uint64 {
		if m.isAway() && m.unheard() {
			return bytes
		}
		m.up = m.up || m.isAway()
		return withCredit(m)
	}
	inService := slices.DeleteFunc(slices.Clone(fleet), func(m member) bool { return !m.available() })
	switch {
	case certainBytes(afterRefills(fleet), copies, member.keepable) >= bytes:
		return nil
	case certainBytes(afterRefills(fleet), copies, withCredit) >= bytes:
		return errSetAside
	case bytes < schema.MaxNumber && certainBytes(fleet, copies, withAbsent) >= bytes || len(roomByDomain(inService, member.keepable)) < copies:
		return errRoomIsAway
	}
	return errNoRoomToKeep
}

// A keepingPlan says how much room each server is to keep for reservations, and whether they have that much.
type keepingPlan struct {
	bytes    map[string]uint64
	suffices bool
}

// planKeeping has every server keep the same fraction of its room. None can need more than one copy of everything.
// If that is too little they keep all that they have and are given back, unless the rest is on a server that may return, or is being refilled.
func planKeeping(fleet []member, copies int, totalBytes uint64) keepingPlan {
	fleet = afterRefills(fleet)
	certain := certainBytes(fleet, copies, member.keepable)
	plan := keepingPlan{map[string]uint64{}, certain >= totalBytes}
	awaitsServer := slices.ContainsFunc(fleet, member.isAway) || slices.ContainsFunc(fleet, member.isRefilling)
	for _, m := range fleet {
		most := totalBytes + m.keptSlack()
		switch room := m.keepable(); {
		case totalBytes == 0 || !m.available() || plan.suffices && room == 0:
		case plan.suffices:
			part := uint64(math.Ceil(float64(room) * (float64(totalBytes) / float64(certain))))
			plan.bytes[m.name] = min(part, room, totalBytes) + m.keptSlack()
		case awaitsServer && m.said.Kept.Serial != 0:
			plan.bytes[m.name] = min(most, m.said.Kept.WantedBytes-min(m.said.Kept.WantedBytes, m.owedBytes()))
		default:
			plan.bytes[m.name] = most
		}
	}
	return plan
}

// keepsTooMuch reports whether ordinary writes will find room once the servers that are away have returned, and all have been told anew what to keep.
func keepsTooMuch(fleet []member, copies int, totalBytes uint64) bool {
	if !slices.ContainsFunc(fleet, func(m member) bool { return m.available() && m.said.Kept.Bytes > 0 }) {
		return false
	}
	fleet = slices.Clone(fleet)
	for i, m := range fleet {
		if m.isAway() && m.unheard() {
			fleet[i].said.FreeBytes = totalBytes + 2*keptSlackBytes // as much as can matter
		}
		fleet[i].up = m.up || m.isAway()
	}
	plan := planKeeping(fleet, copies, totalBytes)
	fleet = slices.DeleteFunc(fleet, func(m member) bool {
		return !m.available() || !m.said.Fits(block.ForReservations, plan.bytes[m.name]+m.leastOwedBytes()+block.MinFreeBytes)
	})
	return len(roomByDomain(fleet, member.keepable)) >= copies
}
