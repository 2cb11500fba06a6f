package arena

import (
	"context"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wire"
)

func (t *term) space(context.Context, *wire.Empty) (*api.SpaceReply, error) {
	return t.sumSpace(t.fleet()), nil
}

func (t *term) sumSpace(fleet []member) *api.SpaceReply {
	space := &api.SpaceReply{Copies: t.Copies}
	for _, m := range fleet {
		if m.lost() {
			continue
		}
		space.UsedBytes += m.said.UsedBytes
		if space.CapacityBytes += m.said.UsedBytes; m.record.State == schema.Active {
			space.CapacityBytes += m.said.FreeBytes
		}
	}
	return space
}

// status probes afresh, so that a server which has just restarted is never shown as whole.
func (t *term) status(ctx context.Context, _ *wire.Empty) (*Status, error) {
	t.probeAll(ctx)
	if err := t.reload(ctx); err != nil {
		return nil, err
	}
	fleet := t.fleet()
	space := t.sumSpace(fleet)
	status := &Status{Copies: t.Copies, UsedBytes: space.UsedBytes, CapacityBytes: space.CapacityBytes}
	for _, m := range fleet {
		status.Servers = append(status.Servers, m.status())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	status.AtRiskArenas, status.HealedArenas, status.PendingArenas = t.healer.atRisk, t.healer.healed, t.healer.pending
	status.HeldUp = t.healer.heldUp
	return status, nil
}

func (m member) status() ServerStatus {
	s := ServerStatus{
		Name: m.name, Addr: m.record.Addr, Domain: m.record.Domain, State: m.record.State.String(), Up: m.up,
		CatchingUp: m.catchingUp(), Drained: m.record.State != schema.Active && m.empty,
		UsedBytes: m.said.UsedBytes, CapacityBytes: m.capacity(), Tenures: m.said.Tenures,
	}
	if !m.up {
		s.DownFor = time.Since(m.upAt)
	}
	return s
}

func (t *term) setState(ctx context.Context, request *SetStateRequest) (*wire.Empty, error) {
	err := t.update(ctx, func(tx store.Tx) error {
		record := getServer(tx, request.Name)
		if record == nil {
			return fmt.Errorf("there is no block server named %s: %w", request.Name, syscall.ENOENT)
		}
		if left := activeDomains(tx, request.Name); request.State != schema.Active && left < t.Copies {
			return fmt.Errorf("%d copies need as many failure domains, and only %d would be left; add a block server first: %w", t.Copies, left, syscall.EINVAL)
		}
		record.Owed = request.State == schema.Active && (record.Owed || record.State != schema.Active)
		record.State, record.Orders = request.State, record.Orders+1
		schema.Put(tx, schema.BlockServerKey(request.Name), record)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, t.reload(ctx)
}

func activeDomains(tx store.Tx, except string) int {
	domains := map[string]bool{}
	for _, row := range tx.Scan(schema.BlockServers.In(paddock.Control), math.MaxInt32) {
		if record := schema.BlockServerIn(row.Value); record.State == schema.Active && record.Addr != "" && schema.BlockServerName(row.Key) != except {
			domains[record.Domain] = true
		}
	}
	return len(domains)
}
