package grant

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const someDir, someFile paddock.Inode = 5, 6

// withOneWatch returns a ledger that has a filter, as each has before it serves.
func withOneWatch(ctx context.Context) (*ledger, *watch) {
	l, w := newLedger(ctx, leading{}, 0, maxWindow), newWatch(1, "", time.Now().Add(time.Hour))
	l.watches[w.id] = w
	l.tidyGate()
	return l, w
}

func (l *ledger) lends(k kv.Key) bool {
	lent, _ := l.lend(l.ctx, &FetchRequest{Watch: 1, Keys: []Wanted{{Key: string(k), EvenIfNew: true}}})
	return len(lent) > 0
}

// tryEnter returns nil if the change would have to wait for a recall.
func (l *ledger) tryEnter(k kv.Key) (leave func()) {
	ended, end := context.WithCancel(l.ctx)
	end()
	leave, _ = l.enter(ended, []kv.Key{k}, 0)
	return leave
}

func (l *ledger) refilter() {
	l.gate.misled = maxLoans
	l.tidyGate()
}

func TestAChangeThatRecallsNothingTakesNoLockAndKeepsItsKeysFromBeingLent(t *testing.T) {
	l, _ := withOneWatch(t.Context())
	k := schema.InodeKey(someFile)
	l.mu.Lock()
	first, second := l.tryEnter(k), l.tryEnter(k)
	l.tryEnter(k)()
	l.mu.Unlock()
	for _, leave := range []func(){first, second} {
		if l.lends(k) {
			t.Error("stale grant: a key was lent while it was changing")
		}
		l.mu.Lock()
		leave()
		l.mu.Unlock()
	}
	if !l.lends(k) || len(l.gate.changing) > 0 {
		t.Errorf("after the changes, %v are still changing", l.gate.changing)
	}
}

func TestAChangeFindsEveryKindOfGrant(t *testing.T) {
	hold := func(l *ledger) *holding {
		h, _ := l.beginHolding(l.ctx, &HoldRequest{Dir: someDir, Watch: 1})
		return h
	}
	file := schema.InodeKey(someFile)
	for name, grant := range map[string]func(*ledger, *watch) kv.Key{
		"a key":            func(l *ledger, _ *watch) kv.Key { l.lends(file); return file },
		"a held directory": func(l *ledger, _ *watch) kv.Key { hold(l); return schema.ChangeTimeKey(someDir) },
		"a held file": func(l *ledger, _ *watch) kv.Key {
			(&Pass{ledger: l, dir: hold(l), changed: []kv.Key{file}}).cover()
			return file
		},
		"an inherited holding": func(l *ledger, w *watch) kv.Key {
			l.hold(w, HoldingKey(someDir), lending{})
			l.dirs.inherited = map[paddock.Inode][]kv.Key{someFile: {HoldingKey(someDir)}}
			l.refilter()
			return file
		},
	} {
		l, w := withOneWatch(t.Context())
		k := grant(l, w)
		for _, filter := range []string{"the first", "a later"} {
			if l.tryEnter(k) != nil {
				t.Errorf("stale grant: with %s filter, a change did not wait for %s", filter, name)
			}
			l.refilter()
		}
	}
}

func TestAKeyThatWasRefusedSoonNeedsNoLockAgain(t *testing.T) {
	l, _ := withOneWatch(t.Context())
	k := schema.ChangeTimeKey(someDir)
	leave := l.tryEnter(k)
	l.lends(k)
	leave()
	l.tryEnter(k)()
	if l.tidyGate(); l.gate.mayBeOut([]kv.Key{k}) {
		t.Error("the filter still has it")
	}
}

func TestAHoldingBeginsAsSoonAsAChangeThatTookNoLockHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := withOneWatch(t.Context())
		time.AfterFunc(holdPatience/2, l.tryEnter(schema.InodeKey(someDir)))
		began := time.Now()
		if h, _ := l.beginHolding(t.Context(), &HoldRequest{Dir: someDir, Watch: 1}); h == nil || time.Since(began) != holdPatience/2 {
			t.Errorf("after %v of virtual time, the holding is %v", time.Since(began), h)
		}
	})
}

func TestAChangeAndAGrantThatRaceNeverBothGoAhead(t *testing.T) {
	l, w := withOneWatch(t.Context())
	for file := range paddock.Inode(20_000) {
		k := schema.InodeKey(file)
		var leave func()
		var lent bool
		var racers sync.WaitGroup
		start := make(chan struct{})
		racers.Go(func() { <-start; leave = l.tryEnter(k) })
		racers.Go(func() { <-start; lent = l.lends(k) })
		racers.Go(func() { <-start; l.mu.Lock(); l.gate.misled = maxLoans; l.mu.Unlock(); l.tidyGate() })
		runtime.Gosched()
		close(start)
		if racers.Wait(); lent && leave != nil {
			t.Fatal("stale grant: a key was lent, and its change did not wait")
		}
		if leave != nil {
			leave()
		} else {
			l.takeBack(w, k)
			delete(l.loans, k)
		}
	}
	if l.tidyGate(); len(l.gate.changing) > 0 {
		t.Errorf("%d keys are still changing", len(l.gate.changing))
	}
}
