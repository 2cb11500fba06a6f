package host

import "github.com/paddockfs/paddock"

// measureReplicas keeps the last size of one that cannot be measured.
func (n *node) measureReplicas() {
	for p := range n.slots {
		if bytes, err := n.disk.State.EstimateDiskUsage(stateSpan(paddock.Partition(p))); err == nil {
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
