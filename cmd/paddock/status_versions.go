package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// askVersions fills in the version of each server that is up, and answers in time.
func (c *console) askVersions(ctx context.Context, s *status) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	var group sync.WaitGroup
	for i := range s.Servers {
		if server := &s.Servers[i]; server.Up {
			group.Go(func() {
				if reply, err := api.GetBuild.Call(ctx, c.pool.To(server.Addr), &wire.Empty{}); err == nil {
					server.Version, server.Level = reply.Build, reply.Level
				}
			})
		}
	}
	group.Wait()
}

// describeVersions names the nodes only if they differ.
func (s *status) describeVersions(w io.Writer) {
	nodes := map[string][]string{}
	for _, server := range s.Servers {
		nodes[server.Version] = append(nodes[server.Version], server.Name)
	}
	for _, m := range s.Mounts {
		if m.State == stateLive {
			nodes[m.Version] = append(nodes[m.Version], printable(m.Name))
		}
	}
	delete(nodes, "")
	for _, version := range slices.Sorted(maps.Keys(nodes)) {
		fmt.Fprint(w, "Version: ", printable(version))
		if len(nodes) > 1 {
			fmt.Fprint(w, " on ", someOf(nodes[version]))
		}
		fmt.Fprintln(w)
	}
}
