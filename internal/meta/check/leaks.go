package check

import (
	"context"
	"fmt"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
)

// judgeSpace is the rule that whatever a copy holds is owned, or on its way to being freed.
func (x *examination) judgeSpace(ctx context.Context, a *arenaSurvey) error {
	record := a.Arenas[a.id]
	if record == nil || a.owned.Unreadable {
		return nil
	}
	var unowned, leaked uint64
	for server, held := range a.held {
		loose := reclaim.Without(held, a.owned.Ranges)
		unowned = max(unowned, block.TotalLength(loose))
		sealed := reclaim.Without(loose, []block.Range{{From: record.Sealed, To: block.ArenaBytes}})
		if suspect := reclaim.Without(sealed, a.dead); len(suspect) > 0 && !a.sweeping {
			bytes, err := x.stillUnswept(ctx, a.Layout, server, a.id, suspect)
			if err != nil {
				return err
			}
			leaked = max(leaked, bytes)
		}
	}
	if x.reply.PendingBytes += unowned - leaked; leaked == 0 {
		return nil
	}
	x.report(Finding{Kind: LeakedSpace, Subject: Subject{arenaRule, string(schema.ArenaKey(a.id))}, Bytes: leaked,
		Detail: fmt.Sprintf("%d bytes of arena %d belong to nothing", leaked, a.id)})
	return nil
}

// strays goes through what each block server has, for arenas that nobody else knows, and for those that could do with tidying.
func (x *examination) strays(ctx context.Context) error {
	servers, err := x.layoutOf(ctx)
	if err != nil {
		return err
	}
	for server := range servers.Addrs {
		for request, more := (block.ListRequest{}), true; more && err == nil; {
			page, silence := ask(ctx, x.pool, servers, server, block.List, &request)
			if silence != nil {
				x.noteSilent(server)
				break
			}
			if more = page.More && len(page.Copies) > 0; more {
				request.After = page.Copies[len(page.Copies)-1].Arena
			}
			err = x.judgeListed(ctx, server, page.Copies)
		}
	}
	return err
}

func (x *examination) judgeListed(ctx context.Context, server string, copies []block.Listed) error {
	snapshot, err := x.store.Snapshot(ctx, paddock.Control)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	tx := snapshot.Tx(paddock.Control)
	servers := arena.ReadLayout(tx)
	for _, listed := range copies {
		value, sweeping := tx.Get(schema.ArenaKey(listed.Arena)), isToBeSwept(tx, listed.Arena)
		switch record := schema.Decoded[schema.Arena](value); {
		case tx.Err() != nil:
			return tx.Err()
		case value == nil && listed.LiveBytes > 0 && !sweeping:
			if err := x.judgeStray(ctx, servers, server, listed.Arena); err != nil {
				return err
			}
		case sweeping, value == nil, record != nil && (reclaim.WorthCompacting(record, listed) || listed.LiveBytes == 0 && record.Owner == 0):
			x.reply.Untidy = append(x.reply.Untidy, listed.Arena)
		}
	}
	return nil
}

// isToBeSwept passes over a request to sweep an arena of a history that was lost, since that sweep will free nothing.
func isToBeSwept(tx kv.Tx, id paddock.ArenaID) bool {
	return tx.Get(schema.SweepKey(id)) != nil && (arena.WasMade(tx, id) || tx.Get(schema.ArenaKey(id)) != nil)
}

// judgeStray asks the server again, because an arena may be emptied and dropped between the list and the look at its record.
func (x *examination) judgeStray(ctx context.Context, l arena.Layout, server string, id paddock.ArenaID) error {
	owned, err := reclaim.Pieces(ctx, x.store, schema.Owners, id, id+1)
	if err != nil || len(owned) > 0 {
		return err
	}
	bytes, err := x.stillUnswept(ctx, l, server, id, []block.Range{{To: block.ArenaBytes}})
	if bytes > 0 && err == nil {
		x.report(Finding{Kind: StrayArena, Subject: Subject{arenaRule, string(schema.ArenaKey(id))}, Bytes: bytes,
			Detail: fmt.Sprintf("%d bytes are in arena %d, which has no record", bytes, id)})
	}
	return err
}

// stillUnswept takes a second look at ranges of an arena that seemed to belong to nothing, and
// returns how much of them the server holds with no work under way that would free it.
func (x *examination) stillUnswept(ctx context.Context, l arena.Layout, server string, id paddock.ArenaID, ranges []block.Range) (bytes uint64, _ error) {
	healing, err := x.healingDuring(ctx, l, []string{server}, func() error {
		// A piece that died while one of its copies was away has left a request to sweep, and so has catching up.
		var sweeping bool
		err := x.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
			sweeping = isToBeSwept(tx, id)
			return nil
		})
		if err != nil || sweeping {
			return err
		}
		if survey, silence := ask(ctx, x.pool, l, server, block.FullSurvey, &block.SurveyRequest{Arena: id}); silence != nil {
			x.noteSilent(server)
		} else {
			bytes = block.TotalLength(survey.Held) - block.TotalLength(reclaim.Without(survey.Held, ranges))
		}
		return nil
	})
	if len(healing) > 0 {
		x.noteSilent(server)
		return 0, err
	}
	return bytes, err
}

// free has the arena swept. The sweep gathers its own evidence, so a stale finding frees nothing.
func (e *examiner) free(ctx context.Context, request *mendRequest) (*mendReply, error) {
	id := arenaOf(kv.Key(request.Finding.Subject.Key))
	if request.Checker == 0 { // the scrubber may not have come to the arena that says whose the bytes are
		if overlaps, err := e.anyOverlap(ctx); overlaps || err != nil {
			return &mendReply{Blocked: true}, err
		}
	}
	err := e.store.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		if err := mayMend(tx, paddock.Control, request); err != nil || request.Checker == 0 {
			return err
		}
		// A sweep drops no arena that this filesystem has yet to make. That takes an operator's word.
		tx.Max(schema.LastArena.Key(paddock.Control), int64(id))
		if int64(id) <= schema.SkippedThrough.Read(tx, paddock.Control) {
			tx.Max(schema.SkippedAfter.Key(paddock.Control), int64(id))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	swept, err := route.Call(ctx, e.store.Router(), paddock.Control, reclaim.Sweep, &reclaim.SweepRequest{Arena: id})
	if err != nil {
		return nil, fmt.Errorf("arena %d could not be swept: %v", id, err)
	}
	if request.Finding.Kind == StrayArena {
		if !swept.Dropped {
			return &mendReply{Blocked: true}, nil
		}
		swept.FreedBytes = request.Finding.Bytes
	}
	return &mendReply{Mended: swept.FreedBytes > 0, FreedBytes: swept.FreedBytes}, nil
}
