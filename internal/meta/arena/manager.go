// Package arena decides where arenas are kept and who may append to them.
//
// An arena is lent to an epoch for a tenure (lend.go). When the tenure is sealed or
// fenced, and every copy has confirmed that, the arena is handed on or retired
// (settle.go). Meanwhile its copies are kept whole, and moved off servers that are
// lost or draining (heal.go). The leader of the control partition does all this from
// stored records, so its successor carries on from any step. What it keeps in memory
// of the block servers (member.go, fleet.go) only steers choices, and nothing is safe because of it.
//
// Any server can say where an arena is, and whether a piece lies in a tenure (locate.go, layout.go).
package arena

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// DefaultGrace outlasts a restart or an upgrade of a block server's process.
	DefaultGrace = time.Minute

	// answerTimeout is how long a block server may take over a call that moves no data.
	answerTimeout = time.Second
	retryPause    = 100 * time.Millisecond
	cacheEntries  = 1 << 16
)

// Holders refuses a caller whose credential did not take the epoch.
type Holders interface {
	Check(context.Context, paddock.Epoch) error
}

// Config is what a Manager needs.
type Config struct {
	Store   *store.Store
	Pool    *wire.Pool
	Server  *wire.Server
	Holders Holders
	Copies  int
	// TooFewHosts says that the filesystem's description has fewer failure domains than copies. See resolveDomains.
	TooFewHosts bool
	Pieces      Pieces // nil if there are no files
	// AskToSeal tells an epoch, some time soon, that its tenures up to the token are wanted back. It goes with Pieces.
	AskToSeal func(paddock.Epoch, paddock.Token)
	// Lease is how long an epoch may go without renewing.
	Lease time.Duration
	// Grace is how long a block server may be down before its copies are rebuilt elsewhere. Zero means the default.
	Grace   time.Duration
	Seed    uint64
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

// A Manager is the arenas' part of one metadata server.
type Manager struct {
	Config
	term        atomic.Pointer[term]
	recordsRead prometheus.Counter
	hints       *lru.Cache[paddock.ArenaID, hint]
	tenures     *lru.Cache[tenureID, schema.Tenure]
	// toldThrough is the last token that learnRecent has heard of.
	toldThrough atomic.Uint64
}

// New returns a manager that answers on the server whenever the store leads the control partition. Call it before the store runs.
func New(config Config) *Manager {
	config.Grace = cmp.Or(config.Grace, DefaultGrace)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	m := &Manager{Config: config}
	m.hints, _ = lru.New[paddock.ArenaID, hint](cacheEntries) // fails only for a size below 1
	m.tenures, _ = lru.New[tenureID, schema.Tenure](cacheEntries)

	m.exportMetrics()
	handle(m, api.TakeArena, (*term).take)
	handle(m, api.Seal, (*term).seal)
	handle(m, api.Locate, (*term).locate)
	handle(m, api.KeepRoom, (*term).keepRoom)
	handle(m, api.Space, (*term).space)
	handle(m, api.ReportDamage, (*term).mend)
	handle(m, block.Register, (*term).register)
	handle(m, GetStatus, (*term).status)
	handle(m, GetMargin, (*term).margin)
	handle(m, SetState, (*term).setState)
	handle(m, listRecent, (*term).listRecent)
	installSeals.Handle(m.Server, m.installSeals)
	getReach.Handle(m.Server, m.reach)
	findClaims.Handle(m.Server, m.findClaims)
	config.Store.WhileLeading(func(ctx context.Context, p paddock.Partition) {
		if p == paddock.Control {
			m.lead(ctx)
		}
	})
	return m
}

func handle[Request, Reply any](m *Manager, method wire.Method[Request, Reply], handler func(*term, context.Context, *Request) (*Reply, error)) {
	method.Handle(m.Server, func(ctx context.Context, request *Request) (*Reply, error) {
		t := m.term.Load()
		if t == nil {
			return nil, paddock.ErrNotLeader
		}
		return handler(t, ctx, request)
	})
}

// A term is one spell of leading the control partition.
type term struct {
	*Manager
	ctx    context.Context
	orders chan *order
	// tallyOrders go to tallyLoop.
	tallyOrders chan tallyOrder
	seals       wait.Batcher[Seal]
	ends        wait.Batcher[*doubtedEnd]
	// reloading admits one reload of the fleet at a time, so that an older never follows a newer.
	reloading chan struct{}
	healer    healer
	// restored is the last backup that the filesystem was restored from, or zero.
	restored uint64
	// rollbacks are those that are known to be stored.
	rollbacks sync.Map
	keeper    *keeper
	lowSpace  atomic.Pointer[spaceVerdict]
	// recalledAt is when writers were last asked for their credit.
	recalledAt atomic.Pointer[time.Time]
	// shortSince is when a writer first had to wait for credit, or nil if an arena has been lent since.
	shortSince atomic.Pointer[time.Time]
	// refusals limits what is logged about writers that are given no arena.
	refusals rate.Sometimes

	mu      sync.Mutex
	running sync.WaitGroup
	over    bool // nothing more may be added to running
	random  *rand.Rand
	members map[string]*member
	spares  []spare // the most lately handed on last
	recent  []Lent  // see recent.go
	turns   []*turn // see keep_turns.go
	// hostsShared says that servers on one host count as different domains, for want of hosts.
	hostsShared bool
	// settling has the epochs that a goroutine is seeing to, and whether it must look again.
	settling map[paddock.Epoch]bool
	// endChecks are those under way, by the boot of the run that each is about.
	endChecks map[uint64]*endCheck
}

func (m *Manager) lead(ctx context.Context) {
	t := &term{
		Manager: m, ctx: ctx, orders: make(chan *order), tallyOrders: make(chan tallyOrder), reloading: make(chan struct{}, 1),
		refusals: rate.Sometimes{Interval: refusalPause},
		keeper:   newKeeper(m.Store.Partitions()),
		healer:   newHealer(),
		random:   rand.New(rand.NewPCG(m.Seed, uint64(time.Now().UnixNano()))),
		members:  map[string]*member{}, settling: map[paddock.Epoch]bool{}, endChecks: map[uint64]*endCheck{},
	}
	t.seals = wait.Batcher[Seal]{Pause: roundPause, Most: maxOrders, Do: t.sealEverywhere}
	t.ends = wait.Batcher[*doubtedEnd]{Pause: roundPause, Most: endsAtOnce, Do: t.judgeDoubted}
	for (t.view(ctx, t.readRestored) != nil || t.view(ctx, t.keeper.read) != nil || t.reload(ctx) != nil) && wait.For(ctx, retryPause) {
	}
	m.term.Store(t)
	t.mu.Lock()
	t.spawn(t.lendLoop)
	t.spawn(t.keepLoop)
	t.spawn(t.reviewLoop)
	t.spawn(t.healLoop)
	t.spawn(t.refillLoop)
	t.spawn(t.reachLoop)
	t.spawn(t.tallyLoop)
	t.mu.Unlock()

	<-ctx.Done()
	m.term.CompareAndSwap(t, nil)
	t.mu.Lock()
	t.over = true
	t.mu.Unlock()
	t.running.Wait()
}

// spawn runs fn until the term ends. The caller holds the lock.
func (t *term) spawn(fn func()) {
	if !t.over {
		t.running.Go(fn)
	}
}

func (m *Manager) view(ctx context.Context, fn func(kv.Tx) error) error {
	return m.Store.View(ctx, paddock.Control, fn)
}

func (m *Manager) update(ctx context.Context, fn func(kv.Tx) error) error {
	return m.Store.Update(ctx, paddock.Control, fn)
}

func (m *Manager) scan(ctx context.Context, table schema.Table, visit func(kv.Key, []byte)) error {
	return kv.ViewAll(ctx, m.Store, table.In(paddock.Control), visit)
}

func getArena(tx kv.Tx, id paddock.ArenaID) *schema.Arena {
	return schema.Get[schema.Arena](tx, schema.ArenaKey(id))
}

func getServer(tx kv.Tx, name string) *schema.BlockServer {
	return schema.BlockServerIn(tx.Get(schema.BlockServerKey(name)))
}

// Delete removes the record of an arena that has no owner and nothing that a file refers to.
func Delete(tx kv.Tx, id paddock.ArenaID) {
	schema.DeleteArena(tx, id)
	tx.Delete(schema.SpareKey(id))
}

// inParallel calls fn with every element at once, and returns what each call did.
func inParallel[T any](elements []T, fn func(int, T) error) []error {
	errs := make([]error, len(elements))
	var calls sync.WaitGroup
	for i, element := range elements {
		calls.Go(func() { errs[i] = fn(i, element) })
	}
	calls.Wait()
	return errs
}

// ask makes a call that moves no data.
func ask[Request, Reply any](ctx context.Context, c *wire.Client, method wire.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return method.Call(ctx, c, request)
}
