package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
	"github.com/paddockfs/paddock/internal/store"
)

func TestASnapshotTxReadsWhatATransactionDoes(t *testing.T) {
	s, random := storetest.Start(t, 2), rand.New(rand.NewPCG(1, 1))
	key := func() kv.Key { return kv.Key(fmt.Sprintf("\x00\x01%c%d", 'a'+random.IntN(2), random.IntN(200))) }
	for i := range 400 {
		k := key()
		err := s.Update(t.Context(), 1, func(tx kv.Tx) error {
			if tx.Put(k, []byte(k)); i%2 == 0 {
				tx.Delete(k)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	snapshot, err := s.Snapshot(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	view := snapshot.Tx(1)
	for range 2000 {
		a, b, limit := key(), key(), 1+random.IntN(5)
		read := func(tx kv.Tx) []kv.Pair {
			return append(tx.Scan(kv.Range{From: min(a, b), To: max(a, b) + "\x00"}, limit), kv.Pair{Key: a, Value: tx.Get(a)})
		}
		var want []kv.Pair
		if err := s.View(t.Context(), 1, func(tx kv.Tx) error { want = read(tx); return nil }); err != nil {
			t.Fatal(err)
		}
		if got := read(view); !reflect.DeepEqual(got, want) || view.Err() != nil {
			t.Fatalf("from %q to %q it read %q, not %q; error %v", a, b, got, want, view.Err())
		}
	}
	if view.Get("\x00\x00a1"); !errors.Is(view.Err(), store.ErrBeyondSnapshot) {
		t.Fatalf("reading another partition gave %v", view.Err())
	}
}
