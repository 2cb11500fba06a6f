package lease

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wire"
)

const (
	// maxHeld bounds the memory that callers of Held can take, and their rows in the list of epochs.
	maxHeld = 1 << 12
	// heldSilence is how long a mount is listed as held, and waited for, after it was last heard from.
	heldSilence = 3 * longestHeldPause
	// Its last report of open files counts for a lease, as a live mount's does, and for at least heldMemory, which outlasts the search for a detour.
	heldMemory = 10 * time.Second
)

// A heldMount has been fenced, and waits to be told that it may rejoin.
//
// It is known only in memory, and only while it keeps saying so. A release is forgotten
// with it, so that a mount which was away for long does not return on an old decision.
type heldMount struct {
	name     string
	released api.Pardon // zero until it is
	heardAt  time.Time
	// roll and open are its latest report of open files, as a tenant's are.
	roll uint64
	open []paddock.Inode
}

// A heldKey has the credential, so that one cannot speak for another's mount.
type heldKey struct {
	holder string
	epoch  paddock.Epoch
}

func (t *term) noteHeld(ctx context.Context, request *api.HeldRequest) (*api.HeldReply, error) {
	if len(request.Name) > maxNameBytes {
		return nil, fmt.Errorf("malformed name: %w", syscall.EINVAL)
	}
	key := heldKey{wire.PeerOf(ctx).Name, request.Epoch}
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.held[key]
	if m == nil {
		m = &heldMount{name: request.Name}
		if key.epoch <= t.newest && len(t.held) < maxHeld {
			t.held[key] = m
		}
	}
	pardon := m.released
	released := pardon != 0 && !m.isSilent()
	m.released, m.heardAt = 0, time.Now()
	m.roll, m.open = request.Roll, request.Open
	return &api.HeldReply{Released: released, Roll: t.roll, Pardon: pardon}, nil
}

func (t *term) release(ctx context.Context, request *api.ReleaseRequest) (*wire.Empty, error) {
	pardons, err := t.pardons(ctx, request.Epochs...)
	if err != nil {
		return nil, err
	}
	for i, ordered := range request.Pardons[:min(len(request.Pardons), len(request.Epochs))] {
		if e := request.Epochs[i]; ordered != 0 && ordered < pardons[e] {
			delete(pardons, e)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, m := range t.held {
		m.released = max(m.released, pardons[key.epoch])
	}
	return nil, nil
}

func (t *term) pardons(ctx context.Context, epochs ...paddock.Epoch) (map[paddock.Epoch]api.Pardon, error) {
	pardons := map[paddock.Epoch]api.Pardon{}
	return pardons, t.DB.View(ctx, paddock.Control, func(tx store.Tx) error {
		for _, e := range epochs {
			pardons[e] = leastPardon(tx, e)
		}
		return nil
	})
}

// leastPardon returns the earliest that lets the mount of an ended epoch rejoin.
func leastPardon(tx store.Tx, e paddock.Epoch) api.Pardon { return pardonAfter(schema.GetEpoch(tx, e)) }

func pardonAfter(record *schema.Epoch) api.Pardon {
	if record == nil {
		return api.FirstPardon
	}
	return api.FirstPardon + api.Pardon(record.Ended)
}

// voidPardons fences an epoch again, if it has ended. Its mount may be on its way back.
func (t *term) voidPardons(ctx context.Context, e paddock.Epoch) error {
	var forgotten *schema.Epoch
	for key, name := range t.heldNames() {
		if key.epoch == e {
			forgotten = &schema.Epoch{Name: name, Holder: key.holder, Purpose: schema.ForMount, State: schema.Fenced, Reason: reasonRequested}
		}
	}
	return t.DB.Update(ctx, paddock.Control, func(tx store.Tx) error {
		if record := cmp.Or(schema.GetEpoch(tx, e), forgotten); record != nil && record.State != schema.Live {
			record.Ended = max(record.Ended+1, time.Now().UnixNano())
			schema.Put(tx, schema.EpochKey(e), record)
		}
		return nil
	})
}

func (m *heldMount) isSilent() bool { return time.Since(m.heardAt) > heldSilence }

// forgetSilentHeld needs t.mu.
func (t *term) forgetSilentHeld() {
	maps.DeleteFunc(t.held, func(_ heldKey, m *heldMount) bool { return time.Since(m.heardAt) > max(t.Length, heldMemory) })
}

// noteRejoin keeps a mount listed as held while the answer to its join may be lost. It renews as soon as it hears.
func (t *term) noteRejoin(ctx context.Context, e, follows paddock.Epoch) {
	if tenant, err := t.find(ctx, e); err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		tenant.follows, tenant.rejoinedAt = follows, cmp.Or(tenant.rejoinedAt, time.Now())
	}
}

// rejoining returns the last epochs of the mounts that have yet to renew their next.
func (t *term) rejoining() map[heldKey]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := map[heldKey]string{}
	for _, tenant := range t.tenants {
		if tenant.follows != 0 && !tenant.ending {
			names[heldKey{tenant.holder, tenant.follows}] = tenant.name
		}
	}
	return names
}

// withHeld marks the epochs of held mounts in a sorted list, and adds those that it lacks.
func (t *term) withHeld(tx store.Tx, epochs []api.EpochStatus) []api.EpochStatus {
	held, rejoining := t.heldNames(), t.rejoining()
	maps.Copy(held, rejoining)
	for key, name := range held {
		latest := schema.GetEpoch(tx, paddock.Epoch(store.Counter(tx.Get(schema.LatestEpochKey(key.holder, name)))))
		if latest != nil && latest.State != schema.Fenced && rejoining[key] == "" {
			continue // its fence is not yet recorded, or it has rejoined, or another mount has its name
		}
		i, listed := slices.BinarySearchFunc(epochs, key.epoch, func(e api.EpochStatus, epoch paddock.Epoch) int { return cmp.Compare(e.Epoch, epoch) })
		switch record := schema.GetEpoch(tx, key.epoch); {
		case record != nil && (record.Holder != key.holder || record.Name != name):
		case record != nil && record.Nonce != 0 && latest != nil && keepsName(latest, record.Nonce): // no release can bring it back
		case listed:
			epochs[i].Held = true
		default:
			epochs = slices.Insert(epochs, i, api.EpochStatus{Epoch: key.epoch, Name: name, Purpose: schema.ForMount, State: schema.Fenced.String(), Held: true,
				Pardon: pardonAfter(record)})
		}
	}
	return epochs
}

func (t *term) heldNames() map[heldKey]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetSilentHeld()
	names := make(map[heldKey]string, len(t.held))
	for key, m := range t.held {
		if !m.isSilent() {
			names[key] = m.name
		}
	}
	return names
}
