package hostile

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/meta"
	"github.com/paddockfs/paddock/internal/meta/traffic"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

// A farm is one server of each kind, called "meta" and "block".
type farm struct {
	*testing.T
	net     *simnet.Net
	methods []method
}

// A method is one that the server at addr answers.
type method struct {
	wire.Served
	addr string
}

// A raw is a message that is sent as it is.
type raw struct{ bytes []byte }

func (r *raw) MarshalMsg(b []byte) ([]byte, error) { return append(b, r.bytes...), nil }
func (r *raw) UnmarshalMsg([]byte) ([]byte, error) { return nil, nil }

func onFarm(t *testing.T, test func(*farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{T: t, net: simnet.New()}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		prepared := make(chan *wire.Server)
		prepare := func(s *wire.Server) {
			traffic.Serve(s)
			prepared <- s
		}
		start := func(addr string, run func(wire.Network) error) {
			running.Go(func() {
				if err := run(f.net.Node(addr, paddock.RoleServer)); err != nil && t.Context().Err() == nil {
					t.Errorf("%s stopped: %v", addr, err)
				}
			})
			for _, m := range (<-prepared).Methods() {
				f.methods = append(f.methods, method{m, addr})
			}
		}
		start("meta", func(network wire.Network) error {
			return meta.Run(t.Context(), meta.Config{
				Name: "meta", Addr: "meta", Filesystem: "farm", Founders: []store.Member{{Name: "meta", Addr: "meta"}},
				Partitions: 2, Replicas: 1, Copies: 1, Lease: time.Hour,
				Network: network, FS: vfs.NewMem(), Dir: "store", Log: slog.New(slog.DiscardHandler), Prepare: prepare,
				Opened: func(s *store.Store) { go s.Found(t.Context(), 1) },
			})
		})
		start("block", func(network wire.Network) error {
			return block.Run(t.Context(), block.Config{
				Name: "block", Addr: "block", Filesystem: "farm", Meta: []string{"meta"}, Network: network, Disk: memdisk.New(256 << 20), Prepare: prepare,
			})
		})
		test(f)
	})
}

// A mount is a credential with an epoch, an arena, and a file with one piece in it.
type mount struct {
	*farm
	pool     *wire.Pool
	router   *route.Router
	epoch    paddock.Epoch
	sequence uint64
	arena    *api.TakeArenaReply
	file     paddock.Inode
	piece    api.Write
	// snapshots are those that its forger names.
	snapshots []schema.SnapshotNumber
}

func (f *farm) connect(as wire.Peer) *mount {
	m := &mount{farm: f, pool: wire.NewPool(f.net.NodeAs(as))}
	f.Cleanup(m.pool.Close)
	m.router = route.New(m.pool, []string{"meta"})
	return m
}

func (f *farm) join(as wire.Peer) *mount {
	m := f.connect(as)
	m.epoch = must(m, api.Join, api.JoinRequest{Name: as.Name, Level: paddock.Level}).Epoch
	return m
}

func (f *farm) mount(name string) *mount {
	m := f.join(wire.Peer{Name: name, Role: paddock.RoleMount})
	m.arena = must(m, api.TakeArena, api.TakeArenaRequest{Epoch: m.epoch})
	m.file = must(m, api.Make, api.MakeRequest{Change: m.change(), Dir: paddock.Root, Name: rand.Text(), Mode: syscall.S_IFREG | 0o644}).Attr.Inode
	m.piece = m.publish(0)
	return m
}

func (m *mount) change() api.Change {
	m.sequence++
	return api.Change{ID: api.CallID{Epoch: m.epoch, Sequence: m.sequence}}
}

// write returns a request to put some bytes at the nth place in the mount's arena.
func (m *mount) write(n uint64) *block.WriteRequest {
	data := []byte("pixels")
	return &block.WriteRequest{Arena: m.arena.Arena, Token: m.arena.Token, Offset: m.arena.Start + n<<12, Data: data, Sums: schema.Sums(data)}
}

func (m *mount) publish(n uint64) api.Write {
	m.Helper()
	r := m.write(n)
	if _, err := block.Write.Call(m.Context(), m.pool.To("block"), r); err != nil {
		m.Fatalf("write: %v", err)
	}
	w := api.Write{Append: true, Token: r.Token, Piece: schema.Piece{Arena: r.Arena, Offset: r.Offset, Length: uint32(len(r.Data)), Sums: r.Sums}}
	must(m, api.Publish, api.PublishRequest{Change: m.change(), Inode: m.file, Writes: []api.Write{w}})
	return w
}

func call[Request, Reply any](m *mount, method wire.Method[Request, Reply], request Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(m.Context(), 30*time.Second)
	defer cancel()
	return route.Call(ctx, m.router, paddock.Control, method, &request)
}

func must[Request, Reply any](m *mount, method wire.Method[Request, Reply], request Request) *Reply {
	m.Helper()
	reply, err := call(m, method, request)
	if err != nil {
		m.Fatalf("%s: %v", method.Name, err)
	}
	return reply
}

// send makes one attempt at a method, with any bytes.
func (m *mount) send(to method, body []byte) error {
	ctx, cancel := context.WithTimeout(m.Context(), 2*time.Second)
	defer cancel()
	_, err := wire.Method[raw, raw](to.Method).Call(ctx, m.pool.To(to.addr), &raw{body})
	return err
}
