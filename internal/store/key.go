package store

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// tableAt is the byte of one of the store's own keys that names its table.
const tableAt = 3

// ownKey returns one of the store's own keys.
func ownKey(p paddock.Partition, table byte, rest ...byte) kv.Key {
	return kv.Key(append([]byte{byte(p >> 8), byte(p), 0, table}, rest...))
}

// The store's own tables. Package host has 'a' and 'b'.
const (
	preparedTable = 'p' // a part that is prepared here, by txID
	decidedTable  = 'd' // a decision, by txID
	rosterTable   = 'r' // the roster, in the control partition
)
