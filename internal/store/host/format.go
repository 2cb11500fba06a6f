package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// ErrFormatted is why Format refuses servers that have, or have had, a filesystem.
var ErrFormatted = errors.New("this filesystem has been formatted already")

func hasRun(name string) error {
	return fmt.Errorf("%w, and %s has run in it on another disk; mount that one", ErrFormatted, name)
}

// Format founds a filesystem on the founders at those addresses. It waits until ctx ends for all of them, since any may have one already.
// If it is cut short it may be run again, and then founds the same filesystem on the rest.
func Format(ctx context.Context, pool *wire.Pool, founders []string) error {
	var all []survivor
	err := persist(ctx, func() (err error) {
		all, err = askAll(ctx, pool, founders)
		return cmp.Or(err, checkJudged(all))
	})
	if err != nil {
		return err
	}
	var founding uint64
	var blank []survivor
	for _, s := range all {
		founding = cmp.Or(founding, s.Founding)
		switch {
		case s.Mark != 0:
		case s.HighWater.Mark != 0 || slices.ContainsFunc(all, func(other survivor) bool { return other.Heard[s.Name] != 0 }):
			return hasRun(s.Name)
		default:
			blank = append(blank, s)
		}
	}
	if len(blank) == 0 {
		return ErrFormatted
	}
	request := &foundRequest{cmp.Or(founding, uint64(witness.NewFounding()))}
	return orderAll(ctx, pool, blank, orderFound, func(survivor) *foundRequest { return request })
}

// Found makes this server one of the founders of a new filesystem, unless it or any witness knows of another.
func (h *Host) Found(ctx context.Context, founding witness.Founding) error {
	return h.obey(ctx, &order{found: &foundRequest{uint64(founding)}})
}

// mayFound follows the asking of the witnesses.
func (n *node) mayFound(found past) error {
	switch {
	case n.Origin().Conflicts(witness.Founding(n.order.found.Founding)):
		return ErrFormatted
	case found.mark == 0 && (n.panel.Highest() != 0 || n.highWater.Load().Mark != 0 || n.behind):
		return hasRun(n.Name)
	}
	return nil
}

func (n *node) foundReplicas(batch *pebble.Batch) error {
	self := n.Founding.IDOf(n.Name)
	for i := range n.slots {
		if p := paddock.Partition(i); n.Founding.Places(p, self) {
			batch.Set(raftlog.SlotKey(p), disk.Encode(disk.Numbers{self.FoundingReplica()}), nil)
		}
	}
	return n.panel.Own.Learn(n.ctx, witness.Founding(n.order.found.Founding), 0)
}
