package grant

import (
	"context"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

// overtaken is a store in which something happens once, between a transaction's function and its commit.
type overtaken struct {
	kv.DB
	by func()
}

func (o *overtaken) Update(ctx context.Context, p paddock.Partition, fn func(kv.Tx) error) error {
	return o.DB.Update(ctx, p, func(tx kv.Tx) error {
		err, by := fn(tx), o.by
		if o.by = nil; by != nil {
			by()
		}
		return err
	})
}

func TestASilenceIsStoredOnlyAtLevel2AndNeverAfterAPoll(t *testing.T) {
	for _, test := range []struct {
		level int
		polls bool
		want  time.Duration
	}{{2, false, time.Second}, {2, true, 0}, {1, false, 0}} {
		storetest.Bubble(t, func(t *testing.T) {
			db, mark := &overtaken{DB: storetest.Start(t, 1)}, schema.WatchMarkKey(0, 1)
			must := func(err error) {
				if err != nil {
					t.Fatal(err)
				}
			}
			l := newLedger(t.Context(), db, 0, maxWindow)
			must(db.Update(t.Context(), 0, func(tx kv.Tx) error { schema.RaiseLevel(tx, 1, test.level); tx.Put(mark, []byte("a")); return nil }))
			must(l.inherit())
			l.watches[1].recall("key")
			time.Sleep(time.Second)
			if test.polls {
				db.by = func() { must(l.endSilence(l.watches[1])) }
			}
			l.storeSilencesOnce()
			must(db.View(t.Context(), 0, func(tx kv.Tx) error {
				if _, got := parseWatchMark(tx.Get(mark)); got.Round(time.Second) != test.want {
					t.Errorf("stale grant: %+v stored a silence of %v", test, got)
				}
				return nil
			}))
		})
	}
}
