package main

import (
	"context"
	"sync"

	"github.com/paddockfs/paddock/internal/net/speed"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// askSpeeds returns the reading of each server, or nil for one that does not answer in time.
func (c *console) askSpeeds(ctx context.Context, servers []serverStatus) []*speed.Reading {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	readings := make([]*speed.Reading, len(servers))
	var group sync.WaitGroup
	for i := range servers {
		if addr := servers[i].Addr; servers[i].Up {
			group.Go(func() { readings[i], _ = speed.Get.Call(ctx, c.pool.To(addr), &wire.Empty{}) })
		}
	}
	group.Wait()
	return readings
}

// noteSlowServers compares each server with the others of its kind.
func (s *status) noteSlowServers(readings []*speed.Reading) {
	for i, own := range readings {
		var others []speed.Reading
		for j, other := range readings {
			if other != nil && j != i && s.Servers[j].Role == s.Servers[i].Role {
				others = append(others, *other)
			}
		}
		if own != nil {
			s.Servers[i].Slow = own.WhySlow(others)
		}
	}
}
