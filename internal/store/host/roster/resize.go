package roster

import (
	"cmp"
	"iter"
	"slices"
)

// Replicas returns how many servers each partition belongs on.
func (r *Roster) Replicas() int { return len(r.Placement[0]) }

// CanGrow reports whether more replicas would outlast the loss of more servers.
func (r *Roster) CanGrow() bool { return r.mostReplicas() > r.Replicas() }

func (r *Roster) mostReplicas() int { return (len(r.active())-1)/2*2 + 1 }

// Growths yields each next roster that would outlast the loss of more servers than r. The first outlasts any minority of the active ones.
// With many servers each is dear to work out.
func (r *Roster) Growths() iter.Seq[*Roster] {
	return func(yield func(*Roster) bool) {
		for replicas := r.mostReplicas(); replicas > r.Replicas(); replicas -= 2 {
			if !yield(r.grownTo(replicas, r.active())) {
				return
			}
		}
	}
}

func (r *Roster) grownTo(replicas int, active []ServerID) *Roster {
	next, held := &Roster{Version: r.Version + 1, Servers: r.Servers}, map[ServerID]int{}
	for _, id := range slices.Concat(r.Placement...) {
		held[id]++
	}
	for _, place := range r.Placement {
		others := without(active, place)
		slices.SortStableFunc(others, func(a, b ServerID) int { return cmp.Compare(held[a], held[b]) })
		others = others[:replicas-len(place)]
		for _, id := range others {
			held[id]++
		}
		next.Placement = append(next.Placement, slices.Concat(place, others))
	}
	next.rebalance(nil)
	return next
}

// Sparing returns r, unless no other server could take over the named one's replicas, and partitions have
// more than the fewest. It then returns a roster of the same version in which they do without, for With.
func (r *Roster) Sparing(name string, fewest int) *Roster {
	active, leaver := r.active(), r.IDOf(name)
	if len(active) != r.Replicas() || r.Replicas() <= fewest || !slices.Contains(active, leaver) {
		return r
	}
	next := &Roster{Version: r.Version, Servers: r.Servers}
	for _, place := range r.Placement {
		next.Placement = append(next.Placement, slices.DeleteFunc(slices.Clone(place), func(id ServerID) bool { return id == leaver }))
	}
	return next
}

// Losing returns a roster of the same version in which the named servers are lost, for With.
func (r *Roster) Losing(names []string) *Roster {
	next := &Roster{Version: r.Version, Servers: slices.Clone(r.Servers), Placement: r.Placement}
	for i, s := range next.Servers {
		next.Servers[i].Lost = s.Lost || slices.Contains(names, s.Name)
	}
	return next
}

// Thinned returns a roster of the same version in which each partition has one replica fewer.
func (r *Roster) Thinned() *Roster {
	next := &Roster{Version: r.Version, Servers: r.Servers}
	for _, place := range r.Placement {
		next.Placement = append(next.Placement, place[:len(place)-1])
	}
	return next
}
