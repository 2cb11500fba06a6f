package reclaim

import (
	"context"
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// searchCrampedServers looks for waste on each server that this term finds cramped, once until it has had room again.
// The discards that made the waste may have been another leader's, or have come while the server had room.
func (r *reclaimer) searchCrampedServers(term context.Context) {
	searched := map[string]bool{}
	for wait.For(term, compactPause) {
		l, err := r.readLayout(term)
		if err != nil {
			continue
		}
		descriptions := askEach(maps.Keys(l.Addrs), func(server string) (*block.Description, error) {
			return ask(term, r, l, server, block.Describe, &wire.Empty{})
		})
		for server, said := range descriptions {
			searched[server] = isCramped(said) && (searched[server] || r.searchForWaste(term, l, server) == nil)
		}
	}
}

func (r *reclaimer) searchForWaste(ctx context.Context, l arena.Layout, server string) error {
	return r.eachWasteful(ctx, l, server, minWasteBytes, func(held block.Listed, record *schema.Arena) { r.candidates.consider(held.Arena, record, held, true) })
}

// eachWasteful visits the server's copies that take leastBytes more than they hold.
func (r *reclaimer) eachWasteful(ctx context.Context, l arena.Layout, server string, leastBytes uint64, visit func(block.Listed, *schema.Arena)) error {
	for request, more := (block.ListRequest{}), true; more; {
		page, err := ask(ctx, r, l, server, block.List, &request)
		if err != nil || len(page.Copies) == 0 {
			return err
		}
		request.After, more = page.Copies[len(page.Copies)-1].Arena, page.More
		wasteful := slices.DeleteFunc(page.Copies, func(held block.Listed) bool { return held.AllocatedBytes < held.LiveBytes+leastBytes })
		ids := make([]paddock.ArenaID, len(wasteful))
		for i, held := range wasteful {
			ids[i] = held.Arena
		}
		if l, err = r.readLayout(ctx, ids...); err != nil {
			return err
		}
		for _, held := range wasteful {
			if record := l.Arenas[held.Arena]; record != nil {
				visit(held, record)
			}
		}
	}
	return nil
}
