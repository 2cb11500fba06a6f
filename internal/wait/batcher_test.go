package wait

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsWithinAPauseShareABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var sizes []int
		failure := errors.New("the outcome")
		b := Batcher[int]{Pause: time.Second, Most: 8, Do: func(_ context.Context, items []int) error {
			mu.Lock()
			defer mu.Unlock()
			sizes = append(sizes, len(items))
			return failure
		}}
		began := time.Now()
		if err := b.Join(t.Context(), 0); err != failure || time.Since(began) > 0 {
			t.Fatalf("a call that came alone gave %v after %v", err, time.Since(began))
		}
		var calls sync.WaitGroup
		for i := range 10 {
			calls.Go(func() {
				if err := b.Join(t.Context(), i); err != failure {
					t.Errorf("a call gave %v", err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		calls.Wait()
		if slices.Sort(sizes); !slices.Equal(sizes, []int{1, 2, 8}) {
			t.Errorf("the batches had %v items", sizes)
		}
	})
}

func TestABatchEndsWithItsLastCallerAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan time.Time, 1)
		b := Batcher[bool]{Pause: time.Second, Most: 8, Do: func(ctx context.Context, hangs []bool) error {
			if hangs[0] {
				<-ctx.Done()
				ended <- time.Now()
			}
			return ctx.Err()
		}}
		join := func(hangs bool, patience time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if err := b.Join(ctx, hangs); (err != nil) != hangs {
				t.Errorf("a call gave %v", err)
			}
		}
		began := time.Now()
		join(false, time.Second)
		join(true, 0) // its batch is given up before it begins
		var calls sync.WaitGroup
		calls.Go(func() { join(true, time.Minute) })
		calls.Go(func() { join(true, time.Hour) })
		time.Sleep(2 * time.Second)
		join(false, 2*time.Second)
		calls.Wait()
		if took := (<-ended).Sub(began); took != time.Hour {
			t.Errorf("the work ended after %v", took)
		}
	})
}
