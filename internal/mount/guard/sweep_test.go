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

// A kernel has the pages of one file. A notice drops them in order, and sleeps at a locked one until the mount runs or is killed.
type kernel struct {
	mu       sync.Mutex
	locked   map[uint64]bool // by index, for each page that it has
	unlocked chan struct{}
	killed   bool
	acls     int // notices
}

func (k *kernel) invalidate(node uint64, pages span) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if node == dir && pages == (span{}) {
		k.acls++
	}
	var held []uint64
	if pages.to-pages.from == 1 {
		held = []uint64{pages.from}
	} else if node == file {
		held = slices.DeleteFunc(slices.Collect(maps.Keys(k.locked)), func(index uint64) bool { return index < pages.from || index >= pages.to })
		slices.Sort(held)
	}
	for _, index := range held {
		if k.locked[index] {
			k.mu.Unlock()
			<-k.unlocked
			k.mu.Lock()
		}
		delete(k.locked, index)
	}
}

func (k *kernel) kill() {
	k.killed = true
	close(k.unlocked)
}

func newPair(t *testing.T, locked map[uint64]bool) (*Table, *sweeper, *kernel, *int) {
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
	k, rings := &kernel{locked: locked, unlocked: make(chan struct{})}, new(int)
	return &Table{shared: memory, ring: func() { *rings++ }}, newSweeper(memory, k.invalidate, k.kill), k, rings
}

func at(seconds int) time.Time { return origin.time.Add(time.Duration(seconds) * time.Second) }

func TestOnlyWhatIsDueIsTakenAndOnlyAnEarlierTimeWakesTheGuard(t *testing.T) {
	table, s, k, rings := newPair(t, map[uint64]bool{0: false})
	expect := func(now, acls, pages, rung int) {
		t.Helper()
		s.look(dueAt(at(now)) + 1)
		if s.running.Wait(); k.acls != acls || len(k.locked) != pages || *rings != rung {
			t.Fatalf("at %d s there have been %d notices for ACLs and %d rings, and %d pages are left", now, k.acls, *rings, len(k.locked))
		}
	}
	expect(0, 0, 1, 0)
	table.KeepPages(file, Harmless, at(5))
	expect(1, 0, 1, 1)
	table.KeepPages(file, Harmless, at(9))
	table.KeepACLs(dir, at(6))
	expect(5, 0, 1, 1)
	expect(6, 1, 1, 1)
	table.KeepACLs(dir, at(7))
	table.Remove(dir)
	expect(8, 1, 1, 2)
	table.Spare(at(10), at(0))
	expect(9, 1, 1, 2)
	expect(10, 1, 0, 2)

	k.locked[0] = false
	s.resume()
	expect(11, 1, 0, 2)
}

func TestRowsThatHaveBeenTakenAreUsedAgain(t *testing.T) {
	table, s, _, _ := newPair(t, nil)
	table.KeepACLs(file, at(2))
	for node := range uint64(10 * fewRows) {
		table.KeepACLs(100+node, at(0))
		s.look(dueAt(at(1)))
	}
	if used := table.shared.used.Load(); used > 2*fewRows || !table.Keeps(file) {
		t.Errorf("%d rows are used, and the file is kept: %v", used, table.Keeps(file))
	}
}

func TestPagesBeyondLockedOnesAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pages, locked := map[uint64]bool{everyPage.to - 1: false}, 0
		for _, first := range []uint64{0, 250, 1 << 30} {
			for index := first; index < first+100; index++ {
				if pages[index] = index%3 != 2; pages[index] {
					locked++
				}
			}
		}
		table, s, k, _ := newPair(t, pages)
		table.KeepPages(file, Harmless, at(0))
		s.look(never)
		time.Sleep(time.Minute)
		synctest.Wait()
		if len(k.locked) != locked || k.killed || len(s.notices) > 2*locked {
			t.Errorf("%d pages are left, of which %d are locked; %d notices sleep; killed: %v", len(k.locked), locked, len(s.notices), k.killed)
		}
		close(k.unlocked)
		if s.running.Wait(); len(k.locked) > 0 {
			t.Errorf("%d pages outlasted their locks", len(k.locked))
		}
	})
}

func TestAMountIsKilledOnlyIfNoNoticeIsLeftAndItStillDoesNotRun(t *testing.T) {
	for _, wakes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pages := map[uint64]bool{}
			for index := range uint64(100) {
				pages[index] = true
			}
			table, s, k, _ := newPair(t, pages)
			s.notices = make(chan struct{}, 50)
			table.KeepPages(file, Harmless, at(0))
			s.look(never)
			if time.Sleep(patience / 2); wakes {
				table.KeepPages(file, Harmless, at(9))
				time.Sleep(time.Minute)
				close(k.unlocked)
			}
			if s.running.Wait(); k.killed == wakes || len(k.locked) > 0 {
				t.Errorf("woke: %v, killed: %v, and %d pages are left", wakes, k.killed, len(k.locked))
			}
		})
	}
}

func TestAMountIsKilledForOneLockedPageOnlyIfThatIsExposedAndItsTimeIsUp(t *testing.T) {
	for name, c := range map[string]struct {
		pages                                Pages
		locked, spared, beats, wakes, killed bool
	}{
		"exposed":              {pages: Exposed, locked: true, killed: true},
		"exclusive":            {pages: Exclusive, locked: true, killed: true},
		"harmless":             {pages: Harmless, locked: true},
		"dropped at once":      {pages: Exposed},
		"its lease lasts":      {pages: Exposed, locked: true, spared: true},
		"the mount beats":      {pages: Exposed, locked: true, beats: true},
		"the mount runs again": {pages: Exposed, locked: true, wakes: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table, s, k, _ := newPair(t, map[uint64]bool{0: c.locked})
				if table.KeepPages(file, c.pages, at(0)); c.spared {
					table.shared.mortal.Store(never)
				}
				if c.beats {
					table.shared.beat.Store(now() + int64(time.Hour)) // the guard's clock is not the test's
				}
				s.look(never)
				if time.Sleep(patience / 2); c.wakes {
					table.KeepPages(file, c.pages, at(9))
				}
				time.Sleep(time.Minute)
				synctest.Wait()
				if k.killed != c.killed {
					t.Errorf("killed: %v", k.killed)
				}
				if table.RemovePages(file); !k.killed {
					close(k.unlocked)
				}
				s.running.Wait()
			})
		})
	}
}

func TestARangeIsCutUnlessTheMountHasEndedOrItsKillWouldComeInTime(t *testing.T) {
	for name, c := range map[string]struct {
		pages      Pages
		mortal     int64
		ended, cut bool
	}{
		"ended":               {pages: Harmless, ended: true},
		"exclusive":           {pages: Exclusive, mortal: never},
		"exclusive, but late": {pages: Exclusive, cut: true},
		"lapsed":              {pages: Exposed, mortal: never, cut: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table, s, k, _ := newPair(t, map[uint64]bool{0: true, 1: false})
				table.KeepPages(file, c.pages, at(0))
				table.shared.mortal.Store(c.mortal)
				s.ended.Store(c.ended)
				s.look(never)
				time.Sleep(patience / 2)
				synctest.Wait()
				if cut := len(s.notices) > 1; cut != c.cut {
					t.Errorf("%d notices sleep", len(s.notices))
				}
				close(k.unlocked)
				if s.running.Wait(); len(k.locked) > 0 {
					t.Errorf("%d pages are left", len(k.locked))
				}
			})
		})
	}
}
