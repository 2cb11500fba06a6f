package store

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

type countedLock struct {
	sync.Mutex
	times int
}

func (l *countedLock) Lock() {
	l.Mutex.Lock()
	l.times++
}

func TestStepsThatQueueBehindOneRunInOrderAndInOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock, release := new(countedLock), make(chan struct{})
		c := combiner{lock: lock}
		go c.do(t.Context(), func() { <-release })
		var order []int
		for i := range 3 {
			synctest.Wait()
			c.post(func() { order = append(order, 2*i) })
			go c.do(t.Context(), func() { order = append(order, 2*i+1) })
		}
		synctest.Wait()
		close(release)
		synctest.Wait()
		if !slices.Equal(order, []int{0, 1, 2, 3, 4, 5}) || lock.times != 2 {
			t.Errorf("the steps ran as %v, and the lock was taken %d times", order, lock.times)
		}
		ran := false
		c.post(func() { ran = true })
		if !ran {
			t.Error("a lone step did not run at once")
		}
	})
}

func TestEveryStepOfACrowdHasRunOnceWhenItsCallReturns(t *testing.T) {
	const callers, each = 3 * crowdedSteps, 50
	c, total := combiner{lock: new(sync.Mutex)}, 0
	var crowd sync.WaitGroup
	for range callers {
		crowd.Go(func() {
			own := 0
			for i := range each {
				c.post(func() { own++ })
				c.do(t.Context(), func() { own, total = own+1, total+1 })
				if own != 2*(i+1) {
					t.Errorf("%d of %d steps have run", own, 2*(i+1))
					return
				}
			}
		})
	}
	crowd.Wait()
	if total != callers*each {
		t.Errorf("%d of %d steps were counted", total, callers*each)
	}
}
