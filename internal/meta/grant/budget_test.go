package grant

import (
	"runtime"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAServersLedgersShareOneBudget(t *testing.T) {
	shared, before := newBudget(0), liveBytes()
	busy, busyWatch := withOneWatch(t.Context())
	quiet, quietWatch := withOneWatch(t.Context())
	busy.budget, quiet.budget = shared, shared
	shared.ledgers.Store(2)
	if !quiet.lends(schema.InodeKey(someFile)) {
		t.Fatal("nothing is lent")
	}
	quiet.makeRoom()
	for inode := paddock.Inode(1); busy.lends(schema.InodeKey(inode)); inode++ {
	}
	if took := liveBytes() - before; took > shared.bytes*5/4 || took < shared.bytes/2 {
		t.Errorf("%d loans take %d bytes, of a budget of %d", len(busy.loans), took, shared.bytes)
	}
	if quiet.lends(schema.InodeKey(someDir)) {
		t.Error("a second ledger lends beyond the budget")
	}
	busy.makeRoom()
	if quiet.makeRoom(); len(busyWatch.pending) == 0 || len(quietWatch.pending) > 0 {
		t.Errorf("the busy ledger recalls %d keys, and the quiet one %d", len(busyWatch.pending), len(quietWatch.pending))
	}
	if busy.giveUpBudget(); !quiet.lends(schema.InodeKey(someDir)) || busy.lends(schema.InodeKey(someDir)) {
		t.Error("a term that has ended keeps its room")
	}
}
