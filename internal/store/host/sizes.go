package host

import (
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/store/host/roster"
)

// measureReplicas keeps the last size of one that cannot be measured.
func (n *node) measureReplicas() {
	for p := range n.slots {
		if bytes, err := n.disk.State.EstimateDiskUsage(raftlog.StateSpan(paddock.Partition(p))); err == nil {
			n.slots[p].stateBytes.Store(int64(bytes))
		}
	}
}

func (n *node) replicaSizes() []int64 {
	sizes := make([]int64, len(n.slots))
	for p := range n.slots {
		sizes[p] = n.slots[p].stateBytes.Load()
	}
	return sizes
}

// OverfilledBy names a server that has no room for the replicas that r gives it and it lacks, if there is one. They count twice, since compactions need as much again.
func (s *Status) OverfilledBy(r *roster.Roster) string {
	needs := map[string]int64{}
	for p, place := range r.Placement {
		for _, id := range place {
			if name := r.NameOf(id); !slices.Contains(s.Partitions[p].Replicas, name) {
				needs[name] += 2 * s.sizes[p]
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(needs)) {
		if s.spareBytes[name] <= needs[name] {
			return name
		}
	}
	return ""
}

// mayHaveOtherReplicas is for a server whose disk cannot say.
func (h *Host) mayHaveOtherReplicas(others []string) bool {
	return h.Founding.Replicas() > 1 || h.ReplicasGrow && len(others) > 0
}
