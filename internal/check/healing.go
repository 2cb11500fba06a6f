package check

import (
	"context"
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/arena"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/reclaim"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wire"
)

// healingDuring runs look, and returns those of the servers that were not caught up all the while.
//
// A block server that has been away lacks pieces, and holds dead ones, until the healer has been
// over it. That is stored work under way and no fault, so the scrubber waits for a later pass.
// fsck makes no such allowance, because it has to leave everything right.
func (x *examination) healingDuring(ctx context.Context, l arena.Layout, servers []string, look func() error) (healing []string, err error) {
	before, offline, err := x.caughtUpBoots(ctx, l, servers)
	if err != nil {
		return nil, err
	}
	if err := look(); err != nil || offline {
		return nil, err
	}
	after, _, err := x.caughtUpBoots(ctx, l, servers)
	return slices.DeleteFunc(slices.Clone(servers), func(s string) bool { return before[s] != 0 && before[s] == after[s] }), err
}

// caughtUpBoots returns the present run of each server that is on record as having caught up in it.
func (x *examination) caughtUpBoots(ctx context.Context, l arena.Layout, servers []string) (boots map[string]uint64, offline bool, err error) {
	err = x.store.View(ctx, paddock.Control, func(tx store.Tx) error {
		boots, offline = map[string]uint64{}, schema.Checker.Read(tx, paddock.Control) != 0
		for _, server := range servers {
			if record := schema.Decoded[schema.BlockServer](tx.Get(schema.BlockServerKey(server))); record != nil && !offline {
				boots[server] = record.Boot
			}
		}
		return nil
	})
	maps.DeleteFunc(boots, func(server string, boot uint64) bool {
		if x.isSilent(server) {
			return true
		}
		said, silence := ask(ctx, x.pool, l, server, block.Describe, &wire.Empty{})
		return silence != nil || said.Boot != boot
	})
	return boots, offline, err
}

// settledVerdict leaves out a server that lacks the piece while it is catching up, or while one that the arena
// has missed is. And it calls no copy the last while any server is away, since that may come back with one.
func (x *examination) settledVerdict(ctx context.Context, s *sighting) (v verdict, _ error) {
	look := func() error {
		v = x.verdicts(ctx, s.Layout, []schema.Piece{*s.piece})[0]
		return nil
	}
	var missed []string
	if record := s.Arenas[s.piece.Arena]; record != nil {
		missed = record.Missed
	}
	healing, err := x.healingDuring(ctx, s.Layout, slices.Concat(s.FullCopies(s.piece.Arena), missed), look)
	if err == nil && len(v.sound) == 0 {
		healing, err = x.healingDuring(ctx, s.Layout, slices.Collect(maps.Keys(s.Addrs)), look)
	}
	if len(v.sound) > 0 && slices.ContainsFunc(missed, func(server string) bool { return slices.Contains(healing, server) }) {
		healing = append(healing, v.lacking...)
	}
	for _, server := range healing {
		if len(v.sound) == 0 {
			x.silent(server)
			v.unsound = nil
		} else if slices.Contains(v.lacking, server) {
			x.silent(server)
			v.unsound = slices.DeleteFunc(v.unsound, func(other string) bool { return other == server })
		}
	}
	return v, err
}

// stillUnswept takes a second look at ranges of an arena that seemed to belong to nothing, and
// returns how much of them the server holds with no work under way that would free it.
func (x *examination) stillUnswept(ctx context.Context, l arena.Layout, server string, id paddock.ArenaID, ranges []block.Range) (bytes uint64, _ error) {
	healing, err := x.healingDuring(ctx, l, []string{server}, func() error {
		// A piece that died while one of its copies was away has left a request to sweep, and so has catching up.
		var sweeping bool
		err := x.store.View(ctx, paddock.Control, func(tx store.Tx) error {
			sweeping = tx.Get(schema.SweepKey(id)) != nil
			return nil
		})
		if err != nil || sweeping {
			return err
		}
		if survey, silence := ask(ctx, x.pool, l, server, block.Survey, &block.SurveyRequest{Arena: id}); silence != nil {
			x.silent(server)
		} else {
			bytes = lengthOf(survey.Held) - lengthOf(reclaim.Without(survey.Held, ranges))
		}
		return nil
	})
	if len(healing) > 0 {
		x.silent(server)
		return 0, err
	}
	return bytes, err
}
