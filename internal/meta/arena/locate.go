package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	hintLifetime = 30 * time.Second
	// hintTimeout keeps an election in the control partition from holding up opens in the others.
	hintTimeout = 100 * time.Millisecond
	// mendPatience bounds the work on one report of damage.
	mendPatience = 30 * time.Second
)

type hint struct {
	addrs   []string
	expires time.Time
}

type tenureID struct {
	epoch paddock.Epoch
	token paddock.Token
}

func addrsOf(tx kv.Tx, names []string) (addrs []string) {
	for _, name := range names {
		if server := getServer(tx, name); server != nil {
			addrs = append(addrs, server.Addr)
		}
	}
	return addrs
}

// readArenas returns nil for an arena that has no record. The records are not all from one moment.
func (m *Manager) readArenas(ctx context.Context, ids ...paddock.ArenaID) ([]*schema.Arena, error) {
	const together = 64
	records := make([]*schema.Arena, len(ids))
	m.recordsRead.Add(float64(len(ids)))
	for first := 0; first < len(ids); first += together {
		err := m.view(ctx, func(tx kv.Tx) error {
			for i := first; i < min(first+together, len(ids)); i++ {
				records[i] = getArena(tx, ids[i])
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

// readArena returns nil if the arena has no record.
func (m *Manager) readArena(ctx context.Context, id paddock.ArenaID) (record *schema.Arena, err error) {
	err = m.view(ctx, func(tx kv.Tx) error { record = getArena(tx, id); return nil })
	return record, err
}

// placementOf reads where the arena is now, and remembers it as a hint.
func (m *Manager) placementOf(ctx context.Context, id paddock.ArenaID) (*api.Placement, error) {
	placement := &api.Placement{Arena: id}
	err := m.view(ctx, func(tx kv.Tx) error {
		record := getArena(tx, id)
		if record == nil {
			return fmt.Errorf("arena %d: %w", id, paddock.ErrGone)
		}
		placement.Addrs = addrsOf(tx, record.Listed())
		return nil
	})
	if err != nil {
		return nil, err
	}
	m.hints.Add(id, hint{placement.Addrs, time.Now().Add(hintLifetime)})
	return placement, nil
}

func (t *term) locate(ctx context.Context, request *api.LocateRequest) (*api.Placement, error) {
	// A server that was given up for lost is in no record, but what only it has is restored if it returns.
	unsettled := slices.ContainsFunc(t.fleet(), func(m member) bool { return m.record.State != schema.Abandoned && (!m.up || m.behind()) })
	placement, err := t.placementOf(ctx, request.Arena)
	if err == nil {
		placement.Unsettled = unsettled
	}
	return placement, err
}

// Hints says where the extents' arenas were lately, as far as it can find out quickly.
func (m *Manager) Hints(ctx context.Context, extents []schema.Extent) (placements []api.Placement) {
	var unknown []paddock.ArenaID
	for i := range extents {
		id := extents[i].Piece.Arena
		if slices.Contains(unknown, id) || slices.ContainsFunc(placements, func(p api.Placement) bool { return p.Arena == id }) {
			continue
		}
		if h, ok := m.hints.Peek(id); ok && time.Now().Before(h.expires) {
			placements = append(placements, api.Placement{Arena: id, Addrs: h.addrs})
		} else {
			unknown = append(unknown, id)
		}
	}
	if len(unknown) == 0 {
		return placements
	}
	ctx, cancel := context.WithTimeout(ctx, hintTimeout)
	defer cancel()
	for _, id := range unknown {
		// A transaction from here would take four round trips.
		if placement, err := route.Call(ctx, m.Store.Router(), paddock.Control, api.Locate, &api.LocateRequest{Arena: id}); err == nil {
			m.hints.Add(id, hint{placement.Addrs, time.Now().Add(hintLifetime)})
			placements = append(placements, api.Placement{Arena: id, Addrs: placement.Addrs})
		}
	}
	return placements
}

// CheckWrite refuses a piece that does not lie in a tenure of the epoch. A tenure never
// changes, so any server may remember it. Whether it has ended is for the transaction to compare.
func (m *Manager) CheckWrite(ctx context.Context, e paddock.Epoch, w api.Write) error {
	tenure, err := m.lookUpTenure(ctx, tenureID{e, w.Token})
	if err != nil {
		return err
	}
	if p := &w.Piece; p.Arena != tenure.Arena || p.Offset < tenure.Start || p.Offset >= block.ArenaBytes || p.End() > block.ArenaBytes {
		return fmt.Errorf("arena %d at %d is outside token %d's tenure: %w", p.Arena, p.Offset, w.Token, paddock.ErrBadToken)
	}
	return nil
}

func (m *Manager) lookUpTenure(ctx context.Context, id tenureID) (schema.Tenure, error) {
	if !m.tenures.Contains(id) {
		if err := m.learnRecent(ctx, id.token); err != nil {
			return schema.Tenure{}, err
		}
	}
	tenure, known := m.tenures.Peek(id)
	if known {
		return tenure, nil
	}
	err := m.view(ctx, func(tx kv.Tx) (err error) {
		tenure, err = findTenure(tx, id)
		return err
	})
	if err == nil {
		m.tenures.Add(id, tenure)
	}
	return tenure, err
}

func findTenure(tx kv.Tx, id tenureID) (schema.Tenure, error) {
	if tenure := schema.Get[schema.Tenure](tx, schema.TenureKey(id.epoch, id.token)); tenure != nil {
		return *tenure, nil
	}
	if epoch := schema.GetEpoch(tx, id.epoch); epoch == nil || epoch.State != schema.Live {
		return schema.Tenure{}, fmt.Errorf("epoch %d: %w", id.epoch, paddock.ErrFenced)
	}
	return schema.Tenure{}, fmt.Errorf("epoch %d does not hold token %d: %w", id.epoch, id.token, paddock.ErrBadToken)
}

// mend takes the reporter's word for nothing. Checksums decide which copy overwrites
// which, so they count only if a file has them, and then each server checks its own copy.
func (t *term) mend(ctx context.Context, report *api.DamageReport) (*wire.Empty, error) {
	ctx, cancel := context.WithTimeout(wire.Lasting(ctx), mendPatience) // a reader waits only briefly
	defer cancel()
	if t.Pieces != nil {
		published, err := t.Pieces.Published(ctx, report.Piece)
		if err != nil {
			return nil, err
		}
		if !published {
			return nil, fmt.Errorf("no file has that piece, with those checksums: %w", paddock.ErrGone)
		}
	}
	placement, err := t.placementOf(ctx, report.Piece.Arena)
	if err != nil {
		return nil, err
	}
	return nil, errors.Join(inParallel(placement.Addrs, func(_ int, addr string) error {
		_, err := block.Mend.Call(ctx, t.Pool.To(addr), &block.MendRequest{Piece: report.Piece, Sources: without(placement.Addrs, addr)})
		return err
	})...)
}

func without(all []string, one string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return s == one })
}
