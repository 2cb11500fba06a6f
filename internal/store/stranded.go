package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// No crash leaves a transaction that cannot be finished, but a bug could: a row that does
// not decode, or that names no partition. A leader passes over such a row, takes no lock
// for it, and leaves it for the checker. To stop instead would stop every replica in turn.

// Transactions returns the ranges of p's prepared parts and of its decisions.
func Transactions(p paddock.Partition) []kv.Range {
	return []kv.Range{kv.Prefix(ownKey(p, preparedTable)), kv.Prefix(ownKey(p, decidedTable))}
}

// WhyStranded says why no leader will ever finish a row of Transactions, or returns nil if one will.
// A stranded row may be deleted once no partition has a part that is undecided.
func WhyStranded(k kv.Key, value []byte, partitions int) error {
	id, err := idIn(k)
	if err != nil {
		return err
	}
	named := []paddock.Partition{id.Home}
	if k[tableAt] == preparedTable {
		_, err = new(part).UnmarshalMsg(value)
	} else {
		var d decision
		_, err = d.UnmarshalMsg(value)
		named = append(named, d.Others...)
	}
	if err != nil {
		return fmt.Errorf("its record does not decode: %w", err)
	}
	if last := slices.Max(named); int(last) >= partitions {
		return fmt.Errorf("it waits for partition %d, which does not exist", last)
	}
	return nil
}

func idIn(k kv.Key) (id txID, _ error) {
	rest := []byte(k[tableAt+1:])
	if n, err := binary.Decode(rest, binary.BigEndian, &id); err != nil || n != len(rest) {
		return id, errors.New("its key names no transaction")
	}
	return id, nil
}
