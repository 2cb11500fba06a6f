package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/kv"
)

func TestALeaderGivesNoDamagedRowOnceReplicasAreSeenToDiffer(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "k"), "v")
		time.Sleep(5 * time.Second)
		damaged := c.leader(0)
		away := c.except(damaged)[0]
		c.stop(away)
		c.must(damaged.store().leader(0).term.Disk.State.Set([]byte(key(0, "k")), []byte("wrong"), pebble.NoSync))
		time.Sleep(2 * time.Minute)

		var got string
		err := damaged.store().View(within(t, 5*time.Second), 0, func(tx kv.Tx) error {
			for _, row := range tx.Scan(table(0), 10) {
				got = string(row.Value)
			}
			return nil
		})
		if err == nil && got != "v" {
			t.Fatalf("the leader gave %q", got)
		}
		c.start(away)
		c.expect(key(0, "k"), "v")
	})
}
