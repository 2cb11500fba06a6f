package reclaim

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A reservation counts bytes, and a piece takes whole pages. So small synced writes can use up the room that is kept for reservations.
// Their writers then wait, and the pieces are packed at once, whatever share of their arenas they are.

const (
	// keptPause is how often the servers are asked while any of them keeps room.
	keptPause = time.Second
	// One round takes the arenasPerRound that waste most, if that is leastKeptWaste or more.
	arenasPerRound = 16
	leastKeptWaste = 64 << 10
	// searchRest is how many times as long as a search took passes before the next.
	searchRest = 10
)

// A packing is an arena as it was when it was last packed.
type packing struct {
	arena        paddock.ArenaID
	live, sealed uint64
}

func (r *reclaimer) regainKeptRoom(term context.Context) {
	tried := map[packing]bool{}
	for rest := compactPause; wait.For(term, rest); {
		began := time.Now()
		l, err := r.readLayout(term)
		if err != nil {
			continue
		}
		descriptions := askEach(maps.Keys(l.Addrs), func(server string) (*block.Description, error) {
			return ask(term, r, l, server, block.Describe, &wire.Empty{})
		})
		maps.DeleteFunc(descriptions, func(_ string, said *block.Description) bool { return said.Kept.WantedBytes == 0 })
		if rest = compactPause; len(descriptions) == 0 {
			continue
		}
		maps.DeleteFunc(descriptions, func(_ string, said *block.Description) bool { return said.Takes(block.ForReservations) })
		if len(descriptions) == 0 {
			clear(tried)
		}
		var arenas []paddock.ArenaID
		for server := range descriptions {
			arenas = append(arenas, r.mostWasteful(term, l, server, tried)...)
		}
		rest = min(max(keptPause, searchRest*time.Since(began)), compactPause)
		if len(arenas) == 0 {
			continue
		}
		c := &compactor{reclaimer: r, byChunks: true}
		if _, err := c.compact(term, "compaction of kept room", arenas); err != nil {
			clear(tried)
			r.trouble(term, "regain the room that is kept for reservations", err)
		}
	}
}

// mostWasteful returns the server's arenas that are next to be packed, and notes them in tried.
func (r *reclaimer) mostWasteful(ctx context.Context, l arena.Layout, server string, tried map[packing]bool) (ids []paddock.ArenaID) {
	type candidate struct {
		packing
		waste uint64
	}
	var found []candidate
	_ = r.eachWasteful(ctx, l, server, leastKeptWaste, func(held block.Listed, record *schema.Arena) { // the next round asks again
		if p := (packing{held.Arena, held.LiveBytes, record.Sealed}); p.live > 0 && p.sealed > 0 && !tried[p] {
			found = append(found, candidate{p, held.AllocatedBytes - held.LiveBytes})
		}
	})
	slices.SortFunc(found, func(a, b candidate) int { return cmp.Compare(b.waste, a.waste) })
	for _, c := range found[:min(len(found), arenasPerRound)] {
		tried[c.packing], ids = true, append(ids, c.arena)
	}
	return ids
}

// wastefulChunks is wastefulRuns for the pieces that have no part in a chunk which is well filled.
func wastefulChunks(owned []block.Range, chunkBytes uint64) []block.Range {
	eachChunk := func(r block.Range, visit func(chunk, bytes uint64)) {
		for c := r.From / chunkBytes; c*chunkBytes < r.To; c++ {
			visit(c, min(r.To, (c+1)*chunkBytes)-max(r.From, c*chunkBytes))
		}
	}
	live, pinned := map[uint64]uint64{}, map[uint64]bool{}
	for _, r := range owned {
		eachChunk(r, func(c, bytes uint64) { live[c] += bytes })
	}
	movable := slices.DeleteFunc(slices.Clone(owned), func(r block.Range) (stays bool) {
		eachChunk(r, func(c, _ uint64) { stays = stays || live[c]+live[c]/crampedWasteShare > chunkBytes })
		eachChunk(r, func(c, _ uint64) { pinned[c] = pinned[c] || stays })
		return stays
	})
	return wastefulRuns(movable, chunkBytes, pinned)
}
