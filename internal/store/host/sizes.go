package host

import (
	"maps"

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

// Room returns what the servers have said of their disks.
func (s *Status) Room() *roster.Room {
	room := &roster.Room{Spare: maps.Clone(s.spareBytes), Slack: s.slackBytes, Sizes: s.sizes}
	for _, p := range s.Partitions {
		room.Holders = append(room.Holders, p.Replicas)
	}
	return room
}

// mayHaveOtherReplicas is for a server whose disk cannot say.
func (h *Host) mayHaveOtherReplicas(others []string) bool {
	return h.Founding.Replicas() > 1 || h.ReplicasGrow && len(others) > 0
}
