package wire

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
)

// A rationTest decides when calls end, and what each check finds.
type rationTest struct {
	*ration
	isShort chan bool
	mu      sync.Mutex
	begun   []*ticket
}

func withRation(t *testing.T, limits Limits, test func(*testing.T, *rationTest)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rationTest{isShort: make(chan bool)}
		r.ration = newRation(r.noteBegun)
		r.Limits, r.awaitCheck = limits, func() bool { return <-r.isShort }
		test(t, r)
		for len(r.begun) > 0 {
			r.endOldest()
		}
		close(r.isShort)
	})
}

func (r *rationTest) call(from *share, calls, bytes int) {
	for range calls {
		if t := new(ticket); r.begin(t, from, bytes) {
			r.noteBegun(t)
		}
	}
	synctest.Wait()
}

func (r *rationTest) noteBegun(t *ticket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.begun = append(r.begun, t)
}

func (r *rationTest) endOldest() *share {
	r.mu.Lock()
	oldest := r.begun[0]
	r.begun = r.begun[1:]
	r.mu.Unlock()
	r.end(oldest, 0)
	synctest.Wait()
	return oldest.from
}

// afterChecks returns how many calls are then under way.
func (r *rationTest) afterChecks(checks int, isShort bool) int {
	for range checks {
		r.isShort <- isShort
		synctest.Wait()
	}
	return len(r.begun)
}

func TestAModestConnectionGoesAheadOfAllThatFlood(t *testing.T) {
	withRation(t, Limits{1, 0, 1, time.Hour}, func(t *testing.T, r *rationTest) {
		for range 50 {
			r.call(new(share), 4*savedUnits, 0)
		}
		for range 50 * 2 * savedUnits {
			r.endOldest()
		}
		modest := new(share)
		for range savedUnits / 2 {
			if r.call(modest, 1, 0); r.endOldest() == modest || r.begun[0].from != modest {
				t.Fatal("a call of the modest connection was not the next to begin")
			}
			r.endOldest()
		}
	})
}

func TestConnectionsThatFloodGetEqualSharesOfBytes(t *testing.T) {
	withRation(t, Limits{1, 0, 1, time.Hour}, func(t *testing.T, r *rationTest) {
		small, large, served := new(share), new(share), map[*share]int{}
		r.call(small, 1000, 0)
		r.call(large, 1000, 9*unitBytes)
		for range 550 {
			served[r.endOldest()]++
		}
		if served[large] < 48 || served[large] > 53 {
			t.Errorf("%d small calls were served, and %d that cost ten times as much", served[small], served[large])
		}
	})
}

func TestTheLimitFollowsTheWaitForAProcessor(t *testing.T) {
	withRation(t, Limits{4, 0, 40, time.Hour}, func(t *testing.T, r *rationTest) {
		r.call(new(share), 200, 0)
		if underWay := r.afterChecks(10, true); underWay != 4 {
			t.Errorf("%d calls are under way while processors are short", underWay)
		}
		if underWay := r.afterChecks(40, false); underWay != 40 {
			t.Errorf("%d calls are under way while there is a processor to spare", underWay)
		}
		r.afterChecks(40, true)
		for range 50 {
			r.endOldest()
		}
		if len(r.begun) != 4 {
			t.Errorf("%d calls are under way once processors are short again", len(r.begun))
		}
	})
}

func TestEachConnectionAddsToTheLeastLimit(t *testing.T) {
	withRation(t, Limits{4, 2, 40, time.Hour}, func(t *testing.T, r *rationTest) {
		for connections := 1; connections < 30; connections++ {
			if r.call(new(share), 10, 0); r.afterChecks(1, true) != min(4+2*connections, 40) {
				t.Fatalf("%d connections have %d calls under way", connections, len(r.begun))
			}
		}
	})
}

func TestCallsThatWaitForSomethingElseHoldUpTheQueueOnlyBriefly(t *testing.T) {
	withRation(t, Limits{4, 0, 4, time.Second}, func(t *testing.T, r *rationTest) {
		r.call(new(share), 20, 0)
		for _, want := range []int{4, 8, 8, 12} {
			time.Sleep(time.Second)
			if underWay := r.afterChecks(1, true); underWay != want {
				t.Errorf("%d calls have begun, and not %d", underWay, want)
			}
		}
	})
}

func TestOnlyTheChosenMethodsQueueAndNeverForAServer(t *testing.T) {
	s := NewServer(nil)
	s.register(1, &method{})
	s.register(2, &method{})
	s.Ration(Limits{1, 0, 1, time.Second}, 1)
	methods, mount := *s.methods.Load(), Peer{Role: paddock.RoleMount}
	if !methods[1].isRationedFor(mount) || methods[2].isRationedFor(mount) || methods[1].isRationedFor(Peer{Role: paddock.RoleServer}) {
		t.Error("the wrong calls are rationed")
	}
}

func TestAWaitForTheQueueEndsWithTheCallsThatWereInIt(t *testing.T) {
	withRation(t, Limits{Least: 1, Most: 1, Span: time.Hour}, func(t *testing.T, r *rationTest) {
		from, ended := new(share), make(chan bool, 1)
		r.call(from, 3, 0)
		go func() { ended <- r.awaitQueued(t.Context()) }()
		synctest.Wait()
		r.call(from, 5, 0)
		if r.endOldest(); len(ended) > 0 {
			t.Error("it ended while an earlier call still waited")
		}
		if r.endOldest(); len(ended) == 0 {
			t.Error("it waits for later calls")
		}
	})
}
