package wait_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock/internal/wait"
)

func TestTheWorkerThatFinishedLastGetsTheNextTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hired, latest atomic.Int32
		workers := wait.Workers[chan struct{}]{MaxIdle: 2, Start: func() func(chan struct{}) {
			number := hired.Add(1)
			return func(end chan struct{}) {
				latest.Store(number)
				<-end
			}
		}}
		give := func(want int32) chan struct{} {
			end := make(chan struct{})
			workers.Give(end)
			if synctest.Wait(); latest.Load() != want {
				t.Errorf("worker %d got the task, and not %d", latest.Load(), want)
			}
			return end
		}
		for _, end := range []chan struct{}{give(1), give(2), give(3)} {
			close(end)
			synctest.Wait()
		}
		busy := []chan struct{}{give(2), give(1), give(4)} // the third was one idle worker too many
		close(busy[0])
		close(busy[1])
		var closed atomic.Bool
		go func() {
			workers.Close()
			closed.Store(true)
		}()
		if synctest.Wait(); closed.Load() {
			t.Error("Close returned before a task was done")
		}
		close(busy[2])
		if synctest.Wait(); !closed.Load() {
			t.Error("Close has not returned")
		}
	})
}

func TestAWaveOfTasksBesideManyOthersHiresNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hired atomic.Int32
		workers := wait.Workers[chan struct{}]{MaxIdle: 2, Start: func() func(chan struct{}) {
			hired.Add(1)
			return func(end chan struct{}) { <-end }
		}}
		defer workers.Close()
		give := func(tasks int) chan struct{} {
			end := make(chan struct{})
			for range tasks {
				workers.Give(end)
			}
			synctest.Wait()
			return end
		}
		defer close(give(50))
		for range 3 {
			close(give(50))
			synctest.Wait()
		}
		if hired.Load() != 100 {
			t.Errorf("%d workers were hired for 100 tasks at once", hired.Load())
		}
	})
}
