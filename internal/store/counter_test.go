package store

import (
	"testing"

	"github.com/paddockfs/paddock/internal/kv"
)

func TestADamagedCounterStaysDamagedUntilATimeReplacesIt(t *testing.T) {
	damaged := kv.CounterValue(1000)
	damaged[7] ^= 1
	fromFormat1 := kv.CounterValue(1000)[:8]
	for _, test := range []struct {
		name   string
		stored []byte
		change change
		want   int64
		sound  bool
	}{
		{"add to none", nil, change{Op: opAdd, Number: 1}, 1, true},
		{"add to an old one", fromFormat1, change{Op: opAdd, Number: 1}, 1001, true},
		{"add to a damaged one", damaged, change{Op: opAdd, Number: 1}, 1002, false},
		{"max of a damaged one", damaged, change{Op: opMax, Number: 5}, 1001, false},
		{"time over a damaged one", damaged, maxTime("", 5), 5, true},
	} {
		if got := test.change.applyTo(test.stored); kv.Counter(got) != test.want || kv.IsCounter(got) != test.sound {
			t.Errorf("%s gives %d, and sound is %v", test.name, kv.Counter(got), kv.IsCounter(got))
		}
	}
}
