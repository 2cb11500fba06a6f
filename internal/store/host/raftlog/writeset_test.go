package raftlog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASetIsCondensedToEachKeysLastWriteInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set WriteSet
	for count := range 300 {
		last, keys := map[string]string{}, 1+random.IntN(1<<random.IntN(20))
		set.Writes = set.Writes[:0]
		for i := range count {
			w := KeyValue{fmt.Append(nil, random.IntN(keys)), fmt.Append(nil, i)}
			set.Writes, last[string(w.Key)] = append(set.Writes, w), string(w.Value)
		}
		set.Condense()
		if !slices.EqualFunc(set.Writes, slices.Sorted(maps.Keys(last)), func(w KeyValue, key string) bool {
			return string(w.Key) == key && string(w.Value) == last[key]
		}) {
			t.Fatalf("got %q, and not %q", set.Writes, last)
		}
	}
}
