package roster

import (
	"errors"
	"slices"
)

// ErrNoRoom says that a leaving server's replicas fit on no other.
var ErrNoRoom = errors.New("no other metadata server has room for the replicas; add one, or enlarge their disks")

// A Room is what is known of the servers' disks. A nil Room knows nothing, and so everything fits.
type Room struct {
	// Spare has the bytes that each server can spare, by name, if it has said so. Slack is how many more it could take before it was nearly full.
	Spare, Slack map[string]int64
	// Sizes has the bytes of each row of a placement, and Holders the names of the servers that have it already.
	Sizes   []int64
	Holders [][]string
}

// bySets returns the room for a placement that has one row for each of r's sets.
func (room *Room) bySets(r *Roster, sets [][]ServerID) *Room {
	if room == nil {
		return nil
	}
	merged, isBegun := &Room{room.Spare, room.Slack, make([]int64, len(sets)), make([][]string, len(sets))}, make([]bool, len(sets))
	for p, place := range r.Placement {
		set := indexOfSet(sets, place)
		merged.Sizes[set] += room.Sizes[p]
		lacksEarlier := func(name string) bool { return isBegun[set] && !slices.Contains(merged.Holders[set], name) }
		merged.Holders[set], isBegun[set] = slices.DeleteFunc(slices.Clone(room.Holders[p]), lacksEarlier), true
	}
	return merged
}

// OverfilledBy names a server that has no room for the replicas that r gives it, if there is one.
func (room *Room) OverfilledBy(r *Roster) string {
	l := r.load(room)
	for _, id := range r.active() {
		if l.owed[id] > 0 && !l.affords(id, 0) {
			return r.NameOf(id)
		}
	}
	return ""
}

// A load is what a placement gives each server, while that is being changed.
type load struct {
	roster *Roster
	room   *Room
	// held counts replicas, and owed is the bytes that have yet to arrive.
	held map[ServerID]int
	owed map[ServerID]int64
}

func (r *Roster) load(room *Room) *load {
	l := &load{r, room, map[ServerID]int{}, map[ServerID]int64{}}
	for row, place := range r.Placement {
		for _, id := range place {
			l.held[id]++
			l.owed[id] += l.cost(row, id)
		}
	}
	return l
}

// cost counts a replica twice, since compactions need as much again.
func (l *load) cost(row int, id ServerID) int64 {
	if l.room == nil || slices.Contains(l.room.Holders[row], l.roster.NameOf(id)) {
		return 0
	}
	return 2 * l.room.Sizes[row]
}

func (l *load) affords(id ServerID, bytes int64) bool {
	if l.room == nil {
		return true
	}
	spare, isKnown := l.room.Spare[l.roster.NameOf(id)]
	return !isKnown || l.owed[id]+bytes <= spare
}

// takers returns those of the servers that are not in the row, and have room for it.
func (l *load) takers(row int, servers []ServerID) []ServerID {
	return slices.DeleteFunc(without(servers, l.roster.Placement[row]), func(id ServerID) bool {
		holds := l.room != nil && slices.Contains(l.room.Holders[row], l.roster.NameOf(id))
		return !holds && !l.affords(id, l.cost(row, id))
	})
}

// rescuers returns the takers of a replica that must move or, if there are none, the servers on which it fits once, beside the reserve and the compaction of one replica.
// Otherwise a server could not take back what it had just given to a new one, and no other could be replaced.
func (l *load) rescuers(row int, servers []ServerID) []ServerID {
	if takers := l.takers(row, servers); len(takers) > 0 {
		return takers
	}
	return slices.DeleteFunc(without(servers, l.roster.Placement[row]), func(id ServerID) bool {
		name := l.roster.NameOf(id)
		reserve, arriving := l.room.Slack[name], (l.owed[id]+l.cost(row, id))/2
		return arriving+max(reserve, slices.Max(l.room.Sizes))-2*reserve > l.room.Spare[name]
	})
}

func (l *load) move(row int, from, to ServerID) {
	place := l.roster.Placement[row]
	place[slices.Index(place, from)] = to
	l.held[from], l.owed[from] = l.held[from]-1, l.owed[from]-l.cost(row, from)
	l.held[to], l.owed[to] = l.held[to]+1, l.owed[to]+l.cost(row, to)
}

// checkPlaced fails if a replica is still meant for a server that is to hold none.
func (r *Roster) checkPlaced() (*Roster, error) {
	if len(without(slices.Concat(r.Placement...), r.active())) > 0 {
		return nil, ErrNoRoom
	}
	return r, nil
}
