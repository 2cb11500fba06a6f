package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/grant"
)

func TestAnIdleMountPollsEachServerOnceASecondAndHearsOfEveryChange(t *testing.T) {
	const dirs, seconds = 24, 20
	shape := sim.Usual()
	shape.Meta, shape.Replicas, shape.Partitions, shape.Lease = 3, 3, 12, 10*time.Second
	sim.Run(t, shape, func(c *sim.Cluster) {
		b, other := bench{c, c.Mounts[0].Client()}, c.Mounts[1]
		expectModes := func(want uint32) {
			for n := range dirs {
				info, err := b.Mounts[0].Stat(fmt.Sprint(n))
				if b.Must(err); info.Mode != want {
					t.Fatalf("directory %d has mode %o; want %o", n, info.Mode, want)
				}
			}
		}
		for n := range dirs {
			b.Must(other.Mkdir(fmt.Sprint(n)))
		}
		expectModes(0o755)
		time.Sleep(5 * time.Second)
		counts := b.count(func() { time.Sleep(seconds * time.Second) })
		if polls := counts[grant.Poll.Name] + counts[grant.Polls.Name]; polls > shape.Meta*(seconds+1) || counts[grant.Polls.Name] == 0 {
			t.Errorf("in %d idle seconds the calls were %v", seconds, counts)
		}
		if counts := b.count(func() { expectModes(0o755) }); counts["Lookup"] > 0 {
			t.Errorf("the cache has lapsed: the calls were %v", counts)
		}
		began := time.Now()
		for n := range dirs {
			b.Must(other.Chmod(fmt.Sprint(n), 0o700))
		}
		if expectModes(0o700); time.Since(began) > grant.PollHold {
			t.Errorf("the recalls took %v of simulated time", time.Since(began))
		}
	})
}
