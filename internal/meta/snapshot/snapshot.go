// Package snapshot takes, deletes and serves snapshots. Package fs/history has their invariants.
//
// The control partition's leader keeps the list (list.go) and runs the schedule (schedule.go). Each partition's leader
// answers reads (reads.go), says what differs between two snapshots (changes.go), and prunes the history of those that are deleted (prune.go).
package snapshot

import (
	"context"
	"log/slog"
	"sync"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

// troubleRest is how long a duty waits after a failure.
const troubleRest = time.Second

// Config is what one metadata server gives to snapshots.
type Config struct {
	// Store must have been opened with Lookout as its Gate and history.Keeping as its Wrap, and not be running yet.
	Store   *store.Store
	Lookout *reclaim.Lookout
	Server  *wire.Server
	// Hints says where extents can probably be read.
	Hints func(context.Context, []schema.Extent) []api.Placement
	// CallerOf returns who a caller counts as, given the credential that its call came with.
	CallerOf func(context.Context, api.Caller) api.Caller
	Log      *slog.Logger
	Metrics  prometheus.Registerer // may be nil
}

type keeper struct {
	Config
	// changing holds a value while the list is being changed, so that two changes do not spoil each other in every partition.
	changing chan struct{}
	// pruning holds a value while a partition is pruned on a disk that is nearly full.
	pruning     chan struct{}
	rescheduled wait.Bell
	// places has where directories were, which never changes.
	places  *lru.Cache[pastInode, schema.Link]
	overdue prometheus.Gauge
}

// Start gives the store these duties.
func Start(config Config) {
	k := &keeper{Config: config, changing: make(chan struct{}, 1), pruning: make(chan struct{}, 1), rescheduled: wait.NewBell()}
	k.places, _ = lru.New[pastInode, schema.Link](1 << 16) // fails only for a size below 1
	k.overdue = promauto.With(config.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "paddock_snapshot_overdue", Help: "1 while the schedule is paused, or cannot take or expire a snapshot. The leader of the control partition reports it."})
	handleAtControl(k, Take, k.takeByHand)
	handleAtControl(k, Delete, k.deleteByHand)
	handleAtControl(k, List, k.list)
	handleAtControl(k, SetSchedule, k.setSchedule)
	handleAtControl(k, api.NameSnapshots, k.names)
	api.Changes.Handle(config.Server, k.changes)
	k.serveReads()
	config.Store.WhileLeading(func(term context.Context, p paddock.Partition) {
		var duties sync.WaitGroup
		if p == paddock.Control {
			duties.Go(func() { k.followSchedule(term) })
		}
		k.pruneOnRequest(term, p)
		duties.Wait()
	})
}

func handleAtControl[Request, Reply any](k *keeper, m wire.Method[Request, Reply], answer func(context.Context, *Request) (*Reply, error)) {
	m.Handle(k.Server, func(ctx context.Context, r *Request) (*Reply, error) {
		if err := k.leads(paddock.Control); err != nil {
			return nil, err
		}
		return answer(ctx, r)
	})
}

// leads sends the caller elsewhere unless this server leads p.
func (k *keeper) leads(p paddock.Partition) error {
	switch {
	case int(p) >= k.Store.Partitions():
		return syscall.ESTALE
	case !k.Store.Leads(p):
		return paddock.ErrNotLeader
	}
	return nil
}
