package arena

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var errWritesWouldStop = fmt.Errorf("start or add a block server first: %w", syscall.EINVAL)

// status probes afresh, so that a server which has just restarted is never shown as whole.
func (t *term) status(ctx context.Context, _ *wire.Empty) (*Status, error) {
	impatient := time.After(answerTimeout)
	t.probeAll(ctx)
	if err := t.reload(ctx); err != nil {
		return nil, err
	}
	scanned := t.healer.awaitFirstScan(impatient)
	fleet := t.fleet()
	status := &Status{Copies: t.Copies}
	all := sumSpace(fleet)
	status.UsedBytes, status.KeptBytes, status.CapacityBytes = all.UsedBytes, all.Kept.Bytes, all.CapacityBytes()
	status.NearlyFull = !all.Fits(block.ForFiles, all.CapacityBytes()/fleetWarningShare)
	var unwhole []string
	err := t.view(ctx, func(tx kv.Tx) error {
		status.Salvaged, unwhole = WentBack(tx, paddock.Control), t.firstUnwhole(tx)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, m := range fleet {
		if !m.doubted && slices.Contains(unwhole, m.name) { // fsck has stored that, or a deposed leader
			m.doubted = true
			t.healer.wanted.Ring()
		}
		m.doubted = m.doubted || !scanned
		status.Servers = append(status.Servers, m.status())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	status.AtRiskArenas, status.HealedArenas, status.PendingArenas = t.healer.atRisk, t.healer.healed, t.healer.pending
	status.HostsShared, status.FruitlessPasses = t.hostsShared, t.healer.fruitless
	status.HeldUp, status.UnsoundArenas = t.healer.heldUp, t.healer.unsound
	if slices.ContainsFunc(fleet, func(m member) bool { return m.up && m.behind() }) {
		status.UnsoundArenas = 0 // its stray copies may yet make them whole
	}
	return status, nil
}

func (m member) status() ServerStatus {
	s := ServerStatus{
		Name: m.name, Addr: m.record.Addr, Domain: m.record.Domain, State: m.record.State.String(), Up: m.up,
		CatchingUp: m.catchingUp(), Drained: m.drained(), StandIn: m.up && m.standsIn(),
		UsedBytes: m.said.UsedBytes, CapacityBytes: m.capacity(), Tenures: m.said.Tenures,
		Writable: m.takes(block.ForFiles), NearlyFull: m.up && !m.said.Fits(block.ForFiles, m.capacity()/serverWarningShare),
	}
	if !m.up {
		s.DownFor = time.Since(m.upAt)
	}
	if s.StandIn && m.isBare() {
		s.Unmounted = m.record.MountPoint
	}
	return s
}

// setState asks the servers several times before it refuses, since a busy one may miss a probe.
func (t *term) setState(ctx context.Context, request *SetStateRequest) (_ *wire.Empty, err error) {
	const tries = 4
	for range tries {
		t.probeAll(ctx)
		err = t.storeState(ctx, request)
		if !errors.Is(err, errWritesWouldStop) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return nil, t.reload(ctx)
}

func (t *term) storeState(ctx context.Context, request *SetStateRequest) error {
	return t.update(ctx, func(tx kv.Tx) error {
		record := getServer(tx, request.Name)
		if record == nil {
			return fmt.Errorf("there is no block server named %s: %w", request.Name, syscall.ENOENT)
		}
		if request.State != schema.Active {
			if err := t.mayRetire(tx, request.Name); err != nil {
				return err
			}
		}
		m := t.member(request.Name)
		if m.record = *record; request.State == schema.Active && m.up && record.StandIn && m.isSwapped() {
			record.File = m.said.File // the operator vouches for a copy of its file
		}
		record.Owed = request.State == schema.Active && (record.Owed || record.State != schema.Active)
		record.State, record.Orders = request.State, record.Orders+1
		if record.State == schema.Abandoned && m.up {
			record.State = schema.Removing // or one missed probe would give up what it has yet to hand over
		}
		schema.Put(tx, schema.BlockServerKey(request.Name), record)
		return nil
	})
}

// mayRetire fails if too few failure domains would be left without the server.
// One that is down or out of service already takes no writes, so it may go even while others are down.
func (t *term) mayRetire(tx kv.Tx, name string) error {
	left := map[string]schema.BlockServer{}
	for _, row := range tx.Scan(schema.BlockServers.In(paddock.Control), math.MaxInt32) {
		left[schema.BlockServerName(row.Key)] = *schema.BlockServerIn(row.Value)
	}
	inService := left[name].State == schema.Active && t.member(name).up
	delete(left, name)
	t.resolveDomains(left)
	if n := countDomains(left, func(string) bool { return true }); n < t.Copies {
		return fmt.Errorf("%d copies need as many failure domains, and only %d would be left; add a block server first: %w", t.Copies, n, syscall.EINVAL)
	}
	if n := countDomains(left, func(other string) bool { return t.member(other).takes(block.ForWrites) }); inService && n < t.Copies {
		return fmt.Errorf("%d copies need as many failure domains that are up and have room, and only %d would be left; %w", t.Copies, n, errWritesWouldStop)
	}
	return nil
}
