package roster

import "slices"

// A fixed set is some servers that hold the same partitions, and no others. Only the loss of a majority of one set
// stops a partition, and each server sends its Raft messages to the few others in its set.

// FoundOnSets returns the roster of a new filesystem whose partitions go to the sets in turn. The servers of a set take turns to lead.
func FoundOnSets(servers []Server, partitions int, sets [][]string) *Roster {
	r := &Roster{Servers: servers, OnSets: true}
	for p := range partitions {
		set, round := sets[p%len(sets)], p/len(sets)
		place := []ServerID{r.IDOf(set[round%len(set)])}
		// The second choice differs from round to round, so that one server's loss is shared out.
		for i := range len(set) - 1 {
			place = append(place, r.IDOf(set[(round+1+(round/len(set)+i)%(len(set)-1))%len(set)]))
		}
		r.Placement = append(r.Placement, place)
	}
	return r
}

// BySets returns what change makes of r if the partitions that have the same servers move together. It returns r if change does nothing.
// A server that takes another's place in a set also takes its leads.
func (r *Roster) BySets(room *Room, change func(*Roster, *Room) (*Roster, error)) (*Roster, error) {
	sets := &Roster{Version: r.Version, Servers: r.Servers, Placement: r.sets()}
	changed, err := change(sets, room.bySets(r, sets.Placement))
	if err != nil || changed == sets {
		return r, err
	}
	next := &Roster{Version: changed.Version, Servers: changed.Servers}
	for _, place := range r.Placement {
		set := indexOfSet(sets.Placement, place)
		was, is := sets.Placement[set], changed.Placement[set]
		place, comers := slices.Clone(place), without(is, was)
		for i, leaver := range without(was, is) {
			place[slices.Index(place, leaver)] = comers[i]
		}
		next.Placement = append(next.Placement, place)
	}
	return next, nil
}

// sets returns the first placement that has each choice of servers.
func (r *Roster) sets() (sets [][]ServerID) {
	for _, place := range r.Placement {
		if indexOfSet(sets, place) < 0 {
			sets = append(sets, place)
		}
	}
	return sets
}

// MatesOf returns the other servers that share a partition with that one, in the order of their IDs.
func (r *Roster) MatesOf(id ServerID) (mates []ServerID) {
	for _, place := range r.Placement {
		if slices.Contains(place, id) {
			mates = append(mates, without(place, append(mates, id))...)
		}
	}
	slices.Sort(mates)
	return mates
}

func indexOfSet(sets [][]ServerID, place []ServerID) int {
	return slices.IndexFunc(sets, func(set []ServerID) bool { return len(without(place, set)) == 0 })
}

func without(ids, unwanted []ServerID) []ServerID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ServerID) bool { return slices.Contains(unwanted, id) })
}

// Refilled returns the next roster of fixed sets, in which the server of that name is as given. A server that leaves a set
// is replaced by the one with the fewest replicas in a domain that the rest lack, of those that have room. One that is in two sets gives one to a server that is in none.
func (r *Roster) Refilled(server Server, domainOf func(name, addr string) string, room *Room) (*Roster, error) {
	next, err := r.withEntry(server)
	if err != nil {
		return nil, err
	}
	active, l := next.active(), next.load(room)
	domain := func(id ServerID) string { return domainOf(next.Servers[id-1].Name, next.Servers[id-1].Addr) }
	for row, set := range next.Placement {
		for i, member := range set {
			// A shared domain counts for more than any load.
			cost := func(id ServerID) (cost int) {
				for j, other := range set {
					if j != i && domain(other) == domain(id) {
						cost += len(next.Placement)
					}
				}
				if id == member {
					cost--
				}
				return cost + l.held[id]
			}
			best, takers := member, l.takers(row, active)
			if !slices.Contains(active, member) {
				takers = l.rescuers(row, active)
			}
			for _, id := range takers {
				if !slices.Contains(active, best) || cost(id) < cost(best) {
					best = id
				}
			}
			l.move(row, member, best)
		}
	}
	return next.checkPlaced()
}
