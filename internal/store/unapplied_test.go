package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/kv"
)

// putUnapplied commits the changes at a moment when the state will not take them in before time moves on.
func putUnapplied(c *cluster, fn func(kv.Tx) error) *leader {
	l := c.leader(0).store().leader(0)
	c.must(l.term.CatchUp(c.t.Context()))
	c.must(l.store.Update(c.t.Context(), 0, fn))
	if l.term.Applied() == l.term.Committed() {
		c.t.Fatal("the write was applied before it was confirmed")
	}
	return l
}

func TestScansAndSnapshotsSeeWhatIsConfirmedButNotYetApplied(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		for _, name := range []string{"a", "b", "d", "e"} {
			c.put(key(0, name), "old")
		}
		l := putUnapplied(c, func(tx kv.Tx) error {
			tx.Delete(key(0, "a"))
			tx.Put(key(0, "b"), []byte("B"))
			tx.Put(key(0, "c"), []byte("C"))
			return nil
		})
		var values string
		c.must(l.store.View(t.Context(), 0, func(tx kv.Tx) error {
			values = ""
			for _, pair := range tx.Scan(table(0), 3) {
				values += fmt.Sprintf("%s ", pair.Value)
			}
			return nil
		}))
		if values != "B C old " {
			t.Errorf("the scan saw %q", values)
		}
		snapshot, err := l.store.Snapshot(t.Context(), 0)
		c.must(err)
		defer snapshot.Close()
		if value, _ := snapshot.Get(key(0, "c")); string(value) != "C" {
			t.Errorf("the snapshot has %q", value)
		}
	})
}

func TestAScanTakesInTheWritesThatCameMeanwhileIfTheWindowHasThemAll(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(0, "b"), "old")
		l := c.leader(0).store().leader(0)
		scan := read{From: key(0, "a"), To: key(0, "d"), At: l.term.Committed()}
		loses := func() bool {
			return l.validate(t.Context(), &part{Term: l.term.Number, Reads: []read{scan}}) == errConflict
		}
		c.update(0, func(tx kv.Tx) error {
			tx.Delete(key(0, "b"))
			tx.Put(key(0, "c"), []byte("new"))
			tx.Put(key(0, "d"), []byte("beyond"))
			return nil
		})
		if !loses() {
			t.Fatal("a scan that missed a write was valid")
		}
		pairs := overlay([]kv.Pair{{Key: key(0, "b"), Value: []byte("old")}}, l.advance(&scan), kv.Range{From: scan.From, To: scan.To})
		if len(pairs) != 1 || pairs[0].Key != key(0, "c") || loses() {
			t.Errorf("the scan has %q, and loses: %v", pairs, loses())
		}
		c.put(key(0, "a"), "forgotten")
		fill(c, 0, 1<<20)
		if missed := l.advance(&scan); missed != nil || !loses() {
			t.Errorf("a scan that is older than the window took in %v, and loses: %v", missed, loses())
		}
	})
}

func TestAReadSeesAnUnappliedWriteBehindAnUncommittedOne(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(t *testing.T, c *cluster) {
		c.boot()
		k := key(0, "k")
		c.put(k, "applied")
		l := putUnapplied(c, put(k, "committed"))
		c.slowSyncs(time.Millisecond)
		go l.store.Update(t.Context(), 0, put(k, "uncommitted"))
		synctest.Wait()
		c.expect(k, "committed")
	})
}
