package roster

import "slices"

// Renumbered returns the servers that have changed their own addresses.
func (r *Roster) Renumbered() (servers []Server) {
	for _, s := range r.Servers {
		if s.Renumbered > 0 && !s.Removed {
			servers = append(servers, s)
		}
	}
	return servers
}

// WithAddresses returns r, or if some of those servers were renumbered later than it knows, a copy that has their addresses.
func (r *Roster) WithAddresses(servers []Server) *Roster {
	for _, s := range servers {
		if id := r.IDOf(s.Name); id != 0 && s.Renumbered > r.Servers[id-1].Renumbered {
			next := *r
			next.Servers = slices.Clone(r.Servers)
			next.Servers[id-1].Addr, next.Servers[id-1].Renumbered = s.Addr, s.Renumbered
			r = &next
		}
	}
	return r
}
