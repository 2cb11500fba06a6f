package check_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
)

var ledgerTables = []schema.Table{schema.DeadPieces, schema.Standings, schema.Receipts, schema.Counters, schema.Epochs,
	schema.LatestEpochs, schema.Arenas, schema.Tenures, schema.Spares, schema.BlockServers, schema.Sweeps, schema.Scrubs, schema.Placements}

// The server is restarted on the damage, since what it has in memory could hide it.
func TestAnyRowOfTheLedgerCanBeGarbledAndCostsNoFile(t *testing.T) {
	var rows []kv.Pair
	withFarm(t, 1, func(f *farm) {
		f.unmount()
		rows = f.rows(ledgerTables...)
	})
	keys := []kv.Key{schema.DeadKey(1, 1, 200<<20), schema.TenureKey(1, 1), schema.SweepKey(1), schema.ScrubKey()}
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	for _, k := range keys {
		t.Run(fmt.Sprintf("%q", k), func(t *testing.T) {
			withFarm(t, 1, func(f *farm) {
				remount := f.unmount()
				f.putBytes(k, garbage)
				f.Metas[0].Kill()()
				if schema.TableOf(k) == schema.BlockServers {
					f.expectDownUntilRestarted(schema.BlockServerName(k))
				}
				if repaired := f.fsck(check.Options{Repair: true}); repaired.Remaining > 0 {
					t.Fatalf("%d problems remain of:%s", repaired.Remaining, findingsOf(repaired))
				}
				f.expectClean()
				remount()
				f.write("new", 0, 100)
				f.expectFates(damage{})
			})
		})
	}
}

func (f *farm) expectDownUntilRestarted(server string) {
	f.Helper()
	if _, err := check.Fsck(f.Context(), f.router, f.pool, check.Options{}); err == nil || !strings.Contains(err.Error(), server+" is down") {
		f.Fatalf("fsck says %v", err)
	}
	f.Node(server).Kill()()
}
