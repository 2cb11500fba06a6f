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
	"slices"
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

// Config is what a Keeper needs.
type Config struct {
	DB     kv.DB
	Server *wire.Server
	// Router, if not nil, lets this server pass renewals on to the leader.
	Router *route.Router
	// Length is how long an epoch may go without renewing.
	Length time.Duration
	// FenceArenas installs a fence on the block servers that are up.
	FenceArenas func(context.Context, paddock.Epoch)
	// IsSpaceLow, if not nil, is passed on to every epoch.
	IsSpaceLow func() bool
	Log        *slog.Logger
	Metrics    prometheus.Registerer // may be nil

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
	if k.IsSpaceLow == nil {
		k.IsSpaceLow = func() bool { return false }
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

// The list of epochs must fit in one message, since "paddock fence" needs it.
const (
	// maxListBytes leaves room for the held mounts.
	maxListBytes = wire.MaxMessageBytes / 2
	// maxListBytesPerHolder is for the unfenced epochs of one credential: some 20,000 with usual names.
	maxListBytesPerHolder = wire.MaxMessageBytes / 8
)

// listedBytes returns the most that an epoch takes in the list.
func listedBytes(name string) int { return len(name) + 64 }

func (t *term) list(ctx context.Context, _ *wire.Empty) (*api.EpochsReply, error) {
	reply := api.EpochsReply{HeldKnownIn: max(heldSilence-time.Since(t.began), 0)}
	return &reply, t.DB.View(ctx, paddock.Control, func(tx kv.Tx) error {
		reply.Epochs = nil
		fencedNames := map[kv.Key]int64{}
		kv.ScanAll(tx, schema.FencedNames(), func(key kv.Key, date []byte) { fencedNames[key] = kv.Counter(date) })
		eachEpoch(tx, 0, func(e paddock.Epoch, record *schema.Epoch) {
			reply.Epochs = append(reply.Epochs, api.EpochStatus{
				Epoch: e, Name: record.Name, Purpose: record.Purpose, State: record.State.String(), Reason: record.Reason,
				Pardon: pardonAfter(record, fencedNames[schema.FencedNameKey(record.Name)]),
			})
		})
		reply.Epochs = t.withHeld(tx, withoutOldest(reply.Epochs))
		return nil
	})
}

// withoutOldest leaves out fenced epochs, the oldest first, while the list is too long.
func withoutOldest(epochs []api.EpochStatus) []api.EpochStatus {
	excess := -maxListBytes
	for _, e := range epochs {
		excess += listedBytes(e.Name)
	}
	return slices.DeleteFunc(epochs, func(e api.EpochStatus) bool {
		if excess <= 0 || e.State != schema.Fenced.String() {
			return false
		}
		excess -= listedBytes(e.Name)
		return true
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
