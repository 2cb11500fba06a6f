package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/sim"
)

// runHolding is run for mounts that do not resume by themselves.
func runHolding(t *testing.T, test func(bench)) {
	shape := sim.Usual()
	shape.Meta, shape.Replicas, shape.Partitions, shape.Patience, shape.Hold = 1, 1, 1, time.Minute, true
	sim.Run(t, shape, func(c *sim.Cluster) { test(bench{c, c.Mounts[0].Client()}) })
}

func TestARejoinThatWaitsIsOverruledOnlyByALaterFence(t *testing.T) {
	for _, c := range []struct{ before, meanwhile, restart bool }{
		{true, true, false}, {true, true, true}, {false, true, false}, {true, false, false}, {true, false, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runHolding(t, func(b bench) {
				epoch, mend := b.client.Epoch(), b.Net.Isolate("mount1")
				if c.before {
					b.Must(b.Fence(epoch))
				}
				rejoined := make(chan error)
				go func() { rejoined <- b.client.Rejoin(b.Context()) }()
				time.Sleep(time.Second)
				if c.meanwhile {
					b.Must(b.Fence(epoch))
				}
				if c.restart {
					b.Metas[0].Kill()()
				}
				mend()
				if err := <-rejoined; errors.Is(err, paddock.ErrFenced) != c.meanwhile || b.client.Held() != c.meanwhile {
					b.Fatalf("the rejoin gave %v", err)
				}
				b.Must(b.client.Rejoin(b.Context()))
				b.Must(b.Mounts[0].WriteFile("f", noise(1)))
			})
		})
	}
}
