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
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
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
	name      string
	nonce     uint64           // of its joins
	released  *api.FenceNumber // nil until it is
	heardAt   time.Time
	roundTrip time.Duration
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
	if err := t.checkLead(); err != nil {
		return nil, err
	}
	key := heldKey{wire.PeerOf(ctx).Name, request.Epoch}
	slices.Sort(request.Open)
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.held[key]
	if m == nil {
		m = &heldMount{name: request.Name, nonce: request.Nonce}
		if key.epoch <= t.newest && len(t.held) < maxHeld {
			t.held[key] = m
		}
	}
	if tenant := t.tenants[key.epoch]; tenant != nil && tenant.holder == key.holder && tenant.nonce == request.Nonce {
		t.end(key.epoch, reasonLeft) // the mount has given up a rejoin half way
	}
	reply := &api.HeldReply{Roll: t.roll}
	if m.released != nil && !m.isSilent() {
		reply.Released, reply.Fence = true, *m.released
	}
	m.released, m.heardAt = nil, time.Now()
	m.roll, m.open, m.roundTrip = request.Roll, request.Open, request.RoundTrip
	return reply, nil
}

// release only spares a mount the orders that its join would be refused for.
func (t *term) release(ctx context.Context, request *api.ReleaseRequest) (*wire.Empty, error) {
	if len(request.Fences) != len(request.Epochs) {
		return nil, fmt.Errorf("a release must quote a fence for each epoch: %w", syscall.EINVAL)
	}
	heard, current := t.heardHeld(), map[heldKey]*api.FenceNumber{}
	err := t.DB.View(ctx, paddock.Control, func(tx kv.Tx) error {
		clear(current)
		for key, m := range heard {
			if i := slices.Index(request.Epochs, key.epoch); i >= 0 && request.Fences[i] >= fenceNumber(tx, m.name) {
				current[key] = &request.Fences[i]
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, m := range t.held {
		m.released = cmp.Or(current[key], m.released)
	}
	return nil, nil
}

// record stands in for that of the mount's epoch, once that has been dropped.
func (m heldMount) record(key heldKey) *schema.Epoch {
	return &schema.Epoch{Name: m.name, Holder: key.holder, Nonce: m.nonce, Purpose: schema.ForMount, State: schema.Fenced}
}

func (m *heldMount) isSilent() bool { return time.Since(m.heardAt) > heldSilence }

// forgetSilentHeld needs t.mu.
func (t *term) forgetSilentHeld() {
	maps.DeleteFunc(t.held, func(_ heldKey, m *heldMount) bool { return time.Since(m.heardAt) > max(t.Length, heldMemory) })
}

// noteRejoined stores that the mount of a live epoch takes changes, so that it is no longer listed as held.
func (t *term) noteRejoined(ctx context.Context, e paddock.Epoch, tenant *tenant) error {
	err := t.DB.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		if record := schema.GetEpoch(tx, e); record != nil && record.Follows != 0 {
			record.Follows = 0
			schema.Put(tx, schema.EpochKey(e), record)
		}
		return nil
	})
	if err == nil {
		tenant.rejoining.Store(false)
	}
	return err
}

// heardHeld returns the mounts that have lately said that they are held.
func (t *term) heardHeld() map[heldKey]heldMount {
	t.mu.Lock()
	defer t.mu.Unlock()
	heard := make(map[heldKey]heldMount, len(t.held))
	for key, m := range t.held {
		if !m.isSilent() {
			heard[key] = *m
		}
	}
	return heard
}
