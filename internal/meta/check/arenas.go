package check

import (
	"context"
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// arenas compares a few arenas' records, all partitions' reverse maps of them, and their copies.
//
// A piece goes from owned to dead to discarded, and these are read in that order,
// after the seal. So sealed bytes that are neither owned nor dead, and are still
// held afterwards, were not in passing from one state to the next: they are leaked.
func (x *examination) arenas(ctx context.Context) error {
	l, sweeping, err := x.nextArenas(ctx)
	if err != nil {
		return err
	}
	first, end := paddock.ArenaID(x.From), paddock.ArenaID(x.reply.Next)
	owned, err := reclaim.Pieces(ctx, x.store, schema.Owners, first, end)
	if err != nil {
		return err
	}
	dead, err := reclaim.Pieces(ctx, x.store, schema.DeadPieces, first, end)
	if err != nil {
		return err
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(l.Arenas)), maps.Keys(owned))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if len(x.reply.Findings) >= maxSuspects {
			x.reply.Next = uint64(id)
			break
		}
		a := &arenaSurvey{id: id, Layout: l, sweeping: sweeping[id], owned: owned[id], dead: dead[id].Ranges}
		if err := x.arena(ctx, a); err != nil {
			return err
		}
		x.reply.Examined++
	}
	return nil
}

// nextArenas reads the slice's records, and so decides where it ends.
func (x *examination) nextArenas(ctx context.Context) (l arena.Layout, sweeping map[paddock.ArenaID]bool, err error) {
	err = x.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		l, sweeping, x.reply.Next = arena.ReadLayout(tx), map[paddock.ArenaID]bool{}, x.To
		for i, row := range tx.Scan(schema.Arenas.Between(paddock.Control, x.From, x.To), x.Limit+1) {
			if id := arenaOf(row.Key); i == x.Limit && uint64(id) > x.From {
				x.reply.Next = uint64(id)
			} else if record := schema.Decoded[schema.Arena](row.Value); record != nil {
				l.Arenas[id], sweeping[id] = record, tx.Get(schema.SweepKey(id)) != nil
			}
		}
		return nil
	})
	return l, sweeping, err
}

// An arenaSurvey is all that is known of one arena.
type arenaSurvey struct {
	id paddock.ArenaID
	arena.Layout
	sweeping bool
	owned    reclaim.ArenaPieces
	dead     []block.Range
	// held has the ranges of each server that answered.
	held map[string][]block.Range
}

func (x *examination) survey(ctx context.Context, a *arenaSurvey, servers []string) {
	a.held = map[string][]block.Range{}
	for _, server := range servers {
		if x.isSilent(server) {
			continue
		}
		if reply, err := ask(ctx, x.pool, a.Layout, server, block.FullSurvey, &block.SurveyRequest{Arena: a.id}); err != nil {
			x.noteSilent(server)
		} else {
			a.held[server] = reply.Held
		}
	}
}

// holders returns the servers that have any of the arena's bytes.
func (a *arenaSurvey) holders() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.held)), func(server string) bool { return len(a.held[server]) == 0 })
}

// listsNoServer reports whether the record gives the healer no copy to start from.
func listsNoServer(record *schema.Arena, l arena.Layout) bool {
	return !slices.ContainsFunc(record.Listed(), func(name string) bool { _, known := l.Addrs[name]; return known })
}

func (x *examination) arena(ctx context.Context, a *arenaSurvey) error {
	if record := a.Arenas[a.id]; record != nil && listsNoServer(record, a.Layout) {
		x.survey(ctx, a, slices.Sorted(maps.Keys(a.Addrs)))
		if len(a.holders()) > 0 {
			return x.judgeRecord(ctx, a)
		}
	}
	x.survey(ctx, a, a.FullCopies(a.id))
	if x.Unexplained {
		x.listUnexplained(a)
		return nil
	}
	if err := x.judgeRecord(ctx, a); err != nil {
		return err
	}
	if a.id == schema.LostArena {
		// Each partition numbers its lost pieces by itself, so they may overlap.
		return x.eachOwner(ctx, a.id, a.owned.Ranges, x.judgeCopies)
	}
	if err := x.judgeOverlaps(ctx, a); err != nil {
		return err
	}
	if err := x.eachOwner(ctx, a.id, a.missing(), x.judgeCopies); err != nil {
		return err
	}
	return x.judgeSpace(ctx, a)
}

// missing returns the owned bytes that some copy lacks.
func (a *arenaSurvey) missing() []block.Range {
	everywhere := a.owned.Ranges
	for _, held := range a.held {
		everywhere = reclaim.Without(everywhere, reclaim.Without(everywhere, held))
	}
	return reclaim.Without(a.owned.Ranges, everywhere)
}

// eachOwner calls judge with the key of every Owner, in any partition, whose piece meets the ranges.
func (x *examination) eachOwner(ctx context.Context, id paddock.ArenaID, ranges []block.Range, judge func(context.Context, kv.Key) error) error {
	if len(ranges) == 0 {
		return nil
	}
	suspected := reclaim.Joined(ranges)
	var keys []kv.Key
	taken := map[bool]int{} // by whether they are known to be lost, or those would hide the rest for ever
	for p := range paddock.Partition(x.store.Partitions()) {
		rest := suspected
		err := kv.ViewAll(ctx, x.store, schema.OwnersIn(p, id), func(k kv.Key, value []byte) {
			piece, ok := reclaim.RangeOf(k, value)
			for ok && len(rest) > 0 && rest[0].To <= piece.From {
				rest = rest[1:]
			}
			if ok && len(rest) > 0 && rest[0].From < piece.To {
				lost := schema.Decoded[schema.Owner](value).Lost
				if taken[lost]++; taken[lost] <= maxFindingsOfAKind {
					keys = append(keys, k)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return each(ctx, keys, judge)
}

func (x *examination) judgeRecord(ctx context.Context, a *arenaSurvey) error {
	record, subject := a.Arenas[a.id], Subject{arenaRule, string(schema.ArenaKey(a.id))}
	holders := a.holders()
	beyondSeal := func(server string) bool { return a.held[server][len(a.held[server])-1].To > record.Sealed }
	plain := record != nil && record.Owner == 0 && !slices.ContainsFunc(holders, beyondSeal) && (len(holders) == 0 || !listsNoServer(record, a.Layout))
	if plain || record == nil && len(holders) == 0 {
		return nil
	}
	var findings []Finding
	err := x.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		q := x.inquire(tx)
		// The copies say nothing of an arena that has changed hands since they were asked.
		if now := schema.Decoded[schema.Arena](tx.Get(schema.ArenaKey(a.id))); now == nil && record == nil || now != nil && record != nil && now.Token == record.Token && now.Owner == record.Owner {
			q.subject = subject
			q.arena(schema.ArenaKey(a.id), holders)
		}
		findings = q.findings()
		return nil
	})
	if err == nil {
		x.report(findings...)
	}
	return err
}

// arena is the rule that an arena in use has a record, and that unless it is lent it is
// sealed beyond its last byte. The caller has seen that the holders have bytes, and some beyond the seal if it has no owner.
func (q *inquiry) arena(k kv.Key, holders []string) {
	id, record := arenaOf(k), schema.Decoded[schema.Arena](q.tx.Get(k))
	retire := func() {
		record.Owner = 0
		arena.Retire(q.tx, id, record)
		schema.PutArena(q.tx, id, record)
	}
	switch {
	case record == nil:
		// The version must pass any that a block server remembers.
		record = &schema.Arena{Copies: unprovedOn(holders), Version: 1 << 32}
		q.find(UnrecordedArena, retire, "files use arena %d, on %v, but it has no record", id, holders).Sound = holders
	case len(holders) > 0 && listsNoServer(record, arena.ReadLayout(q.tx)):
		record = &schema.Arena{Copies: unprovedOn(holders), Version: record.Version + 1<<32}
		q.find(UnrecordedArena, retire, "arena %d is on %v, but its record lists no block server", id, holders).Sound = holders
	case record.Owner == 0:
		q.find(UnfinishedFence, retire, "arena %d has no owner, but has bytes beyond its seal", id)
	case q.tx.Get(schema.TenureKey(record.Owner, record.Token)) == nil:
		if epoch := schema.Decoded[schema.Epoch](q.tx.Get(schema.EpochKey(record.Owner))); epoch == nil || epoch.State == schema.Fenced {
			q.find(UnfinishedFence, retire, "arena %d will never be taken back from epoch %d", id, record.Owner)
		}
	}
}

// unprovedOn returns copies that have only been found, which brings them to the healer's notice.
func unprovedOn(servers []string) (copies []schema.Copy) {
	for _, server := range servers {
		copies = append(copies, schema.Copy{Server: server, State: schema.Unproved})
	}
	return copies
}

// indexed is the rule that the healer can find an arena by each of its servers, and by any copy that is not whole.
func (q *inquiry) indexed(id paddock.ArenaID, record *schema.Arena) {
	if schema.IndexedBelow.Read(q.tx, paddock.Control) != schema.AllIndexed {
		return // the healer is still entering those of an older format
	}
	if slices.ContainsFunc(schema.IndexKeys(id, record), func(k kv.Key) bool { return q.tx.Get(k) == nil }) {
		q.find(WrongIndex, func() { schema.IndexArena(q.tx, id, record) }, "arena %d is missing from an index of copies", id)
	}
}

// indexRow is the rule that an index of copies has only the rows that the records call for. A damaged record is for another rule.
func (q *inquiry) indexRow(k kv.Key) {
	servers, id := schema.CopySetOf(k)
	value := q.tx.Get(schema.ArenaKey(id))
	if record := schema.Decoded[schema.Arena](value); value == nil || record != nil && !slices.Contains(schema.IndexKeys(id, record), k) {
		q.find(WrongIndex, func() { q.tx.Delete(k) }, "the index of %q has arena %d, whose record does not agree", servers, id)
	}
}
