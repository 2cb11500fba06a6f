package reclaim

import (
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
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

func TestAnArenaOnACrampedServerIsCompactedThoughItIsLentAgain(t *testing.T) {
	c, wasteful := newCandidates(), block.Listed{LiveBytes: 8 << 20, AllocatedBytes: 64 << 20}
	c.consider(1, &schema.Arena{Sealed: 64 << 20, Owner: 7}, wasteful, true)
	c.consider(2, &schema.Arena{Sealed: 64 << 20, Owner: 7}, wasteful, false)
	c.consider(3, &schema.Arena{Owner: 7}, wasteful, true)
	if _, chosen := c.live[1]; !chosen || len(c.live) != 1 {
		t.Errorf("the candidates are %v", c.live)
	}
}
