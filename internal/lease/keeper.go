// Package lease gives out epochs, notices when their holders go quiet, and fences them.
//
// A Keeper runs on the control partition's leader. A Lease is the holder's side.
// Timers only decide when a fence starts. What makes it safe is stored: the
// Standing that every change compares, and the tokens that block servers check.
package lease

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A Store holds the epochs.
type Store interface {
	kv.DB
	// Room fails if a disk that holds the partition is nearly full.
	Room(paddock.Partition) error
}

// Config is what a Keeper needs.
type Config struct {
	DB     Store
	Server *wire.Server
	// Router, if not nil, lets this server pass renewals on to the leader.
	Router *route.Router
	// Length is how long an epoch may go without renewing.
	Length time.Duration
	// FenceArenas installs a fence on the block servers that are up.
	FenceArenas func(context.Context, paddock.Epoch)
	// BreakIntents removes the epoch's rows of schema.IntentsOf a partition that refuses it, but for the files that it sets aside.
	// It is called only if some partition has any.
	BreakIntents func(context.Context, paddock.Partition, paddock.Epoch) (setAside []kv.Failure[paddock.Inode], _ error)
	// Room, if not nil, is passed on to every epoch.
	Room    func() api.Room
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil

	recorded *prometheus.CounterVec // made by NewKeeper
}

// A Keeper answers the calls of api/lease.go while Lead runs.
type Keeper struct {
	Config
	term atomic.Pointer[term]
}

// NewKeeper returns a keeper whose methods are on the server.
func NewKeeper(cfg Config) *Keeper {
	k := &Keeper{Config: cfg}
	if k.Room == nil {
		k.Room = func() api.Room { return api.RoomUnknown }
	}
	k.recorded = promauto.With(cfg.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_fences_total", Help: "Fences that this server has recorded."}, []string{"reason"})
	// Prometheus sees no increase in a series that begins with its first event.
	for _, reason := range []string{reasonExpired, reasonLeft, reasonReplaced, reasonRequested, reasonSalvaged} {
		k.recorded.WithLabelValues(reason)
	}
	handle(k, api.Join, (*term).join)
	api.Renew.Handle(k.Server, k.renewOrRelay)
	handle(k, api.RenewFor, (*term).renew)
	handle(k, api.Leave, (*term).leave)
	handle(k, api.Fence, (*term).fenceOnRequest)
	handle(k, api.Epochs, (*term).list)
	handle(k, api.Census, (*term).census)
	handle(k, api.Hail, (*term).holdForHail)
	handle(k, api.Held, (*term).noteHeld)
	handle(k, api.Release, (*term).release)
	return k
}

func handle[Request, Reply any](k *Keeper, m wire.Method[Request, Reply], handler func(*term, context.Context, *Request) (*Reply, error)) {
	m.Handle(k.Server, func(ctx context.Context, request *Request) (*Reply, error) {
		t := k.term.Load()
		if t == nil {
			return nil, paddock.ErrNotLeader
		}
		return handler(t, ctx, request)
	})
}

// Lead keeps the leases until ctx ends. Run it for each term of leading the control partition.
func (k *Keeper) Lead(ctx context.Context) {
	t := newTerm(ctx, k.Config)
	defer t.close()
	if !insist(ctx, t.open) {
		return
	}
	k.term.Store(t)
	defer k.term.CompareAndSwap(t, nil)
	var noting sync.WaitGroup
	defer noting.Wait()
	noting.Go(t.noteSilences)
	t.run()
}

// AskToSeal puts a request in the epoch's next renewal. It may be lost, so ask for as long as it matters.
func (k *Keeper) AskToSeal(e paddock.Epoch, through paddock.Token) {
	t := k.term.Load()
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if tenant := t.tenants[e]; tenant != nil {
		tenant.sealThrough = max(tenant.sealThrough, through)
	}
}

// insist repeats step until it succeeds, and reports false if ctx ends first.
func insist(ctx context.Context, step func() error) bool {
	for step() != nil {
		if !wait.For(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}

// eachEpoch visits the stored epochs from the given one on.
func eachEpoch(tx kv.Tx, from paddock.Epoch, visit func(paddock.Epoch, *schema.Epoch)) {
	epochs := kv.Range{From: schema.EpochKey(from), To: schema.Epochs.In(paddock.Control).To}
	kv.ScanAll(tx, epochs, func(k kv.Key, value []byte) { visit(schema.Number[paddock.Epoch](k, 0), schema.EpochIn(value)) })
}

// eachName visits the records of fenced names. It passes over a damaged one, which only keeps its own mounts from rejoining.
func eachName(tx kv.Tx, visit func(kv.Key, *schema.MountName)) {
	kv.ScanAll(tx, schema.MountNames.In(paddock.Control), func(k kv.Key, value []byte) {
		if name := schema.Decoded[schema.MountName](value); name != nil {
			visit(k, name)
		}
	})
}

// checkHolder refuses a caller whose credential did not take the epoch.
func checkHolder(ctx context.Context, e paddock.Epoch, holder string) error {
	return checkName(wire.PeerOf(ctx).Name, e, holder)
}

func checkName(name string, e paddock.Epoch, holder string) error {
	if name != holder {
		return fmt.Errorf("%s does not hold epoch %d: %w", name, e, paddock.ErrDenied)
	}
	return nil
}
