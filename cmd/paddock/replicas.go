package main

import (
	"fmt"

	"github.com/paddockfs/paddock/internal/cluster"
)

// farmReplicas lets one replica be slow or down while the rest still commit without witnesses.
const farmReplicas = 5

// minority returns how many of some voters can be lost.
func minority(voters int) int { return (voters - 1) / 2 }

// defaultReplicas is enough to outlast the loss of any minority of the metadata servers.
func defaultReplicas(servers int) int { return max(min(servers, farmReplicas), 2*minority(servers)+1) }

// lossLimit says how many metadata servers may be lost, or nothing if that is any minority of them.
func lossLimit(servers, replicas int) string {
	if minority(replicas) >= minority(servers) {
		return ""
	}
	return fmt.Sprintf("with %d replicas of each partition, the filesystem outlasts the loss of %d of its %d metadata servers at once, and not of any minority.",
		replicas, minority(replicas), servers)
}

// lossLimit goes by the partition with the fewest replicas, of those that have been heard of.
func (s *status) lossLimit() string {
	servers := 0
	for _, server := range s.Servers {
		if server.Role == cluster.RoleMeta && !server.Draining {
			servers++
		}
	}
	replicas := servers
	for _, p := range s.Partitions {
		if len(p.Replicas) > 0 {
			replicas = min(replicas, len(p.Replicas))
		}
	}
	limit := lossLimit(servers, replicas)
	if limit != "" && s.GrowthHeldUp != "" {
		limit += " Partitions get no more replicas, since " + s.GrowthHeldUp + "."
	}
	return limit
}
