package lease

import (
	"maps"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	ticksPerQuarter = ticksPerLease / 4
	// mostQuarters leaves every holder a quarter of a lease in which to find a new leader.
	mostQuarters = 3
	notesAtOnce  = 1000
)

// noteSilences stores how long each epoch has been silent, so that a change of leader
// does not start a dead mount's lease again. It costs the election and a quarter of a lease at most.
//
// Only whole quarters are stored, so an epoch that renews in time causes no write.
// It runs beside the ticks, which a slow commit must not hold up.
func (t *term) noteSilences() {
	for {
		news, ticked := t.unnoted()
		if len(news) > 0 && !insist(t.ctx, func() error { return t.note(news) }) {
			return
		}
		if t.await(t.ctx, ticked) != nil {
			return
		}
	}
}

// unnoted returns silences that differ from those on record, and a channel that says when to look again.
func (t *term) unnoted() (news map[paddock.Epoch]uint8, again <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	news = map[paddock.Epoch]uint8{}
	for e, tenant := range t.tenants {
		if quarters := uint8(min(tenant.silentTicks/ticksPerQuarter, mostQuarters)); quarters != tenant.noted && len(news) < notesAtOnce {
			news[e], tenant.noted = quarters, quarters
		}
	}
	return news, t.ticked
}

func (t *term) note(silences map[paddock.Epoch]uint8) error {
	return t.DB.Update(t.ctx, paddock.Control, func(tx kv.Tx) error {
		for _, e := range slices.Sorted(maps.Keys(silences)) {
			if record := schema.GetEpoch(tx, e); record != nil && record.State == schema.Live {
				record.SilentQuarters = silences[e]
				schema.Put(tx, schema.EpochKey(e), record)
			}
		}
		return nil
	})
}
