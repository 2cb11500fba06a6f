package arena

import (
	"context"
	"errors"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// roundPause paces the calls that go to every partition when tenures end, so that their number does not grow with the mounts.
const roundPause = 250 * time.Millisecond

func (t *term) seal(ctx context.Context, request *api.SealRequest) (*wire.Empty, error) {
	if err := t.Holders.Check(ctx, request.Epoch); err != nil {
		return nil, err
	}
	return nil, t.seals.Join(ctx, Seal{request.Epoch, request.Through})
}

// sealEverywhere installs the seals in the control partition last, so that their presence there proves them everywhere.
func (t *term) sealEverywhere(ctx context.Context, seals []Seal) error {
	others := make([]struct{}, t.Store.Partitions()-1)
	err := errors.Join(inParallel(others, func(i int, _ struct{}) error {
		p := paddock.Partition(i + 1)
		_, err := route.Call(ctx, t.Store.Router(), p, installSeals, &SealsRequest{p, seals})
		return err
	})...)
	if err != nil {
		return err
	}
	_, err = t.installSeals(ctx, &SealsRequest{paddock.Control, seals})
	for _, s := range seals {
		t.settle(s.Epoch)
	}
	return err
}

func (m *Manager) installSeals(ctx context.Context, request *SealsRequest) (*wire.Empty, error) {
	p := request.Partition
	if !m.Store.Leads(p) {
		return nil, paddock.ErrNotLeader
	}
	return nil, m.Store.Update(ctx, p, func(tx kv.Tx) error {
		for _, s := range request.Seals {
			key := schema.StandingKey(p, s.Epoch)
			if standing := schema.Get[schema.Standing](tx, key); standing == nil || !standing.Fenced && standing.SealedThrough < s.Through {
				schema.Put(tx, key, &schema.Standing{SealedThrough: s.Through})
			}
		}
		return nil
	})
}
