package host

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// A saved roster has the founders' addresses, and so has the description that a server is started with. If they
// differ, either may be the newer: the network was renumbered, or a founder was removed and added again elsewhere.
// So the description is saved beside the roster, and counts only where it has changed since.
//
// No description lists a server that was added. When it finds that founders have moved, it takes the address that it was started with.
// No partition need have a leader until the others know that, so they pass it on among themselves, whatever their rosters' versions.
// So does a founder that has been given another server's old address. A restore or a refill may take a server's roster
// before anybody has heard, so it also keeps its own entry in a file, and goes on telling the founders while it has no roster.

const renumberedFile = "renumbered"

// loadRoster returns the saved roster with the servers that have since moved, or the founding one if none was saved.
func (n *node) loadRoster() (*roster.Roster, error) {
	var saved, described roster.Roster
	if err := disk.Load(n.disk.Log, rosterKey, &saved); err != nil || saved.Version == 0 {
		return n.Founding, err
	}
	if err := disk.Load(n.disk.Log, describedKey, &described); err != nil || slices.Equal(described.Servers, n.Founding.Servers) {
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
	if id := int(saved.IDOf(n.Name)); id > len(n.Founding.Servers) && !slices.Equal(moved, saved.Servers) {
		if self := &moved[id-1]; n.Addr != "" && self.Addr != n.Addr && !self.Removed {
			self.Addr = n.Addr
			self.Renumbered++
		}
	}
	// A founder's address may be pointed at another server, so that mounts can find the filesystem.
	for i, server := range moved {
		isShared := func(other roster.Server) bool {
			return other.Name != server.Name && other.Addr == server.Addr && !other.Removed
		}
		if slices.ContainsFunc(moved, isShared) {
			if server.Name != n.Name || server.Addr != n.Addr || server == saved.Servers[i] {
				continue
			}
			server.Renumbered = saved.Servers[i].Renumbered + 1
		}
		if server.Renumbered != saved.Servers[i].Renumbered {
			n.ownEntry = []roster.Server{server}
			if err := n.ownEntryFile().Save(disk.Encode(&roster.Roster{Servers: n.ownEntry})); err != nil {
				return nil, err
			}
		}
		saved.Servers[i] = server
	}
	return &saved, n.saveRoster(&saved, pebble.NoSync)
}

func (h *Host) ownEntryFile() disk.File {
	return disk.File{FS: h.Disk.FS, Path: h.Disk.FS.PathJoin(h.Disk.Dir, renumberedFile)}
}

// loadOwnEntry ignores a file that is damaged, or was copied from a server at another address.
func (n *node) loadOwnEntry() error {
	var own roster.Roster
	data, err := n.ownEntryFile().Load()
	if err == nil && disk.Decode(data, &own) == nil {
		n.ownEntry = slices.DeleteFunc(own.Servers, func(s roster.Server) bool { return s.Name != n.Name || s.Addr != n.Addr })
	}
	return err
}

// tellOwnAddress runs at each tick. A server that is in its own roster tells with its reports.
func (n *node) tellOwnAddress() {
	if n.self != 0 || len(n.ownEntry) == 0 || n.now%second != 0 {
		return
	}
	for _, peer := range *n.peers.Load() {
		if peer != nil {
			deliver.Notify(peer.client, &envelope{Founding: n.fingerprint, Origin: uint64(n.Origin()), Renumbered: n.ownEntry})
		}
	}
}

// hearOfAddresses also remembers servers that the roster lacks, since a restore must find them.
func (n *node) hearOfAddresses(servers []roster.Server) {
	for _, s := range servers {
		if n.heardOf.IDOf(s.Name) == 0 {
			n.heardOf = &roster.Roster{Servers: append(slices.Clip(n.heardOf.Servers), s)}
		}
	}
	n.heardOf = n.heardOf.WithAddresses(servers)
	if r := n.roster.WithAddresses(servers); r != n.roster {
		n.keepRoster(r)
	}
}

func sharesAnAddress(these, those []roster.Server) bool {
	return slices.ContainsFunc(these, func(this roster.Server) bool {
		return slices.ContainsFunc(those, func(that roster.Server) bool { return this.Addr == that.Addr })
	})
}

func (n *node) saveRoster(r *roster.Roster, options *pebble.WriteOptions) error {
	batch := n.disk.Log.NewBatch()
	batch.Set(rosterKey, disk.Encode(r), nil)
	batch.Set(describedKey, disk.Encode(&roster.Roster{Servers: n.Founding.Servers}), nil)
	return n.disk.Log.Commit(batch, options)
}
