// Package roster lists the metadata servers, and works out where each partition's replicas belong. It does no I/O.
package roster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/paddockfs/paddock"
)

// A replica's ID is its server's, followed by 48 bits that the server chose when
// it made the replica. They are zero only at founding. No ID is ever given to a
// second replica, so Raft never meets a member that has forgotten anything.
const ServerShift = 48

// ServerOf returns the server that made a replica.
func ServerOf(replica uint64) ServerID { return ServerID(replica >> ServerShift) }

// FoundingReplica returns the ID that the server's replicas have in a new filesystem.
func (s ServerID) FoundingReplica() uint64 { return uint64(s) << ServerShift }

// NewReplica draws an ID for another replica on the server.
func (s ServerID) NewReplica(random *rand.Rand) uint64 {
	return s.FoundingReplica() + 1 + random.Uint64N(1<<ServerShift-1)
}

// Has reports whether the replica is a voter or a learner.
func (m Membership) Has(replica uint64) bool {
	return slices.Contains(m.Voters, replica) || slices.Contains(m.Learners, replica)
}

// Found returns the roster of a new filesystem.
func Found(servers []Server, partitions, replicas int) *Roster {
	r, n := &Roster{Servers: servers}, len(servers)
	for p := range partitions {
		// The second choice differs from round to round, so that one server's loss is shared out.
		place := []ServerID{ServerID(1 + p%n)}
		for i := range replicas - 1 {
			place = append(place, ServerID(1+(p+1+(p/n+i)%(n-1))%n))
		}
		r.Placement = append(r.Placement, place)
	}
	r.rebalance(nil)
	return r
}

// Describe says all that a founding roster depends on. Addresses are left out, so they may change.
func (r *Roster) Describe() string {
	var names []string
	for _, s := range r.Servers {
		names = append(names, s.Name)
	}
	text := fmt.Sprintf("%d partitions of %d replicas on %s", len(r.Placement), len(r.Placement[0]), strings.Join(names, ", "))
	if r.OnSets {
		text += fmt.Sprint(", in the fixed sets ", r.sets())
	}
	return text
}

// IDOf returns zero if no server has that name.
func (r *Roster) IDOf(name string) ServerID {
	return ServerID(1 + slices.IndexFunc(r.Servers, func(s Server) bool { return s.Name == name }))
}

// NameOf makes up a name for an ID that r does not know.
func (r *Roster) NameOf(id ServerID) string {
	if id == 0 || int(id) > len(r.Servers) {
		return fmt.Sprint("server ", id)
	}
	return r.Servers[id-1].Name
}

// Places reports whether a replica of p belongs on the server.
func (r *Roster) Places(p paddock.Partition, id ServerID) bool {
	return slices.Contains(r.Placement[p], id)
}

// AddrsExcept returns the addresses of the other servers that have not been removed.
func (r *Roster) AddrsExcept(name string) (addrs []string) {
	for _, s := range r.Servers {
		if s.Name != name && !s.Removed {
			addrs = append(addrs, s.Addr)
		}
	}
	return addrs
}

// active returns the servers that replicas may be placed on.
func (r *Roster) active() (ids []ServerID) {
	for i, s := range r.Servers {
		if !s.Draining && !s.Removed && !s.Lost {
			ids = append(ids, ServerID(i+1))
		}
	}
	return ids
}

// With returns the next roster, in which the server of that name is as given,
// and replicas are spread as evenly as there is room for, by as few moves as it finds.
func (r *Roster) With(server Server, room *Room) (*Roster, error) {
	next, err := r.withEntry(server)
	if err != nil {
		return nil, err
	}
	next.rebalance(room)
	return next.checkPlaced()
}

// withEntry returns the next roster, with a placement that is its own and has yet to be changed.
func (r *Roster) withEntry(server Server) (*Roster, error) {
	next := &Roster{Version: r.Version + 1, Servers: slices.Clone(r.Servers)}
	if id := r.IDOf(server.Name); id != 0 {
		next.Servers[id-1] = server
	} else {
		next.Servers = append(next.Servers, server)
	}
	if left, replicas := len(next.active()), len(r.Placement[0]); left < replicas {
		return nil, fmt.Errorf("each partition needs %d servers, and only %d would be left; add one first", replicas, left)
	}
	for _, place := range r.Placement {
		next.Placement = append(next.Placement, slices.Clone(place))
	}
	return next, nil
}

// skippedIDs is more servers than can have been added in a history that a salvage has lost.
const skippedIDs = 16

// Leaped returns r, or if r is from before the salvage that began the generation, a copy that skips
// the versions and IDs of that salvage's lost history. A server that was down may come back with those.
func (r *Roster) Leaped(generation uint64) *Roster {
	if Generation(r.Version) >= generation {
		return r
	}
	servers := slices.Concat(r.Servers, slices.Repeat([]Server{{Removed: true}}, skippedIDs))
	return &Roster{Version: generation << GenerationShift, Servers: servers, Placement: r.Placement}
}

func (r *Roster) rebalance(room *Room) {
	active, l, led := r.active(), r.load(room), map[ServerID]int{}
	for row, place := range r.Placement { // those that must move come first for the room
		for len(without(place, active)) > 0 && l.moveReplica(row, active) {
		}
	}
	for moved := true; moved; {
		moved = false
		for row := range r.Placement {
			moved = l.moveReplica(row, active) || moved
		}
	}
	for _, place := range r.Placement {
		led[place[0]]++
	}
	for moved := true; moved; {
		moved = false
		for _, id := range active {
			moved = r.shedLead(id, led[id]-2, led, map[ServerID]bool{}) || moved
		}
	}
}

// moveReplica moves one of a partition's replicas, if it must or if it can go from a fullest server to an emptiest that has room.
func (l *load) moveReplica(row int, active []ServerID) bool {
	place, takers, held := l.roster.Placement[row], l.takers(row, active), l.held
	from := slices.IndexFunc(place, func(id ServerID) bool { return !slices.Contains(active, id) })
	if from >= 0 {
		takers = l.rescuers(row, active)
	}
	if len(takers) == 0 {
		return false
	}
	byLoad := func(a, b ServerID) int { return cmp.Compare(held[a], held[b]) }
	to := slices.MinFunc(takers, byLoad)
	if from < 0 {
		from = slices.Index(place, slices.MaxFunc(place, byLoad))
		most, least := held[slices.MaxFunc(active, byLoad)], held[slices.MinFunc(slices.Concat(takers, place), byLoad)]
		if held[place[from]] < most || held[to] > least || most <= least+1 {
			return false
		}
	}
	l.move(row, place[from], to)
	return true
}

// shedLead passes one of a server's leads to a server that has no more than
// most, along a chain of partitions if the two share none.
func (r *Roster) shedLead(from ServerID, most int, led map[ServerID]int, tried map[ServerID]bool) bool {
	tried[from] = true
	for _, place := range r.Placement {
		for i, to := range place {
			if place[0] == from && !tried[to] && (led[to] <= most || r.shedLead(to, most, led, tried)) {
				place[0], place[i] = to, from
				led[from]--
				led[to]++
				return true
			}
		}
	}
	return false
}

// GenerationShift is where the generation of a salvage begins, in a term, an index or the version of a roster.
const GenerationShift = 30

// Generation returns zero for a term of a partition that was never salvaged, and rises with each salvage.
func Generation(term uint64) uint64 { return term >> GenerationShift }
