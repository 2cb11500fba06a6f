package arena

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	reachPause = time.Second
	// cutOffRounds is how often in a row a leader must find itself cut off before it gives way, which it does for standAsideFor.
	cutOffRounds  = 3
	standAsideFor = time.Minute
)

// reachLoop gives up the lead if a bad route keeps this server from lending arenas, and another could.
// Block servers that are down for everybody move no lead.
func (t *term) reachLoop() {
	for rounds := 0; wait.For(t.ctx, reachPause); {
		if !t.isCutOff() {
			rounds = 0
		} else if rounds++; rounds >= cutOffRounds {
			t.Log.Warn("another metadata server reaches block servers that this one cannot, so it gives up its leads")
			t.Store.StandAside(standAsideFor)
			rounds = 0
		}
	}
}

func (t *term) isCutOff() bool {
	domains := map[string]bool{}
	for _, m := range t.fleet() {
		if m.available() {
			domains[m.record.Domain] = true
		}
	}
	if len(domains) >= t.Copies || !slices.ContainsFunc(t.Store.Router().Others(paddock.Control), t.peerReachesEnough) {
		return false
	}
	own, err := t.reach(t.ctx, nil) // they may have come up just now
	return err == nil && own.Domains < t.Copies
}

func (t *term) peerReachesEnough(peer *wire.Client) bool {
	ctx, cancel := context.WithTimeout(t.ctx, 2*answerTimeout)
	defer cancel()
	theirs, err := getReach.Call(ctx, peer, &wire.Empty{})
	return err == nil && theirs.Domains >= t.Copies
}

// reach probes every block server from this one, which need not lead.
func (m *Manager) reach(ctx context.Context, _ *wire.Empty) (*Reach, error) {
	records, err := m.readServers(ctx)
	if err != nil {
		return nil, err
	}
	m.resolveDomains(records)
	names := slices.Sorted(maps.Keys(records))
	errs := inParallel(names, func(_ int, name string) error {
		_, err := m.describe(ctx, name, records[name].Addr)
		return err
	})
	answered := func(name string) bool { return errs[slices.Index(names, name)] == nil }
	return &Reach{Domains: countDomains(records, answered)}, ctx.Err()
}

func (m *Manager) readServers(ctx context.Context) (map[string]schema.BlockServer, error) {
	records := map[string]schema.BlockServer{}
	err := m.scan(ctx, schema.BlockServers, func(k kv.Key, value []byte) {
		records[schema.BlockServerName(k)] = *schema.BlockServerIn(value)
	})
	return records, err
}
