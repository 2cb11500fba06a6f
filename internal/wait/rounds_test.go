package wait

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestCallersShareARoundThatBeginsAfterTheyCame(t *testing.T) {
	const callers = 1000
	var rounds Rounds[int, []int]
	var count atomic.Int64
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			if !slices.Contains(rounds.Join(func(items []int) []int {
				count.Add(1)
				time.Sleep(10 * time.Millisecond)
				return items
			}, caller), caller) {
				t.Errorf("caller %d got a round that had begun without it", caller)
			}
		})
	}
	if all.Wait(); count.Load() > callers/2 {
		t.Errorf("there were %d rounds", count.Load())
	}
}
