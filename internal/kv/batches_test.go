package kv_test

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

func keyOf(item int) kv.Key { return kv.Key([]byte{0, 0, 'i', byte(item >> 8), byte(item)}) }

// putEach stores a value of each size, and returns the items that were set aside, how many were stored, and the most in any attempt.
func putEach(t *testing.T, sizes []int, admitted func(size int) int, fail map[int]error) (setAside []kv.Failure[int], stored, most int, err error) {
	db, items := storetest.Start(t, 1), make([]int, len(sizes))
	for i := range items {
		items[i] = i
	}
	setAside, err = kv.UpdateEach(t.Context(), db, 0, items, func(tx kv.Tx) kv.Step[int] {
		taken := 0
		return func(item int) int {
			taken++
			most = max(most, taken)
			if tx.Put(keyOf(item), bytes.Repeat([]byte{1}, sizes[item])); fail[item] != nil {
				tx.Fail(fail[item])
			}
			return admitted(sizes[item])
		}
	})
	if err := kv.ViewAll(t.Context(), db, kv.Range{From: keyOf(0), To: keyOf(len(sizes))}, func(kv.Key, []byte) { stored++ }); err != nil {
		t.Fatal(err)
	}
	return setAside, stored, most, err
}

func TestABatchIsSizedByBytes(t *testing.T) {
	for size, want := range map[int]int{1 << 10: 128, 64 << 10: 2} {
		storetest.Bubble(t, func(t *testing.T) {
			setAside, stored, most, err := putEach(t, slices.Repeat([]int{size}, 200), func(size int) int { return size }, nil)
			if err != nil || len(setAside) > 0 || stored != 200 || most != want {
				t.Errorf("items of %d bytes: %d stored, up to %d at once, %v set aside, and the error %v", size, stored, most, setAside, err)
			}
		})
	}
}

func TestOnlyAnItemThatFailsAloneIsSetAside(t *testing.T) {
	storetest.Bubble(t, func(t *testing.T) {
		sizes := slices.Repeat([]int{200 << 10}, 60)
		sizes[7] = 9 << 20
		setAside, stored, _, err := putEach(t, sizes, func(int) int { return 0 }, map[int]error{50: paddock.ErrCorrupt})
		if err != nil || stored != 58 || len(setAside) != 2 {
			t.Fatalf("%d stored, %v set aside, and the error %v", stored, setAside, err)
		}
		if a, b := setAside[0], setAside[1]; a.Item != 7 || !errors.Is(a.Err, syscall.E2BIG) || b.Item != 50 || !errors.Is(b.Err, paddock.ErrCorrupt) {
			t.Errorf("%v were set aside", setAside)
		}
	})
}

func TestAnOutageSetsNothingAsideAndUndoesNothing(t *testing.T) {
	storetest.Bubble(t, func(t *testing.T) {
		setAside, stored, _, err := putEach(t, slices.Repeat([]int{64 << 10}, 10), func(size int) int { return size }, map[int]error{6: paddock.ErrUnavailable})
		if !errors.Is(err, paddock.ErrUnavailable) || stored != 6 || len(setAside) > 0 {
			t.Errorf("%d stored, %v set aside, and the error %v", stored, setAside, err)
		}
	})
}

func TestAnItemOfManyStepsIsFinishedInTransactionsThatWeighThemselves(t *testing.T) {
	storetest.Bubble(t, func(t *testing.T) {
		db, heaviest, steps := storetest.Start(t, 1), 0, []int{1, 1, 1, 1, 1, 9, 1, 1, 1}
		setAside, err := kv.UpdateEach(t.Context(), db, 0, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, kv.Weighed(func(tx kv.Tx, item int) bool {
			done := kv.Counter(tx.Get(keyOf(item))) + 1
			tx.Put(keyOf(item), kv.CounterValue(done))
			tx.Put(keyOf(100+item), make([]byte, 50<<10))
			heaviest = max(heaviest, kv.Weight(tx))
			return done == int64(steps[item])
		}))
		var done []int
		err = errors.Join(err, kv.ViewAll(t.Context(), db, kv.Range{From: keyOf(0), To: keyOf(100)}, func(_ kv.Key, v []byte) { done = append(done, int(kv.Counter(v))) }))
		if err != nil || len(setAside) > 0 || !slices.Equal(done, steps) || heaviest>>10 != 150 {
			t.Errorf("the steps were %v, of up to %d bytes, with %v set aside and the error %v", done, heaviest, setAside, err)
		}
	})
}
