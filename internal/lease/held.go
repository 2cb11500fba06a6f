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
	name     string
	nonce    uint64     // of its joins, or zero from an older release
	released api.Pardon // zero until it is
	heardAt  time.Time
	// rejoined says that the mount uses a later epoch, so that its last calls under this one list nothing.
	rejoined  bool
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
	key := heldKey{wire.PeerOf(ctx).Name, request.Epoch}
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.held[key]
	if m == nil {
		m = &heldMount{name: request.Name, nonce: request.Nonce}
		if key.epoch <= t.newest && len(t.held) < maxHeld {
			t.held[key] = m
		}
	}
	pardon := m.released
	released := pardon != 0 && !m.isSilent()
	m.released, m.heardAt = 0, time.Now()
	m.roll, m.open, m.roundTrip = request.Roll, request.Open, request.RoundTrip
	return &api.HeldReply{Released: released, Roll: t.roll, Pardon: pardon}, nil
}

func (t *term) release(ctx context.Context, request *api.ReleaseRequest) (*wire.Empty, error) {
	pardons, err := t.pardons(ctx, request.Epochs)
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

func (t *term) pardons(ctx context.Context, epochs []paddock.Epoch) (map[paddock.Epoch]api.Pardon, error) {
	pardons, names := map[paddock.Epoch]api.Pardon{}, map[paddock.Epoch]string{}
	for key, name := range t.heldNames() {
		names[key.epoch] = name
	}
	return pardons, t.DB.View(ctx, paddock.Control, func(tx kv.Tx) error {
		for _, e := range epochs {
			record, name := schema.GetEpoch(tx, e), names[e]
			if record != nil {
				name = record.Name
			}
			pardons[e] = leastPardon(tx, record, name)
		}
		return nil
	})
}

// leastPardon returns the earliest that lets the mount of an ended epoch rejoin. The epoch's record is nil if it has been dropped.
func leastPardon(tx kv.Tx, record *schema.Epoch, name string) api.Pardon {
	return pardonAfter(record, kv.Counter(tx.Get(schema.FencedNameKey(name))))
}

func pardonAfter(record *schema.Epoch, nameFenced int64) api.Pardon {
	if record == nil {
		return api.FirstPardon + api.Pardon(nameFenced)
	}
	return api.FirstPardon + api.Pardon(max(record.Ended, nameFenced))
}

// voidPardons overrules every word so far to rejoin under the epoch's name, which it returns. Any earlier
// mount of the name may be on its way back: at once under another credential, or else when the name is next left free.
func (t *term) voidPardons(ctx context.Context, e paddock.Epoch) (name string, err error) {
	var forgotten *schema.Epoch
	for key, name := range t.heldNames() {
		if key.epoch == e {
			forgotten = &schema.Epoch{Name: name, Holder: key.holder, Purpose: schema.ForMount, State: schema.Fenced, Reason: reasonRequested}
		}
	}
	name, lastEnd, err := t.lastEndOfName(ctx, e, forgotten)
	if err != nil || name == "" {
		return "", err
	}
	t.dateFence(fenceTarget{name: name})
	return name, t.DB.Update(ctx, paddock.Control, func(tx kv.Tx) error {
		key := schema.FencedNameKey(name)
		tx.Put(key, kv.CounterValue(max(lastEnd+1, kv.Counter(tx.Get(key))+1, time.Now().UnixNano())))
		// The epoch's own date keeps it in the list, and is all that a leader of an older release looks at.
		if record := cmp.Or(schema.GetEpoch(tx, e), forgotten); record != nil && record.State != schema.Live {
			record.Ended = max(record.Ended+1, time.Now().UnixNano())
			schema.Put(tx, schema.EpochKey(e), record)
		}
		return nil
	})
}

// lastEndOfName returns the epoch's name, and the latest date on which any of that name ended. A new date must pass it, though the clock has been set back.
func (t *term) lastEndOfName(ctx context.Context, e paddock.Epoch, forgotten *schema.Epoch) (name string, last int64, err error) {
	err = t.DB.View(ctx, paddock.Control, func(tx kv.Tx) error {
		name, last = cmp.Or(schema.GetEpoch(tx, e), forgotten, &schema.Epoch{}).Name, 0
		eachEpoch(tx, 0, func(_ paddock.Epoch, record *schema.Epoch) {
			if record.Name == name {
				last = max(last, record.Ended)
			}
		})
		return nil
	})
	return name, last, err
}

func (m *heldMount) isSilent() bool { return time.Since(m.heardAt) > heldSilence }

// forgetSilentHeld needs t.mu.
func (t *term) forgetSilentHeld() {
	maps.DeleteFunc(t.held, func(_ heldKey, m *heldMount) bool { return time.Since(m.heardAt) > max(t.Length, heldMemory) })
}

// noteRejoin keeps a mount listed as held while the answer to its join may be lost, and until it says in a renewal that it takes changes.
func (t *term) noteRejoin(ctx context.Context, e, follows paddock.Epoch) {
	if tenant, err := t.find(ctx, e); err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		tenant.follows, tenant.rejoinedAt = follows, cmp.Or(tenant.rejoinedAt, time.Now())
	}
}

// noteUse follows a renewal by a mount that takes changes. It needs t.mu.
func (t *term) noteUse(tenant *tenant) {
	if m := t.held[heldKey{tenant.holder, tenant.follows}]; m != nil && tenant.follows != 0 {
		m.rejoined = true
	}
	tenant.inUse = true
}

// isInUse reports whether this leader has heard that the mount of a live epoch takes changes.
func (t *term) isInUse(e paddock.Epoch) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	tenant := t.tenants[e]
	return tenant != nil && tenant.inUse
}

// rejoining returns the last epochs of the mounts that have yet to use their next.
func (t *term) rejoining() map[heldKey]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := map[heldKey]string{}
	for _, tenant := range t.tenants {
		if tenant.follows != 0 && !tenant.inUse && !tenant.ending {
			names[heldKey{tenant.holder, tenant.follows}] = tenant.name
		}
	}
	return names
}

// withHeld marks the epochs of held mounts in a sorted list, and adds those that it lacks.
func (t *term) withHeld(tx kv.Tx, epochs []api.EpochStatus) []api.EpochStatus {
	held := t.heldNames()
	maps.Copy(held, t.rejoining())
	for key, name := range held {
		last := paddock.Epoch(kv.Counter(tx.Get(schema.LatestEpochKey(key.holder, name))))
		latest := schema.GetEpoch(tx, last)
		switch {
		case latest == nil:
		case latest.State == schema.Fencing, latest.State == schema.Live && (last == key.epoch || t.isInUse(last)):
			continue // its fence is not yet recorded, or it has rejoined, or another mount has its name
		case last != key.epoch && held[heldKey{key.holder, last}] != "":
			continue // it is held under the later epoch, or another mount is
		}
		i, listed := slices.BinarySearchFunc(epochs, key.epoch, func(e api.EpochStatus, epoch paddock.Epoch) int { return cmp.Compare(e.Epoch, epoch) })
		record := schema.GetEpoch(tx, key.epoch)
		switch nonce := t.nonceOf(key, record); {
		case record != nil && (record.Holder != key.holder || record.Name != name):
		case nonce != 0 && latest != nil && keepsName(latest, nonce): // no release can bring it back
		case listed:
			epochs[i].Held = true
		default:
			epochs = slices.Insert(epochs, i, api.EpochStatus{Epoch: key.epoch, Name: name, Purpose: schema.ForMount, State: schema.Fenced.String(), Held: true,
				Pardon: leastPardon(tx, record, name)})
		}
	}
	return epochs
}

// nonceOf returns that of a held mount's joins, or zero. It takes the mount's word once the record has been dropped.
func (t *term) nonceOf(key heldKey, record *schema.Epoch) uint64 {
	if record != nil && record.Nonce != 0 {
		return record.Nonce
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return cmp.Or(t.held[key], &heldMount{}).nonce
}

func (t *term) heldNames() map[heldKey]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetSilentHeld()
	names := make(map[heldKey]string, len(t.held))
	for key, m := range t.held {
		if !m.isSilent() && !m.rejoined {
			names[key] = m.name
		}
	}
	return names
}
