package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
	"github.com/paddockfs/paddock/internal/store/host"
)

// A cluster is some servers on a simulated network, with a witness to stand for the block servers.
type cluster struct {
	t       *testing.T
	net     *simnet.Net
	random  *rand.Rand
	config  Config
	servers []*server
	// prepare, if set, sees each store before it runs.
	prepare    func(*server, *Store)
	keepsNotes bool
	noteTime   atomic.Int64 // that a note takes to sync, in nanoseconds
	// Until it is formatted, a cluster is as soon as every founder runs.
	formatted bool

	admin       *wire.Pool
	router      *route.Router
	stopWitness func()
	// witnessSync is how long each sync of the witness takes.
	witnessSync slowness
}

// A slowness is the time that each sync of a ledger takes. It counts them too.
type slowness struct {
	atomic.Int64
	count atomic.Int64
}

func (s *slowness) String() string { return time.Duration(s.Load()).String() }

func (s *slowness) MaybeError(op errorfs.Op) error {
	if strings.Contains(op.Path, "witness") && isSync(op) {
		s.count.Add(1)
		time.Sleep(2 * time.Duration(s.Load())) // once more for the directory
	}
	return nil
}

// A server is a name and a disk, and perhaps a store running on them.
type server struct {
	name string
	addr string   // if it is not the name
	near []string // the block servers on its host
	fs   *vfs.MemFS
	// onSync, if set, runs before each sync of the log while the store runs, and may fail it.
	// Pebble makes other syncs under a mutex, where a sleep would stop virtual time.
	onSync atomic.Pointer[func() error]
	usage  atomic.Pointer[vfs.DiskUsage]
	life   atomic.Pointer[life]

	ledgerFails, ledgerStalls atomic.Bool
	ledgerSync                slowness
	// stateIsFull leaves room for the log alone, as a full disk does while the log reuses its files.
	stateIsFull atomic.Bool
	// highWater is the note that outlasts the disk. It is kept only if the cluster keepsNotes.
	highWater atomic.Pointer[HighWater]
	noteFails atomic.Bool
	// notes has the copy of its last write.
	notes *vfs.MemFS
}

type life struct {
	*Store
	node    *simnet.Node
	metrics *prometheus.Registry
	ctx     context.Context
	cancel  context.CancelFunc
	done    chan struct{}
	crashed atomic.Bool
	err     error // what Run returned
}

// simulate runs a test on virtual time, with a cluster that has yet to be started.
func simulate(t *testing.T, founders, partitions int, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, net: simnet.New(), random: rand.New(rand.NewPCG(1, 1))}
		c.config = Config{Filesystem: "test", Partitions: partitions, Dir: "data", BlockServers: []string{"block"}}
		c.net.Delay(simnet.Everyone, simnet.Everyone, 400*time.Microsecond)
		for range founders {
			s := c.newServer()
			c.config.Founders = append(c.config.Founders, Member{s.name, s.name})
		}
		c.admin = wire.NewPool(c.net.Node("admin", paddock.RoleAdmin))
		c.router = route.New(c.admin, []string{"meta1", "meta2", "meta3"}[:min(founders, 3)])
		c.startWitness()
		defer c.close()
		test(t, c)
	})
}

func (c *cluster) close() {
	for _, s := range c.servers {
		c.stop(s)
	}
	c.stopWitness()
	c.admin.Close()
	time.Sleep(time.Minute) // for connections to time out
}

func (c *cluster) startWitness() { c.stopWitness = c.startWitnessAt("block") }

func (c *cluster) startWitnessAt(addr string) (stop func()) {
	node := c.net.Node(addr, paddock.RoleServer)
	server := wire.NewServer(node)
	_, err := witness.Serve(server, disk.File{FS: errorfs.Wrap(vfs.NewMem(), &c.witnessSync), Path: "witness"})
	c.must(err)
	listener, err := node.Listen(addr)
	c.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	go server.Serve(ctx, listener)
	return func() { node.Kill(); cancel() }
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) newServer() *server {
	s := &server{name: fmt.Sprint("meta", len(c.servers)+1), fs: vfs.NewCrashableMem(), notes: vfs.NewCrashableMem()}
	c.servers = append(c.servers, s)
	return s
}

func (s *server) MaybeError(op errorfs.Op) error {
	if usage := s.usage.Load(); usage != nil && usage.AvailBytes == 0 && op.Kind == errorfs.OpFileWrite {
		return syscall.ENOSPC
	}
	if s.stateIsFull.Load() && strings.HasSuffix(op.Path, ".sst") && strings.Contains(op.Path, "state") && op.Kind == errorfs.OpFileWrite {
		return syscall.ENOSPC
	}
	if s.ledgerFails.Load() && strings.Contains(op.Path, "witness") && isSync(op) {
		return syscall.EIO
	}
	for s.ledgerStalls.Load() && strings.Contains(op.Path, "witness") {
		time.Sleep(100 * time.Millisecond)
	}
	s.ledgerSync.MaybeError(op)
	running := s.life.Load() != nil
	if hook := s.onSync.Load(); hook != nil && running && strings.HasSuffix(op.Path, ".log") && op.Kind == errorfs.OpFileSyncData {
		return (*hook)()
	}
	return nil
}

func (s *server) String() string { return s.name }

type sizedFS struct {
	vfs.FS
	server *server
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if usage := f.server.usage.Load(); usage != nil {
		return *usage, nil
	}
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

// ReuseForWrite opens the file anew, since errorfs would not watch one that is reused.
func (f sizedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(old, name); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(name, category)
}

func (c *cluster) slowSyncs(each time.Duration) { slowLogs(each, c.servers...) }

func (c *cluster) start(servers ...*server) {
	c.t.Helper()
	for _, s := range servers {
		c.must(c.tryStart(s))
	}
	if !c.formatted && !slices.ContainsFunc(c.servers[:len(c.config.Founders)], func(s *server) bool { return s.life.Load() == nil }) {
		c.formatted = true
		c.must(c.format())
	}
}

func (c *cluster) founders() (addrs []string) {
	for _, m := range c.config.Founders {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

func (c *cluster) format() error { return host.Format(within(c.t, time.Minute), c.admin, c.founders()) }

func (c *cluster) tryStart(s *server) (err error) {
	l := &life{node: c.net.Node(s.name, paddock.RoleServer), metrics: prometheus.NewRegistry(), done: make(chan struct{})}
	config := c.config
	config.Name, config.FS, config.Metrics = s.name, sizedFS{errorfs.Wrap(s.fs, s), s}, l.metrics
	config.Pool, config.Server = wire.NewPool(l.node), wire.NewServer(l.node)
	config.Addr, config.NearBlockServers = cmp.Or(s.addr, s.name), s.near
	if c.keepsNotes {
		config.HighWater, config.NoteHighWater = *cmp.Or(s.highWater.Load(), &HighWater{}), func(note HighWater) error {
			time.Sleep(time.Duration(c.noteTime.Load()))
			if s.noteFails.Load() {
				return syscall.EIO
			}
			if !l.crashed.Load() {
				s.highWater.Store(&note)
			}
			return nil
		}
		config.LastWrite = disk.File{Path: "last", FS: errorfs.Wrap(s.notes, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Duration(c.noteTime.Load()))
			}
			if s.noteFails.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.EIO
			}
			return nil
		}))}
	}
	if os.Getenv("PADDOCK_LOG") != "" {
		config.Log = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("server", s.name)
	}
	if l.Store, err = Open(c.t.Context(), config); err != nil {
		l.node.Kill()
		return err
	}
	if c.prepare != nil {
		c.prepare(s, l.Store)
	}
	listener, err := l.node.Listen(cmp.Or(s.addr, s.name))
	c.must(err)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	s.life.Store(l)
	go func() {
		defer close(l.done)
		defer config.Pool.Close()
		var serving sync.WaitGroup
		serving.Go(func() { config.Server.Serve(l.ctx, listener) })
		l.err = l.Run(l.ctx)
		l.cancel()
		l.node.Kill()
		serving.Wait()
	}()
	return nil
}

// boot starts every server, and waits until all is well.
func (c *cluster) boot() {
	c.t.Helper()
	c.start(c.servers...)
	c.awaitHealth()
	for p := range paddock.Partition(c.config.Partitions) {
		c.leader(p) // it has been elected, but may still be sitting out its interregnum
	}
}

func (c *cluster) stop(s *server) {
	c.t.Helper()
	if l := s.life.Swap(nil); l != nil {
		l.cancel()
		if <-l.done; l.err != nil {
			c.t.Errorf("%s: %v", s.name, l.err)
		}
	}
}

// crash cuts the servers' power. Some of what they had not synced survives.
func (c *cluster) crash(servers ...*server) {
	for _, s := range servers {
		if l := s.life.Load(); l != nil {
			l.crashed.Store(true)
			l.node.Vanish()
		}
	}
	for _, s := range servers {
		s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.random.IntN(2) * 50, RNG: c.random})
		s.notes = s.notes.CrashClone(vfs.CrashCloneCfg{})
		c.stop(s)
	}
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

func (s *server) copyDisk() *vfs.MemFS {
	return s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (s *server) store() *Store { return s.life.Load().Store }

// count returns the value of one of the server's counters.
func (s *server) count(name string) float64 {
	families, _ := s.life.Load().metrics.Gather()
	for _, family := range families {
		if family.GetName() == "paddock_store_"+name+"_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	panic("no counter " + name)
}

func (c *cluster) running() []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.life.Load() == nil })
}

func (c *cluster) except(s *server) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(other *server) bool { return other == s })
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, s := range c.running() {
				c.t.Logf("%s: %+v", s.name, c.status(s))
			}
			c.t.Fatal("never saw that " + what)
		}
	}
}

// leader waits until just one server believes that it leads p.
func (c *cluster) leader(p paddock.Partition) (leader *server) {
	c.t.Helper()
	c.eventually(fmt.Sprint("partition ", p, " had one leader"), func() bool {
		leaders := slices.DeleteFunc(c.running(), func(s *server) bool { return !s.store().Leads(p) })
		if len(leaders) == 1 {
			leader = leaders[0]
		}
		return leader != nil
	})
	return leader
}

func (c *cluster) status(s *server) *Status {
	status, err := s.store().host.Status(context.Background())
	if err != nil {
		return &Status{Moves: -1}
	}
	return status
}

// awaitReplicas waits until every running server sees every partition led, and its replicas where they belong.
func (c *cluster) awaitReplicas() {
	c.t.Helper()
	c.awaitStatus("the replicas were in place", func(status *Status) bool {
		return status.Moves == 0 &&
			!slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return m.Up && (m.CatchingUp || m.Waiting) }) &&
			!slices.ContainsFunc(status.Partitions, func(p PartitionStatus) bool { return p.Leader == "" })
	})
}

// awaitHealth is awaitReplicas, and then waits until nothing is undecided.
func (c *cluster) awaitHealth() {
	c.t.Helper()
	c.awaitReplicas()
	c.awaitStatus("nothing was undecided", func(status *Status) bool {
		return !slices.ContainsFunc(status.Partitions, func(p PartitionStatus) bool { return p.Undecided > 0 })
	})
}

func (c *cluster) awaitStatus(what string, good func(*Status) bool) {
	c.t.Helper()
	c.eventually(what, func() bool {
		return !slices.ContainsFunc(c.running(), func(s *server) bool { return !good(c.status(s)) })
	})
}

func (c *cluster) changeServers(action ServerAction, s *server) error {
	_, err := route.Call(within(c.t, time.Minute), c.router, paddock.Control, ChangeServers, &ServerChange{action, s.name, s.name})
	return err
}

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	t.Cleanup(cancel)
	return ctx
}

func key(p paddock.Partition, name any) kv.Key {
	return kv.Key([]byte{byte(p >> 8), byte(p), 'k'}) + kv.Key(fmt.Sprint(name))
}

func table(p paddock.Partition) kv.Range { return kv.Prefix(key(p, "")) }

// update runs fn, which must be safe to repeat, on any running server until it succeeds.
func (c *cluster) update(home paddock.Partition, fn func(kv.Tx) error) {
	c.t.Helper()
	turn := 0
	c.eventually("a transaction succeeded", func() bool {
		running := c.running()
		turn++
		err := running[turn%len(running)].store().Update(within(c.t, time.Second), home, fn)
		if err != nil && !paddock.Transient(err) {
			c.t.Fatal(err)
		}
		return err == nil
	})
}

func (c *cluster) put(k kv.Key, value string) {
	c.t.Helper()
	c.update(k.Partition(), put(k, value))
}

func put(k kv.Key, value string) func(kv.Tx) error {
	return func(tx kv.Tx) error { tx.Put(k, []byte(value)); return nil }
}

func (c *cluster) expect(k kv.Key, want string) {
	c.t.Helper()
	var got []byte
	c.update(k.Partition(), func(tx kv.Tx) error { got = tx.Get(k); return nil })
	if string(got) != want {
		c.t.Fatalf("%q is %q, want %q", k, got, want)
	}
}
