package store

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// A Member is a metadata server.
type Member struct{ Name, Addr string }

// Config describes one server of the store.
type Config struct {
	// Name is this server's. If it is not among the Founders, the server waits to be added.
	Name string
	// Addr is where the others reach it. It counts only if the server was added, and the founders have moved.
	Addr string
	// Filesystem is stamped on the data directory, so that another's is never mistaken for ours.
	Filesystem string
	// Founders, Partitions and Replicas are the same on every server, for good.
	Founders   []Member
	Partitions int
	Replicas   int
	// Sets, if there are any, each name Replicas of the founders. Every partition then lies on one set. They too are the same for good.
	Sets [][]string
	// ReplicasGrow raises the number of replicas as servers are added, so that any minority of them may be lost.
	ReplicasGrow bool
	// BlockServers are the addresses of some block servers, to be witnesses beside the founders.
	BlockServers []string
	// SpreadBlockServers, if any, are a second choice of them, which no one failure domain has most of.
	SpreadBlockServers []string
	// NearBlockServers are those on this server's host or in its failure domain, whose disks may go back together with its own.
	NearBlockServers []string
	// Peers are addresses that other servers have had. They are asked for copies if the store is too damaged to name them.
	Peers []string
	// HighWater is what NoteHighWater was last given. That, if not nil, should sync it somewhere other than in Dir. Each change waits for that.
	HighWater     HighWater
	NoteHighWater func(HighWater) error
	// LastWrite, if it has an FS, is where each write is copied while the log syncs it. That usually spares the wait for NoteHighWater, and belongs on the same storage.
	LastWrite disk.File
	// DomainOf, if not nil, returns a server's failure domain. A partition's replicas are kept in different ones, if there are enough.
	DomainOf func(name, addr string) string
	// Grace is how long a server may be down before its replicas are made again elsewhere. Zero means DefaultGrace.
	Grace time.Duration

	Pool   *wire.Pool
	Server *wire.Server
	FS     vfs.FS
	Dir    string
	Seed   uint64
	// MemoryBytes bounds the caches and write buffers. Zero means a few
	// megabytes, which suits tests; a real server wants DefaultMemoryBytes or more.
	MemoryBytes int64
	// ChunkBytes is how much of a snapshot goes in one call. Zero means what suits the memory.
	ChunkBytes int

	// Busy, if not nil, reports whether a partition's next leader would have to begin some wait again.
	// Its lead is then not moved for the sake of balance, for a while. It must not block.
	Busy func(paddock.Partition) bool

	// Salvaged, if not nil, makes changes to a partition in the same step as its salvage. It can reach no other.
	// A restore is a salvage of every partition, and is uneven only if their copies are of different moments.
	Salvaged func(_ kv.Tx, _ paddock.Partition, _ kv.Leap, uneven bool)
	// ShowsChange reports whether a row is stored only by a change that a user asked for. A store that is backed up needs it.
	ShowsChange func(key []byte) bool
	// MigrateRow, if not nil, returns the value that a row of an older format has in paddock.Format. It must be a pure function.
	MigrateRow func(from int, k kv.Key, value []byte) []byte

	// SparseTables are the third bytes of keys that are often read and seldom exist. A leader then knows most of those that do not.
	SparseTables []byte

	// MayLead, if not nil, is asked at the start of each term, before anything is served. It may load the partition's keys.
	MayLead func(_ paddock.Partition, load func(kv.Key) ([]byte, error)) error
	// Wrap, if not nil, stands between each attempt at an Update and its transaction.
	Wrap    func(kv.Tx) kv.Tx
	Gate    kv.Gate               // may be nil
	Log     *slog.Logger          // may be nil
	Metrics prometheus.Registerer // may be nil
}

const (
	// DefaultMemoryBytes suits a server that shares a workstation with the rest of its cluster.
	DefaultMemoryBytes = 1 << 30
	minMemoryBytes     = 4 << 20

	// DefaultGrace outlasts a restart or an upgrade of a server's process.
	DefaultGrace = time.Minute

	// MaxPartitions bounds what servers must tell each other at every tick.
	MaxPartitions = 1024
)
