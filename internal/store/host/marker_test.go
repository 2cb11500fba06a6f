package host

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

func TestMarkedRowsAreThoseOfTheirMomentAndKeepNoOldTable(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	draw := func() (key, value []byte) {
		return fmt.Append(raftlog.Numbered(1), random.IntN(300)), fmt.Append(nil, random.Int())
	}
	for range 200 {
		key, value := draw()
		want[string(key)] = string(value)
		db.Set(key, value, nil)
	}
	db.Set(append(raftlog.Numbered(2), 'k'), []byte("of another partition"), nil)
	db.Flush()
	var writes []raftlog.KeyValue
	for i := range 300 {
		key, value := draw()
		if want[string(key)] = string(value); i%3 == 0 {
			value = nil
			delete(want, string(key))
		}
		writes = append(writes, raftlog.KeyValue{Key: key, Value: value})
	}
	rows := newMarkedRows(db.NewSnapshot(), 1, writes)
	defer rows.close()
	var keys []string
	for more := true; more; {
		more, err = rows.read(func(key, value []byte) bool {
			if keys = append(keys, string(key)); want[string(key)] != string(value) {
				t.Errorf("%q is %q, and not %q", key, value, want[string(key)])
			}
			return random.IntN(10) > 0
		})
		key, value := draw()
		db.Set(key, value, nil)
		db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
		if kept := db.Metrics().TableIters; err != nil || kept > 0 {
			t.Fatalf("between two reads %d tables are held open, and the error is %v", kept, err)
		}
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Errorf("it read %q", keys)
	}
}
