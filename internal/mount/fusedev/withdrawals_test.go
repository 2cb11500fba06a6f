package fusedev

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestOnlyAnUnusedNumberCountsAsAWithdrawal(t *testing.T) {
	var w withdrawals
	for i, step := range []struct {
		opcode    uint32
		unique    uint64
		withdrawn bool
	}{
		{opWrite, 4, false}, {opInterrupt, 5, false}, {opForget, 6, false}, {opNotifyReply, 90, false},
		{opBatchForget, 12, false}, {opWrite, 8, false}, {opFlush, 10, false},
		{opLookup, 16, true}, {opLookup, 14, false},
		{opForget, 20, false}, {opFlush, 22, true}, {opRelease, 24, true},
	} {
		if w.note(&fuse.InHeader{Opcode: step.opcode, Unique: step.unique}); w.last.Load() > 4 != step.withdrawn {
			t.Fatalf("after step %d the answer is %v", i, !step.withdrawn)
		}
	}
	if last := w.last.Load(); last != 18 {
		t.Errorf("the last withdrawn request is %d", last)
	}
}
