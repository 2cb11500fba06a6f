package check_test

import (
	"encoding/binary"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/store"
)

// The store's tables of transactions that span partitions.
const prepared, decided = 0, 1

func transactionKey(table int, in, home paddock.Partition) kv.Key {
	return store.Transactions(in)[table].From + kv.Key(binary.BigEndian.AppendUint16(nil, uint16(home))) + "termserialnumber"
}

// leaveTransaction stores a row about a transaction from home, and restarts the server, which then comes upon it.
func (f *farm) leaveTransaction(table int, in, home paddock.Partition, value []byte) {
	f.putBytes(transactionKey(table, in, home), value)
	f.Metas[0].Kill()()
	f.AwaitHealth()
}

// removalOf encodes a prepared part that would delete k.
func removalOf(k kv.Key) []byte {
	const put = 0
	part, _ := msgp.AppendIntf(nil, []any{uint16(k.Partition()), uint64(0), []any{}, []any{[]any{string(k), uint8(put), []byte{}, 0}}})
	return part
}

func decisionFor(other paddock.Partition) []byte {
	decision, _ := msgp.AppendIntf(nil, []any{[]any{uint16(other)}})
	return decision
}

func TestATransactionThatTheStoreCanFinishNeedsNoRepair(t *testing.T) {
	for _, committed := range []bool{false, true} {
		withFarm(t, 1, func(f *farm) {
			f.unmount()
			k := f.entryKey("a/small")
			home := (k.Partition() + 1) % paddock.Partition(f.Shape.Partitions)
			if committed {
				f.putBytes(transactionKey(decided, home, home), decisionFor(k.Partition()))
			}
			f.leaveTransaction(prepared, k.Partition(), home, removalOf(k))
			report := f.fsck(check.Options{})
			if removed := report.Kinds[check.Unreachable] > 0; removed != committed || report.Kinds[check.UnfinishedTransaction] > 0 {
				t.Fatalf("with committed=%v, fsck found:%s", committed, findingsOf(report))
			}
		})
	}
}
