package reclaim

import (
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
)

func TestAnArenaIsJudgedByTheCopyThatWastesMost(t *testing.T) {
	for _, allocated := range [][]uint64{{1 << 20, 10 << 20}, {10 << 20, 1 << 20}} {
		outcomes := map[paddock.ArenaID]outcome{}
		for _, bytes := range allocated {
			recordDiscards(outcomes, []block.ArenaRanges{{Arena: 1}}, &block.DiscardReply{Copies: []block.Listed{{Arena: 1, LiveBytes: 1 << 20, AllocatedBytes: bytes}}})
		}
		if got := outcomes[1].left.AllocatedBytes; got != 10<<20 {
			t.Errorf("of copies that take %v bytes, the one of %d counts", allocated, got)
		}
	}
}
