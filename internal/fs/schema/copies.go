package schema

import (
	"encoding/binary"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// The counters of the control partition that say how far the healer has got through all arenas.
const (
	// IndexedBelow is the first arena that an older format may have left out of Placements, CopySets and Unhealed. It ends as AllIndexed.
	IndexedBelow Counter = "indexed below"
	// AuditedBelow is the arena at which the healer's slow round of the records goes on.
	AuditedBelow Counter = "audited below"
)

// AllIndexed is the last value of IndexedBelow.
const AllIndexed = -1

// WholeCopies returns a Whole copy for each of the servers.
func WholeCopies(servers ...string) (copies []Copy) {
	for _, server := range servers {
		copies = append(copies, Copy{Server: server})
	}
	return copies
}

// Listed names the servers that readers and discards are sent to, which are all but those that are Missed.
func (a *Arena) Listed() []string { return a.In(Whole, Filling, Behind, Suspect, Unproved) }

// Servers names the server of every copy.
func (a *Arena) Servers() []string { return append(a.Listed(), a.In(Missed)...) }

// In names the servers whose copies are in one of the states.
func (a *Arena) In(states ...CopyState) (servers []string) {
	for _, c := range a.Copies {
		if slices.Contains(states, c.State) {
			servers = append(servers, c.Server)
		}
	}
	return servers
}

// Lists reports whether the server is among those that are Listed.
func (a *Arena) Lists(server string) bool {
	c := a.CopyOn(server)
	return c != nil && c.State != Missed
}

// CopyOn returns the server's copy, or nil.
func (a *Arena) CopyOn(server string) *Copy {
	if i := slices.IndexFunc(a.Copies, func(c Copy) bool { return c.Server == server }); i >= 0 {
		return &a.Copies[i]
	}
	return nil
}

// IsWhole reports whether every copy is.
func (a *Arena) IsWhole() bool {
	return len(a.In(Whole)) == len(a.Copies)
}

// PutArena stores an arena's record, and brings the indexes up to date. Only the healer takes an arena out of Unhealed.
func PutArena(tx kv.Tx, id paddock.ArenaID, record *Arena) {
	had, has := placesOf(id, Decoded[Arena](tx.Get(ArenaKey(id)))), placesOf(id, record)
	for _, k := range had {
		if !slices.Contains(has, k) {
			tx.Delete(k)
		}
	}
	for _, k := range has {
		if !slices.Contains(had, k) {
			tx.Put(k, kv.CounterValue(1))
		}
	}
	if !record.IsWhole() {
		NoteUnhealed(tx, id)
	}
	Put(tx, ArenaKey(id), record)
}

// DeleteArena removes an arena's record, and its rows in the indexes.
func DeleteArena(tx kv.Tx, id paddock.ArenaID) {
	for _, k := range placesOf(id, Decoded[Arena](tx.Get(ArenaKey(id)))) {
		tx.Delete(k)
	}
	tx.Delete(UnhealedKey(id))
	tx.Delete(ArenaKey(id))
}

// IndexArena stores every row that the indexes should have for a record.
func IndexArena(tx kv.Tx, id paddock.ArenaID, record *Arena) {
	for _, k := range IndexKeys(id, record) {
		tx.Put(k, kv.CounterValue(1))
	}
}

// IndexKeys names those rows.
func IndexKeys(id paddock.ArenaID, record *Arena) (keys []kv.Key) {
	if keys = placesOf(id, record); !record.IsWhole() {
		keys = append(keys, UnhealedKey(id))
	}
	return keys
}

// placesOf names the rows that say where the arena is. The record may be nil.
func placesOf(id paddock.ArenaID, record *Arena) (keys []kv.Key) {
	if record == nil {
		return nil
	}
	for _, c := range record.Copies {
		keys = append(keys, PlacementKey(c.Server, id))
	}
	return append(keys, CopySetKey(id, record))
}

// NoteUnhealed brings an arena to the healer's notice.
func NoteUnhealed(tx kv.Tx, id paddock.ArenaID) { tx.Put(UnhealedKey(id), kv.CounterValue(1)) }

// UnhealedKey names the mark on an arena that may need healing.
func UnhealedKey(id paddock.ArenaID) kv.Key { return Unhealed.key(paddock.Control, "", uint64(id)) }

// PlacementsOn returns the server's rows of Placements, in the order of their arenas.
func PlacementsOn(server string) kv.Range {
	return kv.Prefix(Placements.key(paddock.Control, server+"\x00"))
}

// PlacementKey names one of them.
func PlacementKey(server string, id paddock.ArenaID) kv.Key {
	return Placements.key(paddock.Control, string(binary.BigEndian.AppendUint64([]byte(server+"\x00"), uint64(id))))
}

// PlacementOf is the inverse of PlacementKey. It returns zeros for a key that is too short.
func PlacementOf(k kv.Key) (server string, id paddock.ArenaID) {
	const numberBytes = 8
	if len(k) <= fieldsStart+numberBytes {
		return "", 0
	}
	at := len(k) - numberBytes
	return string(k[fieldsStart : at-1]), paddock.ArenaID(binary.BigEndian.Uint64([]byte(k[at:])))
}
