package store

import "github.com/paddockfs/paddock/internal/kv"

// migrateRow is host.Config.MigrateRow. A prepared part holds rows that are yet to be written, so they are migrated too.
func (s *Store) migrateRow(from int, key, value []byte) []byte {
	switch {
	case s.config.MigrateRow == nil || len(key) < tableAt:
		return value
	case key[tableAt-1] != 0:
		return s.config.MigrateRow(from, kv.Key(key), value)
	case len(key) > tableAt && key[tableAt] == preparedTable:
		return s.migratePart(from, value)
	}
	return value
}

func (s *Store) migratePart(from int, value []byte) []byte {
	var prepared part
	if _, err := prepared.UnmarshalMsg(value); err != nil {
		return value
	}
	for i := range prepared.Changes {
		if c := &prepared.Changes[i]; c.Op == opPut && len(c.Value) > 0 {
			c.Value = s.migrateRow(from, []byte(c.Key), c.Value)
		}
	}
	return encode(&prepared)
}
