// Package usage keeps the totals of directories, and decides what their quotas refuse.
// fs/namespace/sizes.go and quotas.go have the invariants. Each partition's leader has these duties:
//
//   - It carries what is pending up to the parents (rollup.go).
//   - It charges the inodes that a format before 6 stored (upgrade.go).
//   - It tells every partition when a quota of one of its directories fills or has room again (announce.go), and remembers what its own has been told.
//
// A call looks at its directory's ancestors only while some quota is known to be full (headroom.go).
// What a partition has been told, and what a server remembers of ancestors, can only let a call through.
// A refusal always rests on records and totals that were read for that call.
package usage

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

// Config is what one metadata server gives to a Keeper.
type Config struct {
	// Store must have been opened with Lookout as its Gate, and not be running yet.
	Store   *store.Store
	Lookout *reclaim.Lookout
	Server  *wire.Server
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

// A Keeper is one metadata server's part.
type Keeper struct {
	Config
	// terms has one for each partition, which is nil unless this server leads it.
	terms   []atomic.Pointer[term]
	parents parents
	// secondLooks paces the refusals for which the totals are hurried.
	secondLooks *rate.Limiter

	transactions prometheus.Counter
	fullness     *prometheus.GaugeVec
}

// A term is the state of one partition's duties, for as long as this server leads it.
type term struct {
	*Keeper
	ctx       context.Context
	partition paddock.Partition

	pending reclaim.Backlog
	// rolling and judging each hold a value while somebody is at that work.
	rolling, judging chan struct{}
	// carried changes with each round that carries something. It needs rolling.
	carried uint64
	// judged has the quotas of the partition's own directories. It needs judging.
	judged map[paddock.Inode]*judgement
	// told is what the partition's QuotaStates say.
	told atomic.Pointer[news]

	mu sync.Mutex
	// due has the directories whose quotas are to be judged, and says of each whether to do so afresh.
	due    map[paddock.Inode]bool
	hasDue wait.Bell
}

// Start gives the store these duties.
func Start(config Config) *Keeper {
	k := &Keeper{Config: config, terms: make([]atomic.Pointer[term], config.Store.Partitions()), parents: newParents()}
	k.secondLooks = rate.NewLimiter(rate.Every(secondLookEvery), secondLookBurst)
	k.transactions = promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "paddock_usage_rollups_total", Help: "Transactions that carried changes of usage up to parent directories."})
	k.fullness = promauto.With(config.Metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "paddock_quota_used_ratio", Help: "How much of a quota's limit on bytes or files is used. The leader of the directory's partition reports it.",
	}, []string{"inode", "path", "limit"})
	rollUp.Handle(config.Server, k.rollUp)
	config.Store.WhileLeading(k.lead)
	return k
}

func (k *Keeper) lead(ctx context.Context, p paddock.Partition) {
	t := &term{Keeper: k, ctx: ctx, partition: p, pending: k.Lookout.Follow(ctx, k.Store, p, schema.PendingUsage),
		rolling: make(chan struct{}, 1), judging: make(chan struct{}, 1), carried: rand.Uint64(),
		judged: map[paddock.Inode]*judgement{}, due: map[paddock.Inode]bool{}, hasDue: wait.NewBell()}
	t.told.Store(&news{})
	k.terms[p].Store(t)
	defer k.terms[p].CompareAndSwap(t, nil)
	var duties sync.WaitGroup
	duties.Go(t.rollAlways)
	duties.Go(t.chargeOldInodes)
	duties.Go(t.followStates)
	duties.Go(t.judgeWhenDue)
	duties.Wait()
}

func (k *Keeper) termOf(p paddock.Partition) (*term, error) {
	if int(p) < len(k.terms) {
		if t := k.terms[p].Load(); t != nil {
			return t, nil
		}
	}
	return nil, paddock.ErrNotLeader
}

// exists reports whether the number could be an inode's. A damaged one may name no partition.
func (k *Keeper) exists(id paddock.Inode) bool { return int(id.Partition()) < len(k.terms) }

// take waits for its turn at a term's rolling or judging.
func take(ctx context.Context, turn chan struct{}) (end func(), _ error) {
	select {
	case turn <- struct{}{}:
		return func() { <-turn }, nil
	case <-ctx.Done():
		return nil, paddock.Interrupted(ctx)
	}
}

// view runs a function that only peeks. No write depends on how fresh its result is.
func (k *Keeper) view(ctx context.Context, p paddock.Partition, peek func(kv.Tx)) error {
	return k.Store.View(kv.TrustingClocks(ctx), p, func(tx kv.Tx) error {
		peek(tx)
		return nil
	})
}

// trouble logs a failure, and waits before the work is tried again.
func (t *term) trouble(doing string, err error) {
	level := slog.LevelWarn
	if paddock.Transient(err) || t.ctx.Err() != nil {
		level = slog.LevelDebug
	}
	t.Log.Log(t.ctx, level, "could not "+doing, "partition", t.partition, "error", err)
	wait.For(t.ctx, troubleRest)
}

func inodeOf(k kv.Key) paddock.Inode { return schema.Number[paddock.Inode](k, 0) }
