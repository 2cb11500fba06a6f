package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

func TestSortedRowsAreAMapInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() kv.Key { return kv.Key(fmt.Sprint(random.IntN(3000))) }
	var rows sortedRows
	model := map[kv.Key][]byte{}
	for i := range 60000 {
		k, old := key(), kv.Pair{}
		want := model[k]
		if isGrowing := i/20000%2 == 0; isGrowing && random.IntN(4) > 0 {
			model[k] = fmt.Append(nil, i)
			old = rows.put(kv.Pair{Key: k, Value: model[k]})
		} else {
			delete(model, k)
			old = rows.remove(k)
		}
		if value, found := rows.get(k); string(old.Value) != string(want) || string(value) != string(model[k]) || found != (model[k] != nil) {
			t.Fatalf("%s had %q and has %q, want %q and %q", k, old.Value, value, want, model[k])
		}
		if r := (kv.Range{From: key(), To: key()}); i%100 == 0 && r.From < r.To {
			got := kv.KeysIn(slices.Concat(slices.Collect(rows.runs(r))...))
			if want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(k kv.Key) bool { return !r.Contains(k) }); !slices.Equal(got, want) {
				t.Fatalf("%v has %q, want %q", r, got, want)
			}
		}
	}
}

func TestVersionsKeepEachKeysLastValueInEveryEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	hash := func(k kv.Key) uint64 { return hashOf(k) % 16 << 32 } // so that many keys share a tag
	var table versions
	for range 3 {
		model := map[kv.Key]map[host.Seq][]byte{}
		for i := range 5000 {
			k, seq := kv.Key(fmt.Sprint(random.IntN(100))), host.Seq(1+i/200)
			var value []byte
			if length := []int{0, 1, 1, 1, 30, pageBytes - versionBytes - 2, 3 * pageBytes}[random.IntN(7)]; length > 0 {
				value = []byte(strings.Repeat(string(rune('a'+i%26)), length))
			}
			if table.add(k, hash(k), value, seq); model[k] == nil {
				model[k] = map[host.Seq][]byte{}
			}
			model[k][seq] = value
		}
		for k, values := range model {
			for seq, want := range values {
				if v := table.asOf(table.newest(k, hash(k)), seq); v.seq() != seq || v.key() != k || !reflect.DeepEqual(v.value(), want) {
					t.Fatalf("%s as of %d is %s with %.9q of %d, want %.9q", k, seq, v.key(), v.value(), v.seq(), want)
				}
			}
		}
		if table.reset(); table.newest("1", hash("1")) != nil {
			t.Fatal("a key outlasted the reset")
		}
	}
}

func TestTheLockTableFindsExactlyTheLocksThatOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	span := func() read {
		r := randomRead(random)
		if r.To <= r.From {
			r.To = ""
		}
		return r
	}
	table := newLockTable()
	held := map[*holder][]read{}
	for range 2000 {
		for h := range held {
			if random.IntN(10) == 0 {
				table.release(h)
				delete(held, h)
			}
		}
		if table.isEmpty() != (len(held) == 0) {
			t.Fatalf("%d hold locks in %+v", len(held), table)
		}
		h := &holder{released: make(chan struct{})}
		for range 3 {
			r := span()
			table.add(h, r, mode(random.IntN(2)))
			held[h] = append(held[h], r)
		}
		asked, got := span(), map[*holder]bool{}
		for l := range table.over(asked) {
			got[l.holder] = true
		}
		for h, spans := range held {
			if want := slices.ContainsFunc(spans, func(r read) bool { return r.covers(asked.From) || asked.covers(r.From) }); got[h] != want {
				t.Fatalf("%#v overlaps %#v: %v, want %v", asked, spans, got[h], want)
			}
			delete(got, h)
		}
		if len(got) > 0 {
			t.Fatal("a lock outlasted its release")
		}
	}
}
