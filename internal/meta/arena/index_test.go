package arena_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func (f *farm) update(change func(kv.Tx)) {
	f.Helper()
	f.expect(f.store.Update(f.Context(), paddock.Control, func(tx kv.Tx) error { change(tx); return nil }), nil)
}

// storeBare adds retired arenas that have no bytes, on block2 and block3.
func (f *farm) storeBare(count int, put func(kv.Tx, paddock.ArenaID, *schema.Arena)) {
	for ; count > 0; count -= 1000 {
		f.update(func(tx kv.Tx) {
			last := schema.LastArena.Next(tx, paddock.Control, 1000)
			for id := last - 999; id <= last; id++ {
				put(tx, paddock.ArenaID(id), &schema.Arena{Copies: schema.WholeCopies("block2", "block3"), Sealed: block.ArenaBytes, Version: 1})
			}
		})
	}
}

func (f *farm) recordsRead() int {
	families, err := f.metrics.Gather()
	f.expect(err, nil)
	for _, family := range families {
		if family.GetName() == "paddock_arena_records_read_total" {
			return int(family.Metric[0].Counter.GetValue())
		}
	}
	f.Fatal("there is no such metric")
	return 0
}

func (f *farm) countRows(rows kv.Range) (count int) {
	f.expect(kv.ViewAll(f.Context(), f.store, rows, func(kv.Key, []byte) { count++ }), nil)
	return count
}

func TestNoElectionPauseRestartOrStatusReadsEveryArena(t *testing.T) {
	const most = 8000 // each pass audits a thousand
	for _, arenas := range []int{10_000, 100_000} {
		t.Run(fmt.Sprint(arenas), func(t *testing.T) {
			inFarm(t, 3, 2, func(f *farm) {
				f.mount("mount1").fill(6)
				f.storeBare(arenas, schema.PutArena)
				before := 0
				expectFew := func(event string) {
					f.awaitHealth()
					time.Sleep(2 * time.Second)
					read := f.recordsRead() - before
					if f.Logf("%s read %d records", event, read); read > most {
						f.Errorf("that is more than %d", most)
					}
					before += read
				}
				f.restartMeta()
				expectFew("an election")
				mend := f.net.Isolate("block2")
				if time.Sleep(3 * time.Second); f.status().AtRiskArenas < arenas {
					f.Errorf("block2 is down, and the status is %+v", f.status())
				}
				mend()
				expectFew("a pause")
				f.start("block1", f.kill("block1"))
				expectFew("the restart of a server that has few")
				for range 100 {
					f.status()
				}
				expectFew("status")
			})
		})
	}
}

func TestArenasOfAnOlderFormatAreIndexedAcrossElections(t *testing.T) {
	const arenas = 10_000
	inFarm(t, 4, 2, func(f *farm) {
		f.storeBare(arenas, func(tx kv.Tx, id paddock.ArenaID, record *schema.Arena) { schema.Put(tx, schema.ArenaKey(id), record) })
		m := f.mount("mount1")
		short := m.write(m.take(), noise(100)).Arena
		m.fence()
		f.update(func(tx kv.Tx) {
			record := schema.Get[schema.Arena](tx, schema.ArenaKey(short))
			schema.DeleteArena(tx, short)
			record.Copies = record.Copies[:1]
			schema.Put(tx, schema.ArenaKey(short), record)
			tx.Delete(schema.IndexedBelow.Key(paddock.Control))
		})
		for range 3 {
			f.restartMeta()
			for f.recordsRead() < arenas/5 {
				time.Sleep(time.Millisecond)
			}
		}
		f.awaitHealth()
		f.checkEveryCopy()
		if rows := f.countRows(schema.Placements.In(paddock.Control)); rows != 2*(arenas+1) {
			f.Errorf("the index has %d rows", rows)
		}
		f.await("nothing is left to heal", func() bool { return f.countRows(schema.Unhealed.In(paddock.Control)) == 0 })
	})
}

func TestTheAuditFindsAnArenaThatTheIndexesLack(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		f.storeBare(3000, schema.PutArena)
		f.update(func(tx kv.Tx) {
			schema.PutArena(tx, 2999, &schema.Arena{Copies: schema.WholeCopies("block2"), Sealed: block.ArenaBytes, Version: 1})
		})
		f.await("it has its second copy", func() bool {
			return slices.Equal(f.record(2999).In(schema.Whole), f.record(2999).Servers()) && len(f.record(2999).Copies) == 2
		})
	})
}
