package guard

import (
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

const file, dir = 7, 8

// A page is in one of these states. A notice sleeps at any but the first.
type page int

const (
	clean page = iota
	// inHand and queued pages are being loaded. The guard learns of the second kind only by reading the queue.
	inHand
	queued
	// filling is locked by a write through the page cache that is in the queue.
	filling
	dirty
	// stuck is dirty, and its write-back is held back.
	stuck
)

// A world is a kernel and a stopped mount. A notice drops pages in order.
type world struct {
	*Table
	sweeper *sweeper
	now     time.Time

	mu       sync.Mutex
	changed  *sync.Cond
	pages    map[uint64]map[uint64]page // by node and index
	written  map[uint64]uint64          // the end of a write in the queue whose last page was up to date, by node
	runs     bool                       // the mount
	duty     duty
	hasRead  bool
	answered uint64
	killed   bool

	rings, acls, threads, mostThreads int
}

func newWorld(t *testing.T) *world {
	fd, err := unix.MemfdCreate("table", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	memfd := os.NewFile(uintptr(fd), "table")
	defer memfd.Close()
	memory, err := makeShared(memfd)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{now: at(0), pages: map[uint64]map[uint64]page{}}
	w.changed, w.sweeper = sync.NewCond(&w.mu), newSweeper(memory, w)
	w.Table = &Table{shared: memory, ring: func() { w.rings++ }}
	w.SetLastCall(at(8), 2*time.Second)
	w.ExpectSplices()
	t.Cleanup(func() { w.with(func() { w.runs = true }) })
	return w
}

func at(seconds int) time.Time { return origin.time.Add(time.Duration(seconds) * time.Second) }

func (w *world) with(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
	w.changed.Broadcast()
}

// put gives the node a run of pages, which are due at 3 s.
func (w *world) put(node, first, count uint64, state page) {
	if w.pages[node] == nil {
		w.pages[node] = map[uint64]page{}
	}
	for index := range count {
		w.pages[node][first+index] = state
	}
	w.KeepPages(node, Pages{Due: at(3), Storable: slices.Max(slices.Collect(maps.Values(w.pages[node]))) >= dirty})
}

// runUntil takes the guard's steps, and those that beside takes between them.
func (w *world) runUntil(seconds int, beside ...func()) {
	for ; w.now.Before(at(seconds)); w.now = w.now.Add(2 * slowAfter) {
		for _, do := range beside {
			do()
		}
		w.sweeper.look(dueAt(w.now))
		w.sweeper.step(dueAt(w.now))
		synctest.Wait()
	}
}

func (w *world) beat() { w.shared.beat.Store(dueAt(w.now)) }

func (w *world) left(state page) (n int) {
	w.with(func() {
		for _, pages := range w.pages {
			for _, p := range pages {
				if p == state {
					n++
				}
			}
		}
	})
	return n
}

func (w *world) invalidate(node uint64, pages span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if pages == (span{}) {
		w.acls++
	}
	w.threads++
	for _, index := range slices.Sorted(maps.Keys(w.pages[node])) {
		if index < pages.from || index >= pages.to {
			continue
		}
		for !w.runs && !w.killed && w.pages[node][index] != clean && (w.pages[node][index] != dirty || !w.duty.answers) {
			w.mostThreads = max(w.mostThreads, w.threads)
			w.changed.Wait()
		}
		if w.pages[node][index] == dirty && w.duty.answers {
			w.answered++
		}
		delete(w.pages[node], index)
	}
	w.threads--
}

func (w *world) isRunning(int) bool { return false }

func (w *world) locks() (loads, writes map[uint64][]span) {
	loads, writes = map[uint64][]span{}, map[uint64][]span{}
	w.with(func() {
		for node, pages := range w.pages {
			for index, p := range pages {
				if p == inHand || p == queued && w.hasRead {
					loads[node] = append(loads[node], span{index, index + 1})
				} else if w.hasRead && (p == filling || w.written[node] == index+1) {
					writes[node] = append(writes[node], span{index, index + 1})
				}
			}
		}
	})
	return loads, writes
}

func (w *world) standIn(d duty) { w.with(func() { w.duty, w.hasRead = d, w.hasRead || d.reads }) }

func (w *world) answers() (n uint64) {
	w.with(func() { n = w.answered })
	return n
}

func (w *world) kill() { w.with(func() { w.killed = true }) }

func inWorld(t *testing.T, name string, test func(*testing.T, *world)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, newWorld(t)) }) })
}

func TestOnlyWhatIsDueIsTakenAndOnlyAnEarlierTimeWakesTheGuard(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		expect := func(now, acls, pages, rung int) {
			t.Helper()
			if w.runUntil(now); w.acls != acls || w.left(clean) != pages || w.rings != rung {
				t.Fatalf("at %d s there have been %d notices for ACLs and %d rings, and %d pages are left", now, w.acls, w.rings, w.left(clean))
			}
		}
		expect(1, 0, 0, 0)
		w.put(file, 0, 1, clean)
		expect(2, 0, 1, 1)
		w.KeepPages(file, Pages{Due: at(9)})
		w.KeepACLs(dir, at(6))
		expect(5, 0, 1, 1)
		expect(7, 1, 1, 1)
		w.KeepACLs(dir, at(8))
		w.Remove(dir)
		expect(9, 1, 1, 2)
		expect(10, 1, 0, 2)

		w.pages[file][0] = clean
		w.sweeper.resume()
		expect(11, 1, 0, 2)
	})
}

func TestRowsThatHaveBeenTakenAreUsedAgain(t *testing.T) {
	w := newWorld(t)
	w.KeepACLs(file, at(2))
	for node := range uint64(10 * fewRows) {
		w.KeepACLs(100+node, at(0))
		w.sweeper.look(dueAt(at(1)))
	}
	if used := w.shared.used.Load(); used > 2*fewRows || !w.Keeps(file) {
		t.Errorf("%d rows are used, and the file is kept: %v", used, w.Keeps(file))
	}
}

func TestAMountThatRunsKeepsItsPagesUntilTheyAreLost(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		for node := range uint64(1000) {
			w.put(node, 0, 1, clean)
			w.KeepPages(node, Pages{Due: at(3), Lost: at(7)})
		}
		if w.runUntil(7, w.beat); w.left(clean) != 1000 {
			t.Errorf("only %d pages have lasted", w.left(clean))
		}
		if w.runUntil(8, w.beat); w.left(clean) != 0 {
			t.Errorf("%d pages are left", w.left(clean))
		}
	})
}

func TestPagesBeyondLoadsAreDroppedByFewThreads(t *testing.T) {
	for name, c := range map[string]struct {
		state       page
		files, run  uint64
		mostThreads int
		reads       bool
	}{
		"in hand":     {inHand, 100, 32, 0, false},
		"few queued":  {queued, 1, 1, fewSlow, false},
		"many queued": {queued, 100, 32, 2 * fewSlow, true},
	} {
		inWorld(t, name, func(t *testing.T, w *world) {
			w.now = at(3)
			for node := range c.files {
				w.put(node, everyPage.to-1, 1, clean)
				for _, first := range []uint64{0, 250, 1 << 30} {
					w.put(node, first, c.run, c.state)
					w.put(node, first+c.run, 2, clean)
				}
			}
			if w.runUntil(4); w.left(clean) > 0 || w.mostThreads > c.mostThreads || w.hasRead != c.reads || w.duty.reads {
				t.Errorf("%d pages are left, %d notices have slept, and the queue has been read: %v, and still is: %v", w.left(clean), w.mostThreads, w.hasRead, w.duty.reads)
			}
			w.with(func() {
				for _, pages := range w.pages {
					for index := range pages {
						pages[index] = clean
					}
				}
			})
			if w.runUntil(5); w.left(clean) > 0 {
				t.Errorf("%d pages have outlasted their loads", w.left(clean))
			}
		})
	}
}

func TestWriteBacksAreAnsweredOnlyAtTheLastCallOfASilentMount(t *testing.T) {
	for name, beats := range map[string]bool{"silent": false, "slow": true} {
		inWorld(t, name, func(t *testing.T, w *world) {
			for node := range uint64(2 * maxThreads) {
				w.put(node, 0, 10, dirty)
				w.put(node, 10, 1, queued)
				w.put(node, 11, 1, clean)
				w.KeepPages(node, Pages{Due: at(3), Lost: at(7), Storable: true})
			}
			beat := func() {
				if beats {
					w.beat()
				}
			}
			if w.runUntil(8, beat); w.answered > 0 || w.hasRead && beats || w.mostThreads > maxThreads {
				t.Errorf("before the last call %d notices sleep, %d write-backs are answered, and the queue has been read: %v", w.mostThreads, w.answered, w.hasRead)
			}
			if w.runUntil(10, beat); w.killed || w.duty.reads || w.hasRead == beats || (w.left(dirty)+w.left(clean) > 0) != beats {
				t.Errorf("%d dirty pages and %d clean ones are left; the queue has been read: %v, and still is: %v; killed: %v", w.left(dirty), w.left(clean), w.hasRead, w.duty.reads, w.killed)
			}
		})
	}
}

func TestAMountIsKilledOnlyForAPageThatNothingElseTakesFromASplice(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*world)
		killed bool
	}{
		"exposed":              {func(*world) {}, true},
		"splices ask":          {func(w *world) { w.shared.splicesLocked.Store(false) }, false},
		"its lease lasts":      {func(w *world) { w.SetLastCall(at(60), 0) }, false},
		"the mount runs again": {func(w *world) { w.KeepPages(file, Pages{Due: at(60), Storable: true}) }, false},
	} {
		inWorld(t, name, func(t *testing.T, w *world) {
			w.put(file, 0, 1, stuck)
			w.runUntil(8)
			c.change(w)
			if w.runUntil(9); w.killed != c.killed {
				t.Errorf("killed: %v", w.killed)
			}
		})
	}
}

func TestAGuardThatWakesWithItsMountLeavesThatItsWriteBacks(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		w.put(file, 0, 1, stuck)
		w.runUntil(3, w.beat)
		w.now = at(60)
		w.runUntil(61, func() {
			if w.now.After(at(60).Add(BeatPause)) {
				w.beat()
			}
		})
		if w.hasRead || w.killed {
			t.Errorf("the queue has been read: %v; killed: %v", w.hasRead, w.killed)
		}
	})
}

func TestWritesThroughThePagesKillNoMountAndKeepNoPage(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		const writers = 3 * maxThreads
		w.written = map[uint64]uint64{}
		for node := range uint64(writers) {
			w.put(node, 219, 1, []page{filling, clean, dirty}[node%3])
			w.put(node, 220, 1, clean)
			w.written[node] = 220
			w.KeepPages(node, Pages{Due: at(3), Storable: true})
		}
		if w.runUntil(10); w.killed || w.duty.reads || w.left(clean)+w.left(dirty) > 0 {
			t.Errorf("%d clean pages and %d dirty ones are left; the queue is still read: %v; killed: %v", w.left(clean), w.left(dirty), w.duty.reads, w.killed)
		}
	})
}

func TestAMountThatRunsKeepsNoPageBeyondAWriteBackThatIsHeldBack(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		w.put(file, 0, 10, stuck)
		w.put(file, 10, 1000, clean)
		w.KeepPages(file, Pages{Due: at(3), Lost: at(7), Storable: true})
		if w.runUntil(8, w.beat); w.left(clean) > 0 || w.killed {
			t.Errorf("%d clean pages are left; killed: %v", w.left(clean), w.killed)
		}
	})
}

func TestLocksOfNoKnownCauseKillAMountOnlyIfNoThreadIsLeftAndItStillDoesNotRun(t *testing.T) {
	for name, c := range map[string]struct {
		locked        uint64
		wakes, killed bool
	}{"few": {locked: maxThreads / 2}, "many": {locked: 2 * maxThreads, killed: true}, "many, but it wakes": {locked: 2 * maxThreads, wakes: true}} {
		inWorld(t, name, func(t *testing.T, w *world) {
			w.put(file, 250, c.locked, stuck)
			w.put(file, 1<<30, 1, clean)
			w.KeepPages(file, Pages{Due: at(3)})
			if w.runUntil(7); c.wakes {
				w.KeepPages(file, Pages{Due: at(90)})
			}
			if w.runUntil(20); w.killed != c.killed || w.left(clean) > 0 && !c.wakes {
				t.Errorf("%d clean pages are left; killed: %v", w.left(clean), w.killed)
			}
		})
	}
}

func TestALoadThatEndsLongAfterTheLastCallKillsNoMount(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		w.put(file, 0, 1, inHand)
		w.runUntil(10)
		w.with(func() { w.pages[file][0] = clean })
		if w.runUntil(11); w.killed || w.left(clean) > 0 {
			t.Errorf("%d pages are left; killed: %v", w.left(clean), w.killed)
		}
	})
}

func TestEverythingGoesOnceTheMountHasEnded(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		w.put(file, 0, 5, inHand)
		w.runUntil(4)
		w.put(dir, 0, 5, dirty)
		w.KeepPages(dir, Pages{Due: at(60), Storable: true})
		w.with(func() { w.runs = true })
		for w.sweeper.end(); w.sweeper.step(dueAt(w.now)) != finished; {
			synctest.Wait()
		}
		if w.left(inHand)+w.left(dirty) > 0 {
			t.Errorf("these pages are left: %v", w.pages)
		}
	})
}

func TestPagesAreTakenAtTheirTimeAndNoSooner(t *testing.T) {
	for name, c := range map[string]struct {
		beat, taken time.Time
	}{"long silent": {at(0), at(3)}, "lately heard": {at(4), at(4).Add(grace)}, "running": {at(7), at(7)}} {
		inWorld(t, name, func(t *testing.T, w *world) {
			w.put(file, 0, 1, clean)
			w.KeepPages(file, Pages{Due: at(3), Lost: at(7)})
			w.shared.beat.Store(dueAt(c.beat))
			const hair = 2 // the lowest bit of a row's time says what it is for
			left := func(now int64) (pages int, next int64) {
				next = w.sweeper.look(now)
				w.sweeper.step(now)
				synctest.Wait()
				return w.left(clean), next
			}
			if pages, next := left(dueAt(c.taken) - hair); pages != 1 || next >= dueAt(c.taken)+hair {
				t.Errorf("just before its time, %d pages are left, and the next look is %d ns late", pages, next-dueAt(c.taken))
			}
			if pages, _ := left(dueAt(c.taken) + hair); pages != 0 {
				t.Error("the page has outlasted its time")
			}
		})
	}
}

func TestARangeIsCutUnlessTheMountHasEnded(t *testing.T) {
	for name, ended := range map[string]bool{"ended": true, "stopped": false} {
		inWorld(t, name, func(t *testing.T, w *world) {
			w.put(file, 0, 1, stuck)
			w.put(file, 1, 1, clean)
			if w.KeepPages(file, Pages{Due: at(3)}); ended {
				w.sweeper.end()
			}
			if w.runUntil(4); (w.mostThreads > 1) == ended || (w.left(clean) > 0) != ended {
				t.Errorf("%d notices have slept, and %d clean pages are left", w.mostThreads, w.left(clean))
			}
		})
	}
}
