// Package usage keeps the totals of directories, and decides what their quotas refuse.
// fs/namespace/sizes.go and quotas.go have the invariants. Each partition's leader has these duties:
//
//   - It carries what is pending up to the parents (rollup.go), sooner if a quota needs that (pace.go).
//   - It charges the inodes that a format before 6 stored (upgrade.go).
//   - It finds out when a quota of one of its directories fills or has room again (judge.go), and tells every partition (copies.go).
//   - It remembers what its own has been told (news.go).
//
// No step of those waits for a partition that it does not need (absences.go).
//
// A call looks at its directory's ancestors only while some quota is known to be full, or if it moves or reserves something (headroom.go).
// What a partition has been told, and what a server remembers of ancestors, can only let a call through.
// A refusal always rests on records and totals that were read for that call.
package usage

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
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
	// silentAt has, for each partition that is absent, when that was last seen.
	silentAt []atomic.Pointer[time.Time]
	// hurries lets calls share the settling of the totals, and secondLooks paces the refusals for which that is done.
	hurries     wait.Batcher[struct{}]
	secondLooks *rate.Limiter

	transactions prometheus.Counter
	fullness     *prometheus.GaugeVec
}

// A term is the state of one partition's duties, for as long as this server leads it.
type term struct {
	*Keeper
	ctx       context.Context
	partition paddock.Partition
	duties    sync.WaitGroup

	// told is what the partition's QuotaStates say.
	told *news
	// due has the quotas whose totals have moved, and reviews those whose rows have changed or are only being checked.
	due, reviews *queue
	// surveys has the directories whose slack is wanted.
	surveys *queue
	// rolling, judging and comparing each hold a value for everybody who is at that work.
	rolling, judging, comparing chan struct{}

	pending  reclaim.Backlog
	carrying *job.Job[paddock.Inode]
	copying  *job.Job[link]
	// carried changes with each round that carries something. It needs rolling.
	carried uint64

	mu sync.Mutex
	// flights has the directories whose amounts are on their way, and setbacks how often each has lately been in a batch that failed.
	flights  map[paddock.Inode]*flight
	setbacks map[paddock.Inode]int
	slacks   map[paddock.Inode]slack
	// A link's errand is taken out as it begins to run.
	errands map[link]*errand
	running map[link]bool
	// reviewed has the quotas of the partition's own directories.
	reviewed map[paddock.Inode]review
}

// Start gives the store these duties.
func Start(config Config) *Keeper {
	k := &Keeper{Config: config, terms: make([]atomic.Pointer[term], config.Store.Partitions()), parents: newParents()}
	k.silentAt = make([]atomic.Pointer[time.Time], len(k.terms))
	k.hurries = wait.Batcher[struct{}]{Pause: hurryPause, Most: math.MaxInt, Do: func(ctx context.Context, _ []struct{}) error {
		k.hurry(ctx, writePatience)
		return nil
	}}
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
	t := &term{Keeper: k, ctx: ctx, partition: p, told: newNews(), due: newQueue(), reviews: newQueue(), surveys: newQueue(), slacks: map[paddock.Inode]slack{},
		rolling: make(chan struct{}, 1), judging: make(chan struct{}, 1), comparing: make(chan struct{}, comparisonsAtOnce),
		pending: k.Lookout.Follow(ctx, k.Store, p, schema.PendingUsage), carried: rand.Uint64(),
		flights: map[paddock.Inode]*flight{}, setbacks: map[paddock.Inode]int{}, errands: map[link]*errand{}, running: map[link]bool{}, reviewed: map[paddock.Inode]review{}}
	t.carrying = t.begin("carry usage up", t.carryAgain)
	defer t.carrying.End()
	t.copying = job.Begin(ctx, k.Lookout.Jobs, job.Config[link]{Doing: "announce the state of a quota", Partition: p, Name: link.String, Again: t.resumeLinks})
	defer t.copying.End()
	k.terms[p].Store(t)
	defer k.terms[p].CompareAndSwap(t, nil)
	t.duties.Go(t.rollAlways)
	t.duties.Go(t.surveyInTurn)
	t.duties.Go(t.chargeOldInodes)
	t.duties.Go(t.followStates)
	t.duties.Go(t.judgeWhenDue)
	t.duties.Go(t.reviewInTurn)
	<-ctx.Done()
	t.mu.Lock() // whoever adds to duties from outside them holds it, and looks at ctx
	defer t.forgetAllGauges()
	t.mu.Unlock()
	t.duties.Wait()
}

// begin starts a job whose items are inodes.
func (t *term) begin(doing string, again func(...paddock.Inode)) *job.Job[paddock.Inode] {
	return job.Begin(t.ctx, t.Lookout.Jobs, job.Config[paddock.Inode]{Doing: doing, Partition: t.partition, Again: again,
		Name: func(id paddock.Inode) string { return fmt.Sprint("inode ", id) }})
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

// take waits for its turn at a term's rolling, judging or comparing.
func take(ctx context.Context, turn chan struct{}) (end func(), _ error) {
	select {
	case turn <- struct{}{}:
		return func() { <-turn }, nil
	case <-ctx.Done():
		return nil, paddock.Interrupted(ctx)
	}
}

func inodeOf(k kv.Key) paddock.Inode { return schema.Number[paddock.Inode](k, 0) }
