// Package sim runs a whole cluster in one process, on virtual time.
//
// The metadata servers, block servers and clients are the real ones. Only what
// surrounds them is made up: the network is a simnet, disks are in memory and lose
// unsynced writes, and a few lines stand in for the kernel. So a test can cut the
// power, and a minute of faults takes a fraction of a second.
//
// A seed fixes a schedule's shape, load and faults, but not the order in which
// goroutines run. A failure may therefore need several tries to come back, and
// the first one keeps its log and history.
//
// Two things cannot be simulated. All nodes share one clock, and the timers of a
// paused node keep running. The torture, which stops real processes, covers the second.
package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
)

const (
	filesystem = "simulated"
	adminName  = "admin"
	// timeLimit is far longer than any test takes in virtual time, unless something hangs.
	timeLimit = 20 * time.Minute
	// windDown lets the last timeouts of stopped nodes run out.
	windDown = 15 * time.Second
)

// A Shape describes a cluster.
type Shape struct {
	Seed                         uint64
	Meta, Block, Mounts          int
	Partitions, Replicas, Copies int
	// Sets are as in store.Config.
	Sets [][]string
	// Spares is how many metadata servers run without being members.
	Spares          int
	Lease, Patience time.Duration
	// Grace is how long a server may be down before what it held is rebuilt elsewhere. Zero means the default.
	Grace time.Duration
	// Latency and SyncTime are never zero, so that a fault can come between any two steps.
	Latency, SyncTime time.Duration
	// Dawdle is the longest wait between two parts of one write(2).
	Dawdle time.Duration
	// Mapped is the share of opens that take delegations, as they would for a memory map.
	Mapped float64
	// MetaDiskBytes is what a metadata server is told of its disk. On a small one it keeps short logs.
	MetaDiskBytes uint64
	// DeviceBytes, if not zero, puts the block servers on raw devices of that size.
	DeviceBytes int64
	// ChunkBytes, if not zero, cuts snapshots small, so that they take many calls as real ones do.
	ChunkBytes int
	NoCache    bool
	// NotesStay keeps a metadata server's notes when its disk is emptied or put back. Otherwise they go with it.
	NotesStay bool
	// Hold keeps a fenced mount out until it is told to rejoin. Otherwise it resumes, which gives its old calls the best chance.
	Hold     bool
	LogLevel slog.Level
}

// Usual returns the shape that `paddock up` makes, but with fewer mounts.
func Usual() Shape {
	return Shape{Meta: 3, Block: 3, Mounts: 2, Partitions: 4, Replicas: 3, Copies: 2, MetaDiskBytes: 100 << 30,
		Lease: 10 * time.Second, Patience: 2 * time.Minute, Latency: time.Millisecond, SyncTime: time.Millisecond}
}

// A Cluster is a set of nodes, and the means to hurt them.
type Cluster struct {
	*testing.T
	Shape  Shape
	Net    *simnet.Net
	Metas  []*MetaServer
	Blocks []*BlockServer
	Mounts []*Mount

	log     *slog.Logger
	began   time.Time
	pool    *wire.Pool // an administrator's
	router  *route.Router
	ctx     context.Context
	running sync.WaitGroup

	mu       sync.Mutex
	random   *rand.Rand
	watchers map[*func(Answer)]bool
}

// Run starts a cluster in a synctest bubble, runs test once every mount has joined, and stops it.
// Pebble pools objects that belong to a bubble, so only one may run in a process at a time.
func Run(t *testing.T, shape Shape, test func(*Cluster)) {
	defer func() {
		runtime.GC() // two collections empty every sync.Pool
		runtime.GC()
	}()
	defer func() {
		if r := recover(); r != nil && !isPebblesLeak(r) {
			panic(r)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		defer time.AfterFunc(timeLimit, func() { panic("the cluster hangs\n\n" + allStacks()) }).Stop()
		ctx, stop := context.WithCancel(context.Background())
		c := newCluster(ctx, t, shape)
		defer func() {
			stop()
			for _, b := range c.Blocks {
				b.Disk().Resume()
			}
			c.pool.Close()
			c.running.Wait()
			time.Sleep(windDown)
		}()
		for _, n := range c.Nodes() {
			n.start()
		}
		c.Must(host.Format(ctx, c.pool, Names(c.Metas[:shape.Meta])))
		c.AwaitMounts()
		c.Await("every block server has registered", time.Minute, func() bool {
			fleet, err := control(c, arena.GetStatus, &wire.Empty{})
			return err == nil && len(fleet.Servers) >= shape.Block
		})
		test(c)
	})
}

// isPebblesLeak reports whether a bubble panicked only over the goroutine that Pebble
// leaves behind when a compaction meets a damaged table. Any other leak fails the test.
func isPebblesLeak(panicked any) bool {
	return strings.Contains(fmt.Sprint(panicked), "blocked goroutines remain") &&
		!slices.ContainsFunc(strings.Split(allStacks(), "\n\n"), func(stack string) bool {
			return strings.Contains(stack, "synctest bubble") && !strings.Contains(stack, "(*RawColumnWriter).drainWriteQueue")
		})
}

func allStacks() string {
	stacks := make([]byte, 16<<20)
	return string(stacks[:runtime.Stack(stacks, true)])
}

func newCluster(ctx context.Context, t *testing.T, shape Shape) *Cluster {
	c := &Cluster{T: t, Shape: shape, Net: simnet.New(), began: time.Now(), ctx: ctx,
		random: rand.New(rand.NewPCG(shape.Seed, 1)), watchers: map[*func(Answer)]bool{}}
	c.log = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: shape.LogLevel,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String("t", fmt.Sprintf("%.6f", time.Since(c.began).Seconds()))
			}
			return a
		}}))
	c.watchTokens()
	c.Net.Seed(shape.Seed)
	c.Net.Delay(simnet.Everyone, simnet.Everyone, shape.Latency)
	for i := range shape.Meta + shape.Spares {
		c.Metas = append(c.Metas, c.newMetaServer(fmt.Sprint("meta", i+1)))
	}
	for i := range shape.Block {
		c.Blocks = append(c.Blocks, c.newBlockServer(fmt.Sprint("block", i+1)))
	}
	for i := range shape.Mounts {
		c.Mounts = append(c.Mounts, c.newMount(fmt.Sprint("mount", i+1)))
	}
	c.pool = wire.NewPool(c.Net.Node(adminName, paddock.RoleAdmin))
	c.router = route.New(c.pool, Names(c.Metas))
	return c
}

// Servers returns the metadata and block servers.
func (c *Cluster) Servers() []*Node { return append(nodesOf(c.Metas), nodesOf(c.Blocks)...) }

// Nodes returns the servers and the mounts.
func (c *Cluster) Nodes() []*Node { return append(c.Servers(), nodesOf(c.Mounts)...) }

// Node returns the node of the given name.
func (c *Cluster) Node(name string) *Node {
	return c.Nodes()[slices.Index(Names(c.Nodes()), name)]
}

// fork returns a source of randomness for one goroutine.
func (c *Cluster) fork() *rand.Rand {
	c.mu.Lock()
	defer c.mu.Unlock()
	return rand.New(rand.NewPCG(c.random.Uint64(), 0))
}

// Await fails the test unless the condition comes to hold within limit.
func (c *Cluster) Await(what string, limit time.Duration, holds func() bool) {
	c.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > limit {
			c.Fatalf("waited %v in vain until %s", limit, what)
		}
	}
}

// AwaitMounts returns once every mount has joined.
func (c *Cluster) AwaitMounts() {
	c.Helper()
	c.Await("every mount has joined", time.Minute, func() bool {
		return !slices.ContainsFunc(c.Mounts, func(m *Mount) bool { return m.Client() == nil })
	})
}

// Must fails the test on an error.
func (c *Cluster) Must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}
