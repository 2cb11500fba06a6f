package lease

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const maxNameBytes = 1024

func (t *term) join(ctx context.Context, request *api.JoinRequest) (*api.JoinReply, error) {
	peer := wire.PeerOf(ctx)
	switch {
	case request.Name == "" || max(len(request.Name), len(request.Build)) > maxNameBytes || request.Purpose > schema.ForCheck:
		return nil, fmt.Errorf("malformed request to join: %w", syscall.EINVAL)
	case request.Purpose != schema.ForMount && peer.Role == paddock.RoleMount:
		return nil, fmt.Errorf("%s may only join as a mount: %w", peer.Name, paddock.ErrDenied)
	case t.crowdsList(peer.Name, request.Name):
		return nil, fmt.Errorf("%s has too many mounts: %w", peer.Name, syscall.EUSERS)
	}
	record := &schema.Epoch{Name: request.Name, Build: request.Build, Holder: peer.Name, Purpose: request.Purpose, Nonce: request.Nonce, LeaseNanoseconds: int64(t.Length),
		Follows: request.Follows, Level: request.Level}
	admitted, err := t.admitInTurn(ctx, record, request)
	for err == nil && admitted.epoch == 0 && !admitted.held {
		// Until its fence is recorded, the earlier mount could undo what the new one does.
		earlier := admitted.displaced[0]
		if request.Displaces != earlier {
			return &api.JoinReply{InTheWay: earlier}, nil
		}
		if err = t.fenceNow(ctx, earlier, reasonReplaced); err == nil {
			admitted, err = t.admitInTurn(ctx, record, request)
		}
	}
	if err != nil {
		return nil, err
	}
	t.meet(ctx, admitted.epoch, request.RoundTrip)
	for _, old := range admitted.displaced {
		fenced, err := t.startFence(ctx, old, reasonReplaced)
		if err == nil && request.Purpose == schema.ForCheck {
			err = t.await(ctx, fenced) // the checker must be alone
		}
		if err != nil {
			return nil, err
		}
	}
	return &api.JoinReply{Epoch: admitted.epoch, Lease: t.Length, Partitions: t.DB.Partitions(), SquashRoot: peer.SquashRoot,
		Time: time.Now().UnixNano(), Room: t.Room(), Cramped: t.cramped(), Fence: admitted.fence, Held: admitted.held}, nil
}

// meet makes the epoch a tenant at once, for a census or a fence that comes before its first renewal.
func (t *term) meet(ctx context.Context, e paddock.Epoch, roundTrip time.Duration) {
	tenant, err := t.find(ctx, e)
	if err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if roundTrip >= closeCall {
		tenant.roundTrip = roundTrip
	}
}

// crowdsList reports whether the credential's epochs of other names have used up its share of the list.
func (t *term) crowdsList(holder, name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	bytes := 0
	for _, tenant := range t.tenants {
		if tenant.holder == holder && tenant.name != name {
			bytes += listedBytes(tenant.name)
		}
	}
	return bytes >= maxListBytesPerHolder
}

// keepsName reports whether the latest epoch of a name bars the mount with that nonce from rejoining under it.
func keepsName(latest *schema.Epoch, nonce uint64) bool {
	return latest.Nonce != nonce && latest.Reason != reasonLeft
}

// admit stores a new epoch, and returns it with those that must end to make way for it.
// A mount gets none while the last epoch of its name is not fenced: only that one is returned.
func admit(tx kv.Tx, record *schema.Epoch, quoted api.FenceNumber) (epoch paddock.Epoch, displaced []paddock.Epoch, err error) {
	if err := schema.AdmitLevel(tx, record.Level); err != nil {
		return 0, nil, err
	}
	latestKey := schema.LatestEpochKey(record.Holder, record.Name)
	latest := paddock.Epoch(kv.Counter(tx.Get(latestKey)))
	switch old := schema.GetEpoch(tx, latest); {
	case old == nil:
	case old.Nonce == record.Nonce && latest > record.Follows && (old.State == schema.Live || record.Follows != 0):
		// A repeated request. A mount that rejoins gets the same epoch even if that has ended, or it would step over a fence.
		epoch = latest
	case record.Follows != 0 && keepsName(old, record.Nonce):
		return 0, nil, fmt.Errorf("another mount has taken the name %s: %w", record.Name, syscall.EBUSY)
	case old.State != schema.Fenced && record.Purpose == schema.ForMount:
		return 0, []paddock.Epoch{latest}, nil
	case old.State == schema.Live:
		displaced = append(displaced, latest)
	}
	if epoch == 0 && record.Follows != 0 && quoted < fenceNumber(tx, record.Name) {
		return 0, nil, fmt.Errorf("%s was fenced again after it was told to rejoin: %w", record.Name, paddock.ErrFenced)
	}
	checker := paddock.Epoch(schema.Checker.Read(tx, paddock.Control))
	if checker != 0 && (checker != latest || record.Purpose != schema.ForCheck) {
		return 0, nil, paddock.ErrOffline
	}
	if record.Purpose == schema.ForCheck {
		if displaced, err = othersThanMounts(tx, epoch); err != nil {
			return 0, nil, err
		}
	}
	if epoch != 0 {
		return epoch, displaced, nil
	}
	epoch = paddock.Epoch(schema.LastEpoch.NextUnused(tx, schema.Epochs, schema.Standings))
	schema.Put(tx, schema.EpochKey(epoch), record)
	tx.Put(latestKey, kv.CounterValue(int64(epoch)))
	if record.Purpose == schema.ForCheck {
		tx.Put(schema.Checker.Key(paddock.Control), kv.CounterValue(int64(epoch)))
	}
	return epoch, displaced, nil
}

// othersThanMounts lists the unfenced epochs but for self, or fails with EBUSY if one is a mount's.
func othersThanMounts(tx kv.Tx, self paddock.Epoch) (others []paddock.Epoch, err error) {
	eachEpoch(tx, 0, func(e paddock.Epoch, record *schema.Epoch) {
		switch {
		case e == self || record.State == schema.Fenced:
		case record.Purpose == schema.ForMount:
			err = fmt.Errorf("mount %s is %s: %w", record.Name, record.State, syscall.EBUSY)
		default:
			others = append(others, e)
		}
	})
	return others, err
}
