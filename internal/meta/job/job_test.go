package job

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

type rig struct {
	*Job[int]
	mu   sync.Mutex
	back []int
}

func inJob(t *testing.T, test func(*testing.T, *rig)) {
	storetest.Bubble(t, func(t *testing.T) {
		r := &rig{}
		r.Job = Begin(t.Context(), &Board{log: slog.New(slog.DiscardHandler)}, Config[int]{Doing: "work", Name: func(i int) string { return fmt.Sprint("item ", i) },
			Again: func(items ...int) {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.back = append(r.back, items...)
			}})
		defer r.End()
		test(t, r)
	})
}

// after returns the items that are given back in so long.
func (r *rig) after(d time.Duration) (back []int) {
	time.Sleep(d)
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	back, r.back = r.back, nil
	slices.Sort(back)
	return back
}

func TestAnItemThatFailsIsNamedAndTriedEverLessOftenUntilItSucceeds(t *testing.T) {
	inJob(t, func(t *testing.T, r *rig) {
		r.Do([]int{1, 2, 3}, func() ([]kv.Failure[int], error) { return []kv.Failure[int]{{Item: 2, Err: paddock.ErrCorrupt}}, nil })
		if r.after(2 * time.Second); len(r.board.Stuck()) > 0 {
			t.Error("one failure made an item stuck")
		}
		r.Note(paddock.ErrCorrupt, 2)
		tries, last, longest := 0, time.Now(), time.Duration(0)
		for range 3600 {
			if s := r.board.Stuck(); len(s) != 1 || s[0].Items != 1 || s[0].Item != "item 2" || s[0].Error != paddock.ErrCorrupt.Error() {
				t.Fatalf("stuck: %+v", s)
			}
			for _, item := range r.after(time.Second) {
				tries, longest, last = tries+1, max(longest, time.Since(last)), time.Now()
				r.Note(paddock.ErrCorrupt, item)
			}
		}
		if tries < 48 || tries > 66 || longest > mostLastingRest*5/4+time.Second {
			t.Errorf("%d tries in an hour, up to %v apart", tries, longest)
		}
		if r.tryAgain(0); len(r.board.Stuck()) > 0 || !slices.Equal(r.after(0), []int{2}) || len(r.after(time.Hour)) > 0 {
			t.Error("after a repair, the item is not given back just once")
		}
	})
}

func TestItemsWaitForAnAbsentServerWithoutBeingTried(t *testing.T) {
	inJob(t, func(t *testing.T, r *rig) {
		var isUp atomic.Bool
		var looks atomic.Int64
		for item := range 3 {
			r.Note(fmt.Errorf("wrapped: %w", &Away{Who: "b1", IsBack: func(context.Context) bool { looks.Add(1); return isUp.Load() }}), item)
		}
		if back, s := r.after(time.Minute), r.board.Stuck(); len(back) > 0 || looks.Load() != 60 || len(s) != 1 || s[0].Items != 3 || !r.IsAside(1) {
			t.Fatalf("%v came back after %d looks, and these are stuck: %+v", back, looks.Load(), s)
		}
		isUp.Store(true)
		if back, s := r.after(absentAfter), r.board.Stuck(); !slices.Equal(back, []int{0, 1, 2}) || len(s) > 0 || r.IsAside(1) {
			t.Errorf("%v came back, and these are stuck: %+v", back, s)
		}
	})
}

func TestAnOutageOrAnAttemptIsStuckOnlyIfItLasts(t *testing.T) {
	for name, work := range map[string]func() error{
		"outage":  func() error { return paddock.ErrUnavailable },
		"attempt": func() error { time.Sleep(StuckAfter + 2*time.Second); return paddock.ErrUnavailable },
	} {
		inJob(t, func(t *testing.T, r *rig) {
			var isMended atomic.Bool
			done := make(chan bool)
			go func() {
				done <- r.Insist(7, func() error {
					if isMended.Load() {
						return nil
					}
					return work()
				})
			}()
			r.after(StuckAfter - time.Second)
			early := r.board.Stuck()
			r.after(2 * time.Second)
			late := r.board.Stuck()
			if isMended.Store(true); !<-done || len(early) > 0 || len(late) != 1 || late[0].Item != "item 7" || len(r.board.Stuck()) > 0 {
				t.Errorf("%s: stuck at first: %+v, then: %+v, and at last: %+v", name, early, late, r.board.Stuck())
			}
		})
	}
}
