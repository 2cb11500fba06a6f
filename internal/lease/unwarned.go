package lease

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// A fence that comes before the lease has run out finds the mount unwarned: its kernel may still have pages.
// So its delegations stand, as shared ones, for a lease after the fence. Each quarter of that is stored, and the next leader counts on.

const quartersPerLease = 4

func isUnwarned(reason string) bool { return reason != reasonExpired && reason != reasonLeft }

// resumeUnwarned is for an epoch that an earlier term has fenced. The caller holds t.mu.
func (t *term) resumeUnwarned(e paddock.Epoch, record *schema.Epoch) {
	if isUnwarned(record.Reason) && record.SilentQuarters < quartersPerLease && !t.closed {
		t.fences.Go(func() { t.outlastDelegations(e, time.Duration(record.LeaseNanoseconds), record.SilentQuarters) })
	}
}

func (t *term) outlastDelegations(e paddock.Epoch, lease time.Duration, quarters uint8) {
	for quarters < quartersPerLease && wait.For(t.ctx, max(lease, t.Length)/quartersPerLease) {
		if quarters++; quarters == quartersPerLease && !insist(t.ctx, func() error { return t.voidDelegations(e) }) {
			return
		}
		insist(t.ctx, func() error { return t.noteQuarters(e, quarters) })
	}
}

func (t *term) noteQuarters(e paddock.Epoch, quarters uint8) error {
	return t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		if record := schema.GetEpoch(tx, e); record != nil && record.SilentQuarters < quarters {
			record.SilentQuarters = quarters
			schema.Put(tx, schema.EpochKey(e), record)
		}
		return nil
	})
}

func (t *term) voidDelegations(e paddock.Epoch) error {
	var group errgroup.Group
	for p := range paddock.Partition(t.DB.Partitions()) {
		group.Go(func() error {
			return t.DB.Update(t.ctx, p, func(tx kv.Tx) error {
				schema.Put(tx, schema.StandingKey(p, e), &schema.Standing{Fenced: true})
				return nil
			})
		})
	}
	return group.Wait()
}
