package arena_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	grace      = 10 * time.Second
	partitions = 2
	diskBytes  = 256 << 20
)

var quiet = slog.New(slog.DiscardHandler)

// A farm is one metadata server and some block servers, on virtual time. It has no
// namespace and nothing that reclaims, so every piece that is written must stay.
type farm struct {
	*testing.T
	net    *simnet.Net
	copies int
	metaFS vfs.FS
	store  *store.Store
	arenas *arena.Manager
	// metrics are those of the metadata server's present run.
	metrics *prometheus.Registry
	pool    *wire.Pool
	router  *route.Router
	disks   map[string]*memdisk.Disk
	stops   map[string]func()
	// pieces has what was confirmed.
	pieces []schema.Piece
	// tooFewHosts and proofs apply from the metadata server's next start.
	tooFewHosts bool
	proofs      arena.Pieces
	toll        toll
}

func inFarm(t *testing.T, servers, copies int, test func(*farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{T: t, net: simnet.New(), copies: copies, metaFS: vfs.NewMem(), disks: map[string]*memdisk.Disk{}, stops: map[string]func(){}}
		f.pool = wire.NewPool(f.net.Node("admin", paddock.RoleAdmin))
		f.router = route.New(f.pool, []string{"meta1"})
		defer func() {
			for name := range f.stops {
				f.kill(name)
			}
			f.pool.Close()
			time.Sleep(time.Minute) // for the calls that are still waiting to give up
		}()
		f.startMeta()
		f.expect(f.store.Found(f.Context(), 1), nil)
		for i := range servers {
			f.start(fmt.Sprint("block", i+1), memdisk.New(diskBytes))
		}
		f.await("the servers have joined", func() bool { return len(f.status().Servers) == servers })
		f.awaitHealth()
		test(f)
	})
}

func (f *farm) run(name string, node *simnet.Node, run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	f.stops[name] = func() { node.Kill(); cancel(); running.Wait() }
}

func (f *farm) startMeta() {
	node := f.net.Node("meta1", paddock.RoleServer)
	listener, err := node.Listen("meta1")
	f.expect(err, nil)
	pool, server := wire.NewPool(node), wire.NewServer(node)
	s, err := store.Open(f.Context(), store.Config{
		Name: "meta1", Filesystem: "test", Founders: []store.Member{{Name: "meta1", Addr: "meta1"}},
		Partitions: partitions, Replicas: 1, Pool: pool, Server: server, FS: f.metaFS, Dir: "data", Log: quiet, Gate: &f.toll,
	})
	f.expect(err, nil)
	f.metrics = prometheus.NewRegistry()
	f.store, f.arenas = s, arena.New(arena.Config{Store: s, Pool: pool, Server: server, Holders: lease.NewHolders(s), Copies: f.copies, TooFewHosts: f.tooFewHosts, Pieces: f.proofs, Grace: grace, Metrics: f.metrics})
	keeper := lease.NewKeeper(lease.Config{DB: s, Server: server, Length: time.Minute, FenceArenas: f.arenas.Fence, Log: quiet})
	s.WhileLeading(func(ctx context.Context, p paddock.Partition) {
		if p == paddock.Control {
			keeper.Lead(ctx)
		}
	})
	f.run("meta1", node, func(ctx context.Context) {
		defer pool.Close()
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(ctx, listener) })
		s.Run(ctx)
		serving.Wait()
	})
}

func (f *farm) restartMeta() {
	f.kill("meta1")
	f.startMeta()
}

func (f *farm) start(name string, disk *memdisk.Disk, options ...func(*block.Config)) {
	node := f.net.Node(name, paddock.RoleServer)
	config := block.Config{Name: name, Addr: name, Filesystem: "test", Meta: []string{"meta1"}, Network: node, Disk: disk}
	for _, option := range options {
		option(&config)
	}
	f.disks[name] = disk
	f.run(name, node, func(ctx context.Context) { block.Run(ctx, config) })
	synctest.Wait()
}

// kill returns the disk of a block server.
func (f *farm) kill(name string) (disk *memdisk.Disk) {
	if disk = f.disks[name]; disk != nil {
		disk = disk.LosePower(nil)
	}
	f.stops[name]()
	delete(f.stops, name)
	return disk
}

func (f *farm) expect(err, want error) {
	f.Helper()
	if !errors.Is(err, want) {
		f.Fatalf("got %v, want %v", err, want)
	}
}

func (f *farm) await(what string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting until %s: %+v", what, f.status())
		}
	}
}

func try[Request, Reply any](f *farm, router *route.Router, m wire.Method[Request, Reply], request Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
	defer cancel()
	return route.Call(ctx, router, paddock.Control, m, &request)
}

func must[Request, Reply any](f *farm, m wire.Method[Request, Reply], request Request) *Reply {
	f.Helper()
	reply, err := try(f, f.router, m, request)
	f.expect(err, nil)
	return reply
}

func (f *farm) status() *arena.Status { return must(f, arena.GetStatus, wire.Empty{}) }

func (f *farm) server(name string) arena.ServerStatus {
	for _, s := range f.status().Servers {
		if s.Name == name {
			return s
		}
	}
	return arena.ServerStatus{}
}

func (f *farm) awaitHealth() {
	f.Helper()
	f.await("all is healed", func() bool {
		s := f.status()
		return len(s.CatchingUp())+s.AtRiskArenas+s.PendingArenas == 0
	})
}

func (f *farm) record(id paddock.ArenaID) (record *schema.Arena) {
	f.expect(f.store.View(f.Context(), paddock.Control, func(tx kv.Tx) error {
		record = schema.Get[schema.Arena](tx, schema.ArenaKey(id))
		return nil
	}), nil)
	return record
}

// whereIs returns the listed copies that have the piece intact.
func (f *farm) whereIs(piece schema.Piece) (holders []string) {
	for _, addr := range must(f, api.Locate, api.LocateRequest{Arena: piece.Arena}).Addrs {
		reply, err := block.Verify.Call(f.Context(), f.pool.To(addr), &block.VerifyRequest{Pieces: []schema.Piece{piece}})
		if err == nil && len(reply.Missing)+len(reply.Corrupt) == 0 {
			holders = append(holders, addr)
		}
	}
	return holders
}

func (f *farm) checkEveryCopy() {
	f.Helper()
	var surplus []schema.Piece
	for _, piece := range f.pieces {
		holders := f.whereIs(piece)
		if len(holders) < f.copies {
			f.Fatalf("arena %d at %d is intact only on %v: %+v", piece.Arena, piece.Offset, holders, f.record(piece.Arena))
		}
		if len(holders) > f.copies {
			surplus = append(surplus, piece)
		}
	}
	// A server that returns empty is given its share, which may begin after status has called all healed.
	for _, piece := range surplus {
		f.awaitHealth()
		if holders := f.whereIs(piece); len(holders) != f.copies {
			f.Fatalf("arena %d at %d is intact on %v: %+v", piece.Arena, piece.Offset, holders, f.record(piece.Arena))
		}
	}
}

// A mount is an epoch that calls for itself what a data.Writer would.
type mount struct {
	*farm
	*lease.Lease
	pool   *wire.Pool
	router *route.Router
}

func (f *farm) mount(name string) *mount {
	node := f.net.Node(name, paddock.RoleMount)
	m := &mount{farm: f, pool: wire.NewPool(node)}
	m.router = route.New(m.pool, []string{"meta1"})
	var err error
	m.Lease, err = lease.Take(f.Context(), m.router, lease.Request{Name: name, Log: quiet})
	f.expect(err, nil)
	f.stops[name] = func() { m.Abandon(); m.pool.Close() }
	return m
}

func (m *mount) tryTake(avoid ...string) (*api.TakeArenaReply, error) {
	return try(m.farm, m.router, api.TakeArena, api.TakeArenaRequest{Epoch: m.Epoch(), Avoid: avoid})
}

func (m *mount) take(avoid ...string) *api.TakeArenaReply {
	m.Helper()
	tenure, err := m.tryTake(avoid...)
	m.expect(err, nil)
	return tenure
}

func (m *mount) seal(tenure *api.TakeArenaReply) {
	m.Helper()
	_, err := try(m.farm, m.router, api.Seal, api.SealRequest{Epoch: m.Epoch(), Through: tenure.Token})
	m.expect(err, nil)
}

func (m *mount) fence() { must(m.farm, api.Fence, api.FenceRequest{Epoch: m.Epoch()}) }

func noise(length int) []byte {
	data := make([]byte, length)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
	rand.NewChaCha8(seed).Read(data)
	return data
}

// send writes to the given copies at the tenure's start, which it moves on.
func (m *mount) send(tenure *api.TakeArenaReply, data []byte, addrs ...string) (schema.Piece, error) {
	piece := schema.Piece{Arena: tenure.Arena, Offset: tenure.Start, Length: uint32(len(data)), Sums: schema.Sums(data)}
	tenure.Start = piece.End()
	var errs []error
	for _, addr := range addrs {
		_, err := block.Write.Call(m.T.Context(), m.pool.To(addr), &block.WriteRequest{Arena: piece.Arena, Token: tenure.Token, Offset: piece.Offset, Data: data, Sums: piece.Sums})
		errs = append(errs, err)
	}
	return piece, errors.Join(errs...)
}

func (m *mount) write(tenure *api.TakeArenaReply, data []byte) schema.Piece {
	m.Helper()
	piece, err := m.send(tenure, data, tenure.Addrs...)
	m.expect(err, nil)
	m.pieces = append(m.pieces, piece)
	return piece
}

// fill writes a piece to each of several arenas, and leaves them open.
func (m *mount) fill(arenas int) (tenures []*api.TakeArenaReply) {
	for range arenas {
		tenures = append(tenures, m.take())
		m.write(tenures[len(tenures)-1], noise(20_000))
	}
	return tenures
}

func (m *mount) mustRead(piece schema.Piece, want []byte) {
	m.Helper()
	m.mustReadWith(data.NewReader(m.router, m.pool), piece, want)
}

func (m *mount) mustReadWith(reader *data.Reader, piece schema.Piece, want []byte) {
	m.Helper()
	got := make([]byte, piece.Length)
	m.expect(reader.Read(m.T.Context(), schema.Extent{Length: piece.Length, Piece: piece}, 0, got), nil)
	if !bytes.Equal(got, want) {
		m.Fatal("read the wrong bytes")
	}
}
