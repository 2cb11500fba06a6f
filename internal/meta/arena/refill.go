package arena

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

// A server on a new or older disk has the most room, so writers and moves would fill it before its own copies were back.
// The leader finds out how much those lack, and has the server keep that room (keep.go), which only its refill then takes.

// listTimeout is how long a server may take over one page of its copies.
const listTimeout = 10 * answerTimeout

// A debt is what one run of a server had yet to be given, when it held usedBytes.
type debt struct{ boot, bytes, usedBytes uint64 }

// owedBytes returns the room that the server's refill was last seen to need.
func (m member) owedBytes() uint64 {
	if !m.isRefilling() || m.debt.boot != m.said.Boot {
		return 0
	}
	return m.debt.bytes
}

// leastOwedBytes takes all that the server has gained since then for its refill.
func (m member) leastOwedBytes() uint64 {
	gained := m.said.UsedBytes - min(m.said.UsedBytes, m.debt.usedBytes)
	return m.owedBytes() - min(m.owedBytes(), gained)
}

// bestSource returns the other server that is likeliest to hold all of the arena.
func bestSource(record *schema.Arena, lagging string, servers roll) string {
	others := slices.Concat(record.In(schema.Whole), record.In(schema.Behind, schema.Unproved), record.In(schema.Suspect))
	for _, name := range without(others, lagging) {
		if m := servers(name); !m.lost() && !m.isRefilling() || record.CopyOn(name).State == schema.Whole && m.up {
			return name
		}
	}
	return noServer
}

func (t *term) refillLoop() {
	for rest := probePause; wait.For(t.ctx, rest); {
		began := time.Now()
		t.measureRefills()
		rest = restAfter(probePause, time.Since(began))
	}
}

// measureRefills compares what each refilling server holds of its lagging arenas with what their sources do.
func (t *term) measureRefills() {
	lagging, names := map[string]map[paddock.ArenaID]string{}, map[string]bool{}
	t.mu.Lock()
	for name, m := range t.members {
		if p := t.healer.current; p != nil && m.isRefilling() && m.judged() {
			lagging[name] = maps.Clone(p.lagging[name])
		}
	}
	t.mu.Unlock()
	for name, sources := range lagging {
		names[name] = true
		for _, source := range sources {
			names[source] = true
		}
	}
	if len(names) == 0 {
		return
	}
	fleet := t.fleet()
	sizes := make([]map[paddock.ArenaID]uint64, len(fleet))
	inParallel(fleet, func(i int, m member) (err error) {
		if names[m.name] && m.up {
			sizes[i], err = t.liveBytesOn(m, lagging)
		}
		return err
	})
	held := map[string]map[paddock.ArenaID]uint64{}
	for i, m := range fleet {
		held[m.name] = sizes[i]
	}
	for _, m := range fleet {
		sources, isRefilling := lagging[m.name]
		if !isRefilling || held[m.name] == nil {
			continue
		}
		owed, isAll := debt{boot: m.said.Boot, usedBytes: m.said.UsedBytes}, true
		for id, source := range sources {
			owed.bytes += held[source][id] - min(held[source][id], held[m.name][id])
			isAll = isAll && (source == noServer || held[source] != nil)
		}
		if isAll || owed.bytes > m.owedBytes() { // a source that is away is still expected
			t.change(m.name, func(m *member) { m.debt = owed })
			t.keeper.wanted.Ring()
		}
	}
}

// liveBytesOn returns what the server holds of each arena that lags anywhere, or nil if it does not say.
func (t *term) liveBytesOn(m member, lagging map[string]map[paddock.ArenaID]string) (map[paddock.ArenaID]uint64, error) {
	sizes := map[paddock.ArenaID]uint64{}
	err := t.eachPage(t.ctx, m, func(page []block.Listed) (bool, error) {
		for _, listed := range page {
			for _, arenas := range lagging {
				if _, lags := arenas[listed.Arena]; lags {
					sizes[listed.Arena] = listed.LiveBytes
				}
			}
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return sizes, nil
}

// eachPage visits what the server holds, for as long as visit returns true.
func (t *term) eachPage(ctx context.Context, m member, visit func([]block.Listed) (bool, error)) error {
	for request := (block.ListRequest{}); ; {
		asking, cancel := context.WithTimeout(ctx, listTimeout)
		page, err := block.List.Call(asking, t.client(m), &request)
		if cancel(); err != nil {
			return err
		}
		if goesOn, err := visit(page.Copies); err != nil || !goesOn || !page.More || len(page.Copies) == 0 {
			return err
		}
		request.After = page.Copies[len(page.Copies)-1].Arena
	}
}
