// Package store is a sorted map, cut into partitions, replicated by Raft and
// changed by conditional transactions. It knows nothing of files.
//
// A transaction is optimistic. Its function reads what the leaders have committed
// and gathers changes (tx.go). The leader of its partition then checks the reads
// against a window of recent writes, in memory, and puts only the changes in the
// log (admission.go, window.go). One that spans partitions first prepares in the
// others, and is decided by a single entry at home (coordinator.go,
// participant.go). One that keeps losing takes a ticket, and others then wait for
// it (locks.go). Package host does the replicating, and docs/store.md tells the whole story.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/store/host/roster"
	"github.com/paddockfs/paddock/internal/wait"
)

// A Store is one server's part of the store, and its way to all the rest.
type Store struct {
	config   Config
	founding *roster.Roster
	host     *host.Host
	router   *route.Router

	leaders      []atomic.Pointer[leader]
	whileLeading []func(context.Context, paddock.Partition)
	// nonce tells this server's tickets from each other, and from other servers'.
	nonce atomic.Uint64
	// mirrored is the bytes that all the leaders have in mirrors.
	mirrored atomic.Int64
	// stranded is as in Status.
	stranded atomic.Pointer[[]string]

	conflicts, crossings prometheus.Counter
}

// Open opens the data directory, or makes it, and registers the store's methods with the server.
// If the disk is full, it waits for room until ctx ends.
func Open(ctx context.Context, config Config) (*Store, error) {
	if len(config.Founders) == 0 || config.Partitions < 1 || config.Partitions > MaxPartitions {
		return nil, fmt.Errorf("a store needs a founder, and from 1 to %d partitions", MaxPartitions)
	}
	config.Replicas = min(cmp.Or(config.Replicas, 3), len(config.Founders))
	config.MemoryBytes = max(config.MemoryBytes, minMemoryBytes)
	config.ChunkBytes = cmp.Or(config.ChunkBytes, int(min(config.MemoryBytes/256, 1<<20)))
	config.Grace = cmp.Or(config.Grace, DefaultGrace)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	var servers []roster.Server
	for _, m := range config.Founders {
		servers = append(servers, roster.Server{Name: m.Name, Addr: m.Addr})
	}
	founding := roster.Found(servers, config.Partitions, config.Replicas)
	if len(config.Sets) > 0 {
		founding = roster.FoundOnSets(servers, config.Partitions, config.Sets)
	}
	s := &Store{
		config: config, founding: founding,
		router: route.New(config.Pool, nil), leaders: make([]atomic.Pointer[leader], config.Partitions),
	}
	s.nonce.Store(xxhash.Sum64String(config.Name) << 32)
	var err error
	s.host, err = host.Open(ctx, host.Config{
		Name: config.Name, Addr: config.Addr, Filesystem: config.Filesystem, Founding: s.founding, BlockServers: config.BlockServers,
		SpreadBlockServers: config.SpreadBlockServers, NearBlockServers: config.NearBlockServers,
		ReplicasGrow: config.ReplicasGrow, Peers: config.Peers, HighWater: config.HighWater, NoteHighWater: config.NoteHighWater, LastWrite: config.LastWrite,
		Disk: disk.Config{FS: config.FS, Dir: config.Dir, MemoryBytes: config.MemoryBytes, Log: config.Log},
		Pool: config.Pool, Server: config.Server, Router: s.router, Lead: s.lead, Salvaged: s.salvaged, ShowsChange: config.ShowsChange, MigrateRow: s.migrateRow, Busy: config.Busy,
		ChunkBytes: config.ChunkBytes, Grace: config.Grace, Seed: config.Seed, Log: config.Log, Metrics: config.Metrics, DomainOf: config.DomainOf,
	})
	if err != nil {
		return nil, err
	}
	metrics := promauto.With(config.Metrics)
	s.conflicts = metrics.NewCounter(prometheus.CounterOpts{
		Name: "paddock_store_conflicts_total", Help: "Times that a transaction's function had to run again."})
	s.crossings = metrics.NewCounter(prometheus.CounterOpts{
		Name: "paddock_store_cross_partition_commits_total", Help: "Transactions that spanned partitions and were committed here."})
	s.serveLeaders()
	s.serveOperators()
	s.serveCuts()
	s.WhileLeading(s.replaceLostServers)
	return s, nil
}

// Run serves until ctx ends or the disk refuses a write, and closes the store.
func (s *Store) Run(ctx context.Context) error { return s.host.Run(ctx) }

// Partitions implements DB.
func (s *Store) Partitions() int { return s.config.Partitions }

// Origin returns the founding that this server's disk belongs to, or zero.
func (s *Store) Origin() witness.Founding { return s.host.Origin() }

// RollbackPast returns this server's boot if it has lost its mark among those, or else zero.
func (s *Store) RollbackPast(marks witness.Recorded) uint64 { return s.host.RollbackPast(marks) }

// Gap says whether this server may have missed what others keep beside their notes.
func (s *Store) Gap() host.Gap { return s.host.Gap() }

// CloseGap records that the server has been given all of that.
func (s *Store) CloseGap(incarnation uint64) { s.host.CloseGap(incarnation) }

// Router returns a router that this server keeps up to date.
func (s *Store) Router() *route.Router { return s.router }

// Leads reports whether this server believes that it leads p, and has caught up. It is a hint.
func (s *Store) Leads(p paddock.Partition) bool { return s.leader(p) != nil }

// StandAside has this server hand its leads to others that are well, and be given none, for that long.
func (s *Store) StandAside(length time.Duration) { s.host.StandAside(length) }

func (s *Store) leader(p paddock.Partition) *leader {
	if int(p) >= len(s.leaders) {
		return nil
	}
	if l := s.leaders[p].Load(); l != nil && l.ctx.Err() == nil {
		return l
	}
	return nil
}

// Room returns ENOSPC if a disk that holds p is nearly full. Callers should then make no change that adds to p.
func (s *Store) Room(p paddock.Partition) error {
	if int(p) < len(s.leaders) && s.host.Cramped(p) {
		return fmt.Errorf("a metadata server that holds partition %d is full: %w", p, syscall.ENOSPC)
	}
	return nil
}

// WhileLeading runs fn in a goroutine for each term in which this server leads a
// partition. Call it before Run.
//
// The context ends when the term does, before any transaction of a later term
// reaches this server's Gate. A transaction under that context whose home is the
// partition runs in that term or not at all.
func (s *Store) WhileLeading(fn func(ctx context.Context, p paddock.Partition)) {
	s.whileLeading = append(s.whileLeading, fn)
}

// leaderKey is how a context that WhileLeading gave out carries its leader.
type leaderKey struct{}

// homeLeader returns the leader on this server that a transaction is bound to, if there is one.
func (s *Store) homeLeader(ctx context.Context, home paddock.Partition) *leader {
	if l, _ := ctx.Value(leaderKey{}).(*leader); l != nil && l.store == s && l.term.Partition == home {
		return l
	}
	return s.leader(home)
}

// lead lasts as long as the term, and everything that was started for it.
func (s *Store) lead(term *host.Term) {
	l := newLeader(s, term)
	defer l.wait()
	if !wait.For(l.ctx, host.Interregnum) {
		return
	}
	if may := s.config.MayLead; may != nil && may(term.Partition, l.load) != nil {
		return
	}
	if err := errors.Join(l.resumePrepared(), l.resumeDecided()); err != nil {
		if !paddock.Transient(err) {
			term.Disk.Fail(err)
		}
		return
	}
	// A term that was slow to get here must not hide its successor.
	for slot := &s.leaders[term.Partition]; ; {
		if last := slot.Load(); l.ctx.Err() != nil || slot.CompareAndSwap(last, l) {
			break
		}
	}
	defer s.leaders[term.Partition].CompareAndSwap(l, nil)
	l.spawn(l.filterSparse)
	ctx := context.WithValue(l.ctx, leaderKey{}, l)
	for _, fn := range s.whileLeading {
		l.spawn(func() { fn(ctx, term.Partition) })
	}
	<-l.ctx.Done()
}
