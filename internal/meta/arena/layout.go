package arena

import (
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store"
)

// A Layout says where some arenas were at one moment. Reading one fails on no damaged record, so the checker can use it.
type Layout struct {
	// Arenas lacks those that have no record, or none that decodes.
	Arenas map[paddock.ArenaID]*schema.Arena
	// Addrs has the address of every block server, by name.
	Addrs map[string]string
	// Restored is the last backup that the filesystem was restored from, or zero.
	Restored uint64
}

// LayoutKeys returns all that ReadLayout may read.
func LayoutKeys() []kv.Range {
	return []kv.Range{schema.Arenas.In(paddock.Control), schema.BlockServers.In(paddock.Control), kv.Only(store.RestoredKey)}
}

// ReadLayout reads the arenas' records, and those of all block servers.
func ReadLayout(tx kv.Tx, ids ...paddock.ArenaID) Layout {
	l := Layout{make(map[paddock.ArenaID]*schema.Arena, len(ids)), map[string]string{}, store.RestoredBackup(tx)}
	kv.ScanAll(tx, schema.BlockServers.In(paddock.Control), func(k kv.Key, value []byte) {
		if server := schema.Decoded[schema.BlockServer](value); server != nil {
			l.Addrs[schema.BlockServerName(k)] = server.Addr
		}
	})
	for _, id := range ids {
		if record := schema.Decoded[schema.Arena](tx.Get(schema.ArenaKey(id))); record != nil {
			l.Arenas[id] = record
		}
	}
	return l
}

// FullCopies names the servers that should have every piece of the arena, which one that
// is still being filled need not. With no record, any server may have a copy.
func (l Layout) FullCopies(id paddock.ArenaID) []string {
	switch record := l.Arenas[id]; {
	case id == schema.LostArena:
		return nil
	case record == nil:
		return slices.Sorted(maps.Keys(l.Addrs))
	default:
		return filled(record)
	}
}

// filled returns the record's copies, but for one that is still being filled.
func filled(record *schema.Arena) []string {
	if full := record.In(schema.Whole, schema.Behind, schema.Suspect, schema.Unproved); len(full) > 0 {
		return full
	}
	return record.Listed()
}

func isMoving(record *schema.Arena) bool { return len(record.In(schema.Filling)) > 0 }
