package roster

import (
	"cmp"
	"slices"
)

// Separated returns r if each partition's replicas are spread over the failure domains as evenly as
// the active servers and their room allow, and otherwise the next roster, in which they are. That comes before an even load.
func (r *Roster) Separated(domainOf func(name, addr string) string, room *Room) *Roster {
	domains := map[ServerID]string{}
	for i, s := range r.Servers {
		domains[ServerID(i+1)] = domainOf(s.Name, s.Addr)
	}
	next := &Roster{Version: r.Version + 1, Servers: r.Servers}
	for _, place := range r.Placement {
		next.Placement = append(next.Placement, slices.Clone(place))
	}
	active, l, result := r.active(), next.load(room), r
	for row := range next.Placement {
		for l.moveApart(row, active, domains) {
			result = next
		}
	}
	return result
}

// moveApart moves one of a partition's replicas to a domain that has at least two fewer, if it can. It never moves the first, which leads.
func (l *load) moveApart(row int, active []ServerID, domains map[ServerID]string) bool {
	place, others, held := l.roster.Placement[row], l.takers(row, active), l.held
	if len(others) == 0 || len(place) == 1 {
		return false
	}
	inDomain := map[string]int{}
	for _, id := range place {
		inDomain[domains[id]]++
	}
	byCrowding := func(a, b ServerID) int {
		return cmp.Or(cmp.Compare(inDomain[domains[a]], inDomain[domains[b]]), cmp.Compare(held[a], held[b]))
	}
	from, to := slices.MaxFunc(place[1:], byCrowding), slices.MinFunc(others, byCrowding)
	if inDomain[domains[from]] < inDomain[domains[to]]+2 {
		return false
	}
	l.move(row, from, to)
	return true
}

// Endangers reports whether the loss of some failure domain would stop a partition under r, and none under the earlier roster.
// With fewer than three replicas no loss was outlasted anyway.
func (r *Roster) Endangers(earlier *Roster, domainOf func(name, addr string) string) bool {
	vital := earlier.vitalDomains(domainOf)
	return earlier.Replicas() >= 3 && slices.ContainsFunc(r.vitalDomains(domainOf), func(domain string) bool { return !slices.Contains(vital, domain) })
}

// vitalDomains returns those without which some partition has no majority.
func (r *Roster) vitalDomains(domainOf func(name, addr string) string) (vital []string) {
	for _, place := range r.Placement {
		inDomain := map[string]int{}
		for _, id := range place {
			domain := domainOf(r.Servers[id-1].Name, r.Servers[id-1].Addr)
			if inDomain[domain]++; 2*inDomain[domain] >= len(place) && !slices.Contains(vital, domain) {
				vital = append(vital, domain)
			}
		}
	}
	return vital
}
