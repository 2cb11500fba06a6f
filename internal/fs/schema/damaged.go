package schema

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// Most records that do not decode fail whoever reads them, until fsck has been run. But fsck
// itself needs an epoch, and the list of block servers. So a damaged record of either is read
// as the one that promises least.

// EpochIn decodes an Epoch. A damaged one is being fenced, which is always safe to finish.
func EpochIn(value []byte) *Epoch {
	return decodeOr(value, Epoch{Purpose: ForUpkeep, State: Fencing, Reason: "its record was damaged"})
}

// GetEpoch returns the epoch's record as EpochIn has it, or nil if there is none.
func GetEpoch(tx kv.Tx, e paddock.Epoch) *Epoch { return EpochIn(tx.Get(EpochKey(e))) }

// BlockServerIn decodes a BlockServer. A damaged one has no address, and so is down until it starts again.
func BlockServerIn(value []byte) *BlockServer { return decodeOr(value, BlockServer{Owed: true}) }

func decodeOr[T any](value []byte, ifDamaged T) *T {
	if value == nil {
		return nil
	}
	if record := Decoded[T](value); record != nil {
		return record
	}
	return new(ifDamaged)
}
