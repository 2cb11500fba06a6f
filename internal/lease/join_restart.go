package lease

import (
	"cmp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A node's tasks outlive its mount's process. So a process that is started automatically rejoins in the name of the last one,
// and the transaction that would admit it first looks whether that one was fenced.

// A Predecessor is the last epoch under which a mount's process took changes. That process must have ended, since its successor shares its nonce.
type Predecessor struct {
	Epoch paddock.Epoch
	Nonce uint64
	Fence api.FenceNumber
	// Left says that it gave the epoch back before any fence, which the servers remember only for rememberFor.
	Left bool
}

// AsPredecessor returns what a restart needs of this lease.
func (l *Lease) AsPredecessor() Predecessor {
	return Predecessor{Epoch: l.Epoch(), Nonce: l.nonce, Fence: l.granted.Fence}
}

func (p *Predecessor) succeed(join *api.JoinRequest) {
	if join.Restart, join.Fence = true, p.Fence; !p.Left {
		join.Follows, join.Nonce = p.Epoch, p.Nonce
	}
}

// inheritsHold reports whether anything but the mount itself has ended the epoch that a restart follows, or has fenced its name since.
func inheritsHold(tx kv.Tx, next *schema.Epoch, known api.FenceNumber) bool {
	if known < fenceNumber(tx, next.Name) {
		return true
	}
	if next.Follows == 0 {
		return false
	}
	last := schema.GetEpoch(tx, next.Follows)
	if last == nil || last.Nonce != next.Nonce {
		return true
	}
	latest := schema.GetEpoch(tx, paddock.Epoch(kv.Counter(tx.Get(schema.LatestEpochKey(next.Holder, next.Name)))))
	endedItself := last.Reason == reasonLeft || last.Reason == reasonReplaced
	return cmp.Or(latest, last).Nonce != next.Nonce || last.State != schema.Live && !endedItself
}

// WasReplaced reports whether a later process of the same mount, or another mount of its name, ended an epoch that has this reason.
func WasReplaced(reason string) bool { return reason == reasonReplaced }
