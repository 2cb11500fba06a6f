package host

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAllOfAServersHashingTakesAFixedShareOfOneProcessor(t *testing.T) {
	for awaited, want := range map[bool]time.Duration{false: 8 * time.Second, true: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pace, began := newHashPace(), time.Now()
			var replicas sync.WaitGroup
			for range 10 {
				replicas.Go(func() {
					for range 100 {
						pace.slice(t.Context(), awaited, func() bool { time.Sleep(time.Millisecond); return true })
					}
				})
			}
			if replicas.Wait(); time.Since(began) != want {
				t.Errorf("a second of hashing took %v, and not %v", time.Since(began), want)
			}
		})
	}
}
