package wire

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
)

func TestCallsBeyondTheRationTakeTurnsUntilThereIsAProcessorToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rationed, urgent, flood = 1, 2, 40
		r, spare := newRation(), make(chan bool)
		r.limit, r.methods[rationed], r.awaitCheck = 4, true, func() bool { return <-spare }
		mount, greedy, modest := Peer{Role: paddock.RoleMount}, &link{}, &link{}
		begun := map[*link]*atomic.Int32{greedy: {}, modest: {}}
		call := func(from *link) {
			r.begin(from, mount, rationed)
			begun[from].Add(1)
		}
		expect := func(ofGreedy, ofModest int32) {
			t.Helper()
			if synctest.Wait(); begun[greedy].Load() != ofGreedy || begun[modest].Load() != ofModest {
				t.Errorf("%d and %d calls have begun, and not %d and %d", begun[greedy].Load(), begun[modest].Load(), ofGreedy, ofModest)
			}
		}
		for range flood {
			go call(greedy)
		}
		expect(4, 0)
		go call(modest)
		expect(4, 0)
		if r.begin(greedy, mount, urgent) || r.begin(greedy, Peer{Role: paddock.RoleServer}, rationed) {
			t.Error("a call that never queues was rationed")
		}
		r.end()
		r.end()
		expect(5, 1)
		spare <- false
		expect(6, 1)
		spare <- true
		expect(flood, 1)
	})
}
