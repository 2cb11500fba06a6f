package host

import (
	"context"
	"errors"
	"fmt"

	"github.com/paddockfs/paddock"
)

// errRestart ends a node whose disk must be judged again.
var errRestart = errors.New("the store is starting again")

// An order is an operator's word on what a disk is, or is to become, which no start could find out for itself.
// The host starts a new node, which takes it into account when it judges the disk.
type order struct {
	// One of these is set.
	found   *foundRequest
	restore *restoreRequest
	load    *loadRequest
	done    chan error
}

// A loadRequest replaces the databases with some partitions of a backup. The disk is then an old copy like any other.
type loadRequest struct {
	backup     uint64
	partitions []paddock.Partition
}

// obey returns once the witnesses have the mark of the start that carried out the order, or have judged the disk that it loaded.
func (h *Host) obey(ctx context.Context, o *order) error {
	o.done = make(chan error, 1)
	if !h.pending.CompareAndSwap(nil, o) {
		return fmt.Errorf("%s is still carrying out an earlier format, restore or salvage: %w", h.Name, paddock.ErrBusy)
	}
	n := h.node.Load()
	n.post(n.heedOrders)
	select {
	case err := <-o.done:
		return err
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
}

// heedOrders runs at each tick too, since an order may come between two nodes.
func (n *node) heedOrders() {
	if o := n.pending.Load(); o != nil && o != n.order {
		n.restarting = true
	}
}

// answerOrder does nothing if the node had none, or has answered it.
func (n *node) answerOrder(err error) {
	if n.pending.CompareAndSwap(n.order, nil) {
		n.order.done <- err
	}
}
