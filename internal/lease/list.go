package lease

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// The list of epochs must fit in one message, since "paddock fence" needs it.
const (
	// maxListBytes leaves room for the held mounts.
	maxListBytes = wire.MaxMessageBytes / 2
	// maxListBytesPerHolder is for the unfenced epochs of one credential: some 20,000 with usual names.
	maxListBytesPerHolder = wire.MaxMessageBytes / 8
)

// listedBytes returns the most that an epoch takes in the list.
func listedBytes(name string) int { return len(name) + 64 }

// A roster is the epochs at one moment, and what held mounts have lately said.
type roster struct {
	records map[paddock.Epoch]*schema.Epoch
	// latest has the last stored epoch of each name and credential.
	latest map[[2]string]paddock.Epoch
	// heard has the epochs whose mounts say that they are held.
	heard map[paddock.Epoch]bool
}

func ownerOf(record *schema.Epoch) [2]string { return [2]string{record.Holder, record.Name} }

func (t *term) readRoster(tx kv.Tx) roster {
	r := roster{map[paddock.Epoch]*schema.Epoch{}, map[[2]string]paddock.Epoch{}, map[paddock.Epoch]bool{}}
	eachEpoch(tx, 0, func(e paddock.Epoch, record *schema.Epoch) { r.records[e], r.latest[ownerOf(record)] = record, e })
	for key, m := range t.heardHeld() {
		said := m.record(key)
		if record := cmp.Or(r.records[key.epoch], said); ownerOf(record) == ownerOf(said) && record.Nonce == said.Nonce {
			r.records[key.epoch], r.heard[key.epoch] = record, true
		}
	}
	return r
}

// awaitsRelease reports whether the epoch's mount runs and refuses changes, and whether a release of this epoch would end that.
func (r roster) awaitsRelease(e paddock.Epoch) bool {
	own := r.records[e]
	last := r.latest[ownerOf(own)]
	switch next := r.records[last]; {
	case last <= e:
		return r.heard[e]
	case next.Follows == e:
		return (r.heard[e] || next.State == schema.Live) && !r.heard[last]
	default:
		return r.heard[e] && !r.heard[last] && next.State == schema.Fenced && next.Nonce != own.Nonce && !keepsName(next, own.Nonce)
	}
}

func (t *term) list(ctx context.Context, _ *wire.Empty) (*api.EpochsReply, error) {
	reply := api.EpochsReply{HeldKnownIn: max(heldSilence-time.Since(t.began), 0)}
	return &reply, t.DB.View(ctx, paddock.Control, func(tx kv.Tx) error {
		r, fences := t.readRoster(tx), map[kv.Key]uint64{}
		eachName(tx, func(k kv.Key, name *schema.MountName) { fences[k] = name.Fence })
		reply.Epochs = nil
		for _, e := range slices.Sorted(maps.Keys(r.records)) {
			record := r.records[e]
			row := api.EpochStatus{Epoch: e, Name: record.Name, Build: record.Build, Purpose: record.Purpose, State: record.State.String(), Reason: record.Reason,
				Fence: api.FenceNumber(fences[schema.MountNameKey(record.Name)]), Stuck: t.stuck(e)}
			if r.awaitsRelease(e) {
				row.Held, row.MayBeHeld = record.State == schema.Fenced, record.State != schema.Fenced
			} else {
				row.MayBeHeld = r.latest[ownerOf(record)] == e && t.mayNotHaveHeard(e, record)
			}
			reply.Epochs = append(reply.Epochs, row)
		}
		reply.Epochs = withoutOldest(reply.Epochs)
		return nil
	})
}

// mayNotHaveHeard reports whether a mount that was renewing its lease may have yet to learn of its fence, at its next renewal.
func (t *term) mayNotHaveHeard(e paddock.Epoch, record *schema.Epoch) bool {
	period := max(time.Duration(record.LeaseNanoseconds), t.Length) / renewalsPerLease
	return (record.Reason == reasonRequested || record.Reason == reasonSalvaged) && t.fenceAge(e, "", record.Ended) < period+heldSilence
}

// withoutOldest leaves out fenced epochs that are not held, the oldest first, while the list is too long.
func withoutOldest(epochs []api.EpochStatus) []api.EpochStatus {
	excess := -maxListBytes
	for _, e := range epochs {
		if !e.Held {
			excess += listedBytes(e.Name)
		}
	}
	return slices.DeleteFunc(epochs, func(e api.EpochStatus) bool {
		if excess <= 0 || e.State != schema.Fenced.String() || e.Held || e.Stuck != "" {
			return false
		}
		excess -= listedBytes(e.Name)
		return true
	})
}
