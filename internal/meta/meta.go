// Package meta is the metadata server: calls come in, and transactions go out.
//
// Run opens the store, and gives every duty of a leader its place on it: leases, arenas,
// grants, reclaiming and checking. Each of those is a package, and registers its own calls.
//
// What is left here is the calls about files. Each runs one rule of package namespace on the
// leader of its partition. A read goes through view (reads.go). Every change goes through
// change (change.go), which refuses a fenced epoch and makes a retry take effect once.
// To add a call, declare it in package api, write its rule, and join the two in files.go.
package meta

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/backup"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/delegation"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/meta/populate"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/meta/snapshot"
	"github.com/paddockfs/paddock/internal/meta/traffic"
	"github.com/paddockfs/paddock/internal/meta/upgrade"
	"github.com/paddockfs/paddock/internal/meta/usage"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// Config describes one metadata server.
type Config struct {
	// Addr is where it listens.
	Name, Addr, Filesystem string
	// These are the same on every server.
	Founders                     []store.Member
	Partitions, Replicas, Copies int
	// Sets and ReplicasGrow are as in store.Config.
	Sets         [][]string
	ReplicasGrow bool
	// TooFewHosts lets copies share a host. See arena.Config.
	TooFewHosts bool
	// DomainOf is as in store.Config.
	DomainOf func(name, addr string) string
	Lease    time.Duration
	// RootUID and RootGID own the top directory when the filesystem is new.
	RootUID, RootGID uint32
	// BlockServers are the addresses of those that are witnesses. See store.Config.
	BlockServers, SpreadBlockServers, NearBlockServers []string
	// Peers are as in store.Config.
	Peers []string
	// HighWater, NoteHighWater and LastWrite show a disk to be old when no witness can. See store.Config.
	HighWater     store.HighWater
	NoteHighWater func(store.HighWater) error
	LastWrite     disk.File
	// Grace is how long a server may be down before its replicas or copies are rebuilt. Zero means the default.
	Grace time.Duration

	Network     wire.Network
	FS          vfs.FS
	Dir         string
	MemoryBytes int64 // see store.Config
	ChunkBytes  int   // likewise
	Seed        uint64
	Log         *slog.Logger
	Metrics     prometheus.Registerer // may be nil
	// Prepare, if not nil, sees the server before it takes calls.
	Prepare func(*wire.Server)
	// Opened, if not nil, sees the store before it runs.
	Opened func(*store.Store)
}

// Run serves until ctx ends, the disk fails, or the program is found to be too old.
func Run(ctx context.Context, cfg Config) error {
	listener, err := cfg.Network.Listen(cfg.Addr)
	if err != nil {
		return fmt.Errorf("cannot listen on %s: %w", cfg.Addr, err)
	}
	defer listener.Close()
	pool, server := wire.NewPool(cfg.Network), wire.NewServer(cfg.Network)
	defer pool.Close()
	grantor := grant.NewGrantor(server, grant.Window(cfg.Lease), cfg.MemoryBytes)
	lookout := reclaim.NewLookout(grantor, job.NewBoard(server, cfg.Log, cfg.Metrics))
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	guard := upgrade.Guard(stop)
	s, err := store.Open(ctx, store.Config{
		Name: cfg.Name, Addr: cfg.Addr, Filesystem: cfg.Filesystem, Founders: cfg.Founders, Partitions: cfg.Partitions, Replicas: cfg.Replicas, ReplicasGrow: cfg.ReplicasGrow, Sets: cfg.Sets,
		Pool: pool, Server: server, FS: cfg.FS, Dir: cfg.Dir, Seed: cfg.Seed, MemoryBytes: cfg.MemoryBytes, ChunkBytes: cfg.ChunkBytes,
		BlockServers: cfg.BlockServers, SpreadBlockServers: cfg.SpreadBlockServers, NearBlockServers: cfg.NearBlockServers,
		Grace: cfg.Grace, Gate: lookout, Wrap: history.Keeping, MayLead: guard.MayLead, Busy: grantor.IsWaiting, Log: cfg.Log, Metrics: cfg.Metrics,
		Peers: cfg.Peers, HighWater: cfg.HighWater, NoteHighWater: cfg.NoteHighWater, LastWrite: cfg.LastWrite, Salvaged: salvaged, MigrateRow: schema.Migrate, DomainOf: cfg.DomainOf,
		SparseTables: []byte{byte(schema.FileLocks), byte(schema.Readers), byte(schema.Runners), byte(schema.Standings)},
		ShowsChange:  func(key []byte) bool { return schema.TableOf(kv.Key(key)) == schema.Receipts },
	})
	if err != nil {
		return err
	}
	pool.AllowDetours(detoursToBlockServers(s.Router(), cfg.Addr))
	s.WhileLeading(func(ctx context.Context, p paddock.Partition) { grantor.Lead(ctx, s, p) })
	assemble(cfg, s, pool, server, grantor, lookout, usage.Start(usage.Config{Store: s, Lookout: lookout, Server: server, Log: cfg.Log, Metrics: cfg.Metrics}))
	reclaim.Start(reclaim.Config{Store: s, Lookout: lookout, Pool: pool, Server: server, Log: cfg.Log, Metrics: cfg.Metrics})
	check.Start(check.Config{Store: s, Pool: pool, Server: server, Jobs: lookout.Jobs, Log: cfg.Log, Metrics: cfg.Metrics})
	populate.Serve(server, s)
	upgrade.Serve(server, s)
	// These are the bulk of a farm's load.
	limits := wire.Limits{Least: 2 * runtime.GOMAXPROCS(0), Each: 4, Most: math.MaxInt32, Span: 50 * time.Millisecond}
	server.Ration(limits, api.Lookup.ID, api.GetAttr.ID, api.Open.ID, api.Extents.ID, api.List.ID, api.GetXattr.ID, grant.Fetch.ID, grant.FetchShelf.ID, grant.Hold.ID,
		api.Make.ID, api.Link.ID, api.Remove.ID, api.Rename.ID, api.SetAttr.ID, api.SetXattr.ID, api.Publish.ID)
	if cfg.Opened != nil {
		cfg.Opened(s)
	}
	if cfg.Prepare != nil {
		cfg.Prepare(server)
	}

	var running sync.WaitGroup
	running.Go(func() { server.Serve(ctx, listener) })
	running.Go(func() { guard.Ask(ctx, s) })
	err = s.Run(ctx)
	stop(nil)
	running.Wait()
	if cause := context.Cause(ctx); errors.Is(cause, paddock.ErrVersion) {
		return cause
	}
	return err
}

// detoursToBlockServers has none between metadata servers, which move their leads away from a bad route instead.
func detoursToBlockServers(router *route.Router, own string) func(addr string) []string {
	return func(addr string) []string {
		if router.IsServer(addr) {
			return nil
		}
		return router.Vias(own)
	}
}

// assemble gives the store its duties and the server its methods.
func assemble(cfg Config, s *store.Store, pool *wire.Pool, server *wire.Server, grantor *grant.Grantor, lookout *reclaim.Lookout, quotas *usage.Keeper) {
	holders := lease.NewHolders(s)
	incomplete := newIncompleteLists(s, cfg.Log)
	s.WhileLeading(incomplete.tidy)
	var keeper *lease.Keeper
	arenas := arena.New(arena.Config{Store: s, Pool: pool, Server: server, Copies: cfg.Copies, TooFewHosts: cfg.TooFewHosts, Grace: cfg.Grace, Lease: cfg.Lease,
		Pieces: check.NewRescuer(s, pool), AskToSeal: func(e paddock.Epoch, through paddock.Token) { keeper.AskToSeal(e, through) },
		Metrics: cfg.Metrics, Holders: holders, Log: cfg.Log, Seed: cfg.Seed})
	keeper = lease.NewKeeper(lease.Config{DB: s, Server: server, Router: s.Router(), Length: cfg.Lease, FenceArenas: arenas.Fence, BreakIntents: incomplete.breakIntents,
		Room: func() api.Room { return arenas.Room() | quotas.Room() }, Log: cfg.Log, Metrics: cfg.Metrics})
	s.WhileLeading(func(ctx context.Context, p paddock.Partition) {
		if p == paddock.Control {
			keeper.Lead(ctx)
		}
	})
	backup.Start(backup.Config{Store: s, Arenas: arenas, Pool: pool, Server: server, Log: cfg.Log})
	snapshot.Start(snapshot.Config{Store: s, Lookout: lookout, Server: server, Hints: arenas.Hints, CallerOf: callerOf, Log: cfg.Log, Metrics: cfg.Metrics})
	traffic.ServePaths(server, s)
	arbiter := delegation.NewArbiter(server, s, holders, cfg.Lease)
	s.WhileLeading(arbiter.Lead)
	serveReservations(server, s)
	serveFiles(server, s, grantor, holders, arenas, arbiter, quotas, api.Caller{UID: cfg.RootUID, GID: cfg.RootGID}, cfg.Seed)
}
