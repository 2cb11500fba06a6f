package sim

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	past "github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/kv"
)

// TestTheCostOfTakingASnapshot reports, in virtual time, how long a snapshot takes under load and what it does to the writers.
func TestTheCostOfTakingASnapshot(t *testing.T) {
	const writers, takes = 48, 12
	for _, partitions := range []int{4, 16} {
		shape := Usual()
		shape.Partitions = partitions
		Run(t, shape, func(c *Cluster) {
			var working sync.WaitGroup
			var stopped atomic.Bool
			var mu sync.Mutex
			var waits []time.Duration
			for w := range writers {
				c.Must(c.Mounts[0].Mkdir(fmt.Sprint(w)))
			}
			for w := range writers {
				working.Go(func() {
					m := c.Mounts[w%2]
					for n := 0; !stopped.Load(); n++ {
						began, dir := time.Now(), fmt.Sprint(w)
						if w%4 == 0 { // these keep a transaction prepared in some partition
							dir = fmt.Sprint(w, "/d", n)
							c.Must(m.Mkdir(dir))
						}
						c.Must(m.WriteFile(dir+"/draft", []byte("frame")))
						c.Must(m.Rename(dir+"/draft", fmt.Sprint(w, "/", n), 0))
						mu.Lock()
						waits = append(waits, time.Since(began))
						mu.Unlock()
					}
				})
			}
			report := func(what string) {
				mu.Lock()
				defer mu.Unlock()
				slices.Sort(waits)
				t.Logf("COST %d partitions, %s: %d files, median %v, slowest %v", partitions, what, len(waits), waits[len(waits)/2], waits[len(waits)-1])
				waits = nil
			}
			time.Sleep(time.Second)
			report("warming up")
			time.Sleep(time.Second)
			report("no snapshot")
			for range takes {
				began, attempts := time.Now(), 0
				c.Tamper(paddock.Control, func(tx kv.Tx) {
					attempts++
					past.Take(tx, partitions)
				})
				t.Logf("COST a snapshot took %v and %d attempts", time.Since(began), attempts)
				time.Sleep(200 * time.Millisecond)
			}
			report("snapshots")
			stopped.Store(true)
			working.Wait()
		})
	}
}
