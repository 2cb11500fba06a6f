package lease

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const reasonSalvaged = "the control partition was salvaged"

// forgottenKeepers is more leaders than a lost history can have had. Each drew its own range of fence numbers.
const forgottenKeepers = 1 << 16

// Salvaged makes the epochs safe in a control partition that has gone back in time.
//
// Other partitions still have the receipts and standings of the epochs that were forgotten, so their
// numbers are skipped. An epoch that seems live may have been fenced since, or hold arenas under tokens
// that were forgotten, so each is revoked. The next leader finishes the fences.
func Salvaged(tx kv.Tx, leap kv.Leap) {
	schema.LastEpoch.Set(tx, paddock.Control, leap(schema.LastEpoch.Read(tx, paddock.Control)))
	schema.LastKeeper.Next(tx, paddock.Control, forgottenKeepers)
	eachEpoch(tx, 0, func(e paddock.Epoch, record *schema.Epoch) {
		if record.State == schema.Live {
			record.State, record.Reason, record.Ended = schema.Fencing, reasonSalvaged, time.Now().UnixNano()
			schema.Put(tx, schema.EpochKey(e), record)
		}
	})
}
