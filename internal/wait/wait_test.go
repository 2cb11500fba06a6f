package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWaitEndsWithItsTimeOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if !For(ctx, 2*time.Second) || time.Since(began) != 2*time.Second {
			t.Errorf("a wait of 2s failed, or took %v", time.Since(began))
		}
		if Until(ctx, began.Add(time.Hour)) || time.Since(began) != 3*time.Second {
			t.Errorf("a wait beyond its context succeeded, or ended after %v", time.Since(began))
		}
		if For(ctx, 0) {
			t.Error("an empty wait did not notice that its context had ended")
		}
	})
}

func TestRingsThatWereNotHeardCountAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		bell := NewBell()
		bell.Ring()
		bell.Ring()
		if first, second := bell.Await(ctx), bell.Await(ctx); !first || second {
			t.Errorf("heard the first ring: %v; heard the second: %v", first, second)
		}
	})
}

func TestLoopsThatTickWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		woken := make(chan time.Time, 2)
		for range 2 {
			go func() {
				Tick(t.Context(), time.Hour)
				Tick(t.Context(), time.Hour)
				woken <- time.Now()
			}()
			time.Sleep(time.Millisecond)
		}
		if first, second := <-woken, <-woken; !first.Equal(second) {
			t.Errorf("they woke %v apart", second.Sub(first))
		}
	})
}
