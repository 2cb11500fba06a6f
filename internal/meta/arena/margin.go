package arena

import (
	"context"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A pass gives about shortArenas one more copy, so that to raise the number of copies holds up no rebuild for long. It takes at least shortPerSet from each set.
const (
	shortArenas = 1 << 14
	shortPerSet = 64
)

// viewSnapshot is for reads of the sets of servers, which arenas that change hands must not spoil.
// One of the whole partition would wait for any change that is prepared there, even while its home has no leader.
func (t *term) viewSnapshot(ctx context.Context, read func(kv.Tx)) error {
	snapshot, err := t.Store.SnapshotOf(ctx, paddock.Control, schema.CopySets.In(paddock.Control),
		kv.Only(schema.IndexedBelow.Key(paddock.Control)), kv.Only(schema.Salvaged.Key(paddock.Control)))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	view := snapshot.Tx(paddock.Control)
	read(view)
	return view.Err()
}

// margin reads one row for each set of servers, however many arenas there are. Like status, it probes afresh.
func (t *term) margin(ctx context.Context, _ *wire.Empty) (*Margin, error) {
	t.probeAll(ctx)
	if err := t.reload(ctx); err != nil {
		return nil, err
	}
	// The servers are looked at first. One that has caught up by then has had its copies' states stored.
	fleet := t.fleet()
	var sets [][]string
	isKnown := false
	err := t.viewSnapshot(ctx, func(view kv.Tx) {
		isKnown = schema.IndexedBelow.Read(view, paddock.Control) == schema.AllIndexed && !WentBack(view, paddock.Control)
		sets = schema.SetsInUse(view)
	})
	if err != nil || !isKnown {
		return &Margin{}, err
	}
	return marginOf(sets, fleet, t.Copies), nil
}

// marginOf is given, for every arena, the servers whose copies are whole.
func marginOf(sets [][]string, fleet []member, copies int) *Margin {
	servers, needed, least := rollOf(fleet), map[string]bool{}, copies
	for _, set := range sets {
		sound := slices.DeleteFunc(slices.Clone(set), func(name string) bool { m := servers(name); return !m.whole() || len(m.said.Damaged) > 0 })
		var domains []string
		for _, name := range sound {
			domains = append(domains, servers.domainOf(name))
		}
		if least = min(least, len(distinct(domains))); len(sound) == 1 {
			needed[sound[0]] = true
		}
	}
	margin := &Margin{Failures: max(least-1, 0), Sets: len(sets)}
	for _, m := range fleet {
		// If an arena has no copy that is known to be sound, any server might have the last.
		if m.up && least > 0 && !needed[m.name] {
			margin.SafeToStop = append(margin.SafeToStop, m.name)
		}
	}
	return margin
}

// planShort finds arenas that were made while the filesystem kept fewer copies.
func (p *pass) planShort(servers roll) error {
	var ids []paddock.ArenaID
	err := p.viewSnapshot(p.ctx, func(view kv.Tx) {
		short := slices.DeleteFunc(schema.SetsInUse(view), func(set []string) bool { return len(set) >= p.Copies })
		for _, set := range short {
			for _, k := range kv.ScanKeys(view, schema.ArenasOnSet(set), max(shortPerSet, shortArenas/len(short))) {
				_, id := schema.CopySetOf(k)
				if _, seen := p.seen[id]; !seen && len(ids) < shortArenas {
					ids = append(ids, id)
				}
			}
		}
	})
	if err != nil {
		return err
	}
	return p.eachBatch(ids, func(arenas []stored) error { return p.planAll(arenas, servers) })
}
