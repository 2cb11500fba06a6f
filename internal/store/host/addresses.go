package host

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A saved roster has the founders' addresses, and so has the description that a server is started with. If they
// differ, either may be the newer: the network was renumbered, or a founder was removed and added again elsewhere.
// So the description is saved beside the roster, and counts only where it has changed since.
//
// No description lists a server that was added. When it finds that founders have moved, it takes the address that it was started with.
// No partition need have a leader until the others know that, so they pass it on among themselves, whatever their rosters' versions.

// loadRoster returns the saved roster with the servers that have since moved, or the founding one if none was saved.
func (n *node) loadRoster() (*Roster, error) {
	var saved, described Roster
	if err := load(n.disk.Log, rosterKey, &saved); err != nil || saved.Version == 0 {
		return n.Founding, err
	}
	if err := load(n.disk.Log, describedKey, &described); err != nil || slices.Equal(described.Servers, n.Founding.Servers) {
		return &saved, err
	}
	// A disk from format 1 may have no description. If none of this one's addresses was in use, it can only be the newer.
	if len(described.Servers) == 0 && !sharesAnAddress(saved.Servers, n.Founding.Servers) {
		described.Servers = slices.Clone(saved.Servers)
	}
	moved := slices.Clone(saved.Servers)
	for i, was := range described.Servers[:min(len(described.Servers), len(n.Founding.Servers), len(moved))] {
		if moved[i].Addr == was.Addr && !moved[i].Removed {
			moved[i].Addr = n.Founding.Servers[i].Addr
		}
	}
	if id := int(saved.idOf(n.Name)); id > len(n.Founding.Servers) && !slices.Equal(moved, saved.Servers) {
		if self := &moved[id-1]; n.Addr != "" && self.Addr != n.Addr && !self.Removed {
			self.Addr = n.Addr
			self.Renumbered++
		}
	}
	// A founder's address may be pointed at another server, so that mounts can find the filesystem.
	for i, server := range moved {
		isShared := func(other Server) bool {
			return other.Name != server.Name && other.Addr == server.Addr && !other.Removed
		}
		if !slices.ContainsFunc(moved, isShared) {
			saved.Servers[i] = server
		}
	}
	return &saved, n.saveRoster(&saved, pebble.NoSync)
}

func (r *Roster) renumbered() (servers []Server) {
	for _, s := range r.Servers {
		if s.Renumbered > 0 && !s.Removed {
			servers = append(servers, s)
		}
	}
	return servers
}

// withAddresses returns r, or if some of those servers were renumbered later than it knows, a copy that has their addresses.
func (r *Roster) withAddresses(servers []Server) *Roster {
	for _, s := range servers {
		if id := r.idOf(s.Name); id != 0 && s.Renumbered > r.Servers[id-1].Renumbered {
			next := *r
			next.Servers = slices.Clone(r.Servers)
			next.Servers[id-1].Addr, next.Servers[id-1].Renumbered = s.Addr, s.Renumbered
			r = &next
		}
	}
	return r
}

func (n *node) hearOfAddresses(servers []Server) {
	if roster := n.roster.withAddresses(servers); roster != n.roster {
		n.keepRoster(roster)
	}
}

func sharesAnAddress(these, those []Server) bool {
	return slices.ContainsFunc(these, func(this Server) bool {
		return slices.ContainsFunc(those, func(that Server) bool { return this.Addr == that.Addr })
	})
}

func (n *node) saveRoster(roster *Roster, options *pebble.WriteOptions) error {
	batch := n.disk.Log.NewBatch()
	batch.Set(rosterKey, encode(roster), nil)
	batch.Set(describedKey, encode(&Roster{Servers: n.Founding.Servers}), nil)
	return n.disk.Log.Commit(batch, options)
}
