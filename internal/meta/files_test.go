package meta

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/lab/storetest"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/delegation"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/meta/usage"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store"
)

const testPartitions = 4

// A fileServer serves only the file calls, to callers that choose every field themselves.
type fileServer struct {
	*testing.T
	net    *simnet.Net
	server *wire.Server
	store  *store.Store
	epochs paddock.Epoch
}

// arenaOne lends arena 1 to every epoch.
type arenaOne struct{}

func (arenaOne) Hints(context.Context, []schema.Extent) []api.Placement { return nil }

func (arenaOne) CheckWrite(_ context.Context, _ paddock.Epoch, w api.Write) error {
	if w.Piece.Arena != 1 {
		return paddock.ErrBadToken
	}
	return nil
}

func withFileServer(t *testing.T, test func(*fileServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &fileServer{T: t, net: simnet.New()}
		node := s.net.Node("meta1", paddock.RoleServer)
		server := wire.NewServer(node)
		s.server = server
		s.store = storetest.Open(t, testPartitions, func(c *store.Config) { c.Server = server })
		holders := lease.NewHolders(s.store)
		quotas := usage.Start(usage.Config{Store: s.store, Lookout: reclaim.NewLookout(nil, nil), Server: server, Log: slog.New(slog.DiscardHandler)})
		serveFiles(server, s.store, nil, holders, arenaOne{}, delegation.NewArbiter(server, s.store, holders, time.Minute), quotas, api.Caller{}, 0)
		storetest.Run(t, s.store)
		listener, err := node.Listen("meta1")
		s.expect("listen", err, nil)
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
		for probe := s.mount(wire.Peer{}); paddock.Transient(probe.lookup("probe")); {
			time.Sleep(time.Millisecond)
		}
		test(s)
	})
}

func (s *fileServer) expect(what string, got, want error) {
	s.Helper()
	if !errors.Is(got, want) {
		s.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (s *fileServer) put(k kv.Key, r schema.Record) {
	s.expect("put", s.store.Update(s.Context(), k.Partition(), func(tx kv.Tx) error { schema.Put(tx, k, r); return nil }), nil)
}

// A rawMount is a connection and an epoch.
type rawMount struct {
	*fileServer
	client   *wire.Client
	epoch    paddock.Epoch
	sequence uint64
}

func (s *fileServer) mount(peer wire.Peer) *rawMount {
	s.epochs++
	peer.Name, peer.Role = fmt.Sprint("mount", s.epochs), paddock.RoleMount
	s.put(schema.EpochKey(s.epochs), &schema.Epoch{Holder: peer.Name})
	m := &rawMount{fileServer: s, client: wire.NewClient(s.net.NodeAs(peer), "meta1"), epoch: s.epochs}
	s.Cleanup(m.client.Close)
	return m
}

func (m *rawMount) next() api.Change {
	m.sequence++
	return api.Change{ID: api.CallID{Epoch: m.epoch, Sequence: m.sequence}}
}

func retried(c api.Change) api.Change {
	c.ID.Retry = true
	return c
}

func send[Request, Reply any](m *rawMount, method wire.Method[Request, Reply], request Request) error {
	_, err := method.Call(m.Context(), m.client, &request)
	return err
}

func creation(c api.Change, name string) api.MakeRequest {
	return api.MakeRequest{Change: c, Dir: paddock.Root, Name: name, Mode: syscall.S_IFREG | 0o644}
}

func (m *rawMount) made(r api.MakeRequest) paddock.Inode {
	m.Helper()
	reply, err := api.Make.Call(m.Context(), m.client, &r)
	m.expect("make "+r.Name, err, nil)
	return reply.Attr.Inode
}

func (m *rawMount) lookup(name string) error {
	return send(m, api.Lookup, api.LookupRequest{Dir: paddock.Root, Name: name})
}

func (m *rawMount) unlink(name string) {
	m.Helper()
	m.expect("unlink "+name, send(m, api.Remove, api.RemoveRequest{Change: m.next(), Dir: paddock.Root, Name: name}), nil)
}

func appending(c api.Change, file paddock.Inode, arena paddock.ArenaID, token paddock.Token) api.PublishRequest {
	piece := schema.Piece{Arena: arena, Offset: c.ID.Sequence << 12, Length: 10, Sums: []uint32{0}}
	return api.PublishRequest{Change: c, Inode: file, Writes: []api.Write{{Append: true, Token: token, Piece: piece}}}
}

func TestARetryGetsTheFirstAnswerAndChangesNothing(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m, other := s.mount(wire.Peer{}), s.mount(wire.Peer{})
		call := m.next()
		first := m.made(creation(call, "f"))
		other.unlink("f")
		if again := m.made(creation(retried(call), "f")); again != first {
			s.Errorf("the retry got inode %d, and the first attempt %d", again, first)
		}
		m.made(creation(m.next(), "g"))
		s.expect("an attempt that the slot has left behind", send(m, api.Make, creation(call, "f")), paddock.ErrDenied)
		s.expect("the removed name", m.lookup("f"), syscall.ENOENT)
	})
}

func TestAnAttemptThatArrivesAfterItsRetryWasRefusedIsRefused(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m, other := s.mount(wire.Peer{}), s.mount(wire.Peer{})
		other.made(creation(other.next(), "f"))
		call := m.next()
		s.expect("the retry", send(m, api.Make, creation(retried(call), "f")), syscall.EEXIST)
		other.unlink("f")
		s.expect("the straggler", send(m, api.Make, creation(call, "f")), syscall.EEXIST)
		s.expect("the removed name", m.lookup("f"), syscall.ENOENT)
	})
}

func TestAStoredRefusalKeepsNoneOfTheRulesChanges(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m := s.mount(wire.Peer{})
		request := appending(retried(m.next()), m.made(creation(m.next(), "f")), 1, 1)
		request.ID.Slot = 1
		good := request.Writes[0]
		request.Writes = append(request.Writes, api.Write{Token: 1, Piece: schema.Piece{Arena: 1}})
		s.expect("a good write and an empty one", send(m, api.Publish, request), syscall.EINVAL)
		request.Change, request.Writes = m.next(), []api.Write{good}
		s.expect("the good one by itself", send(m, api.Publish, request), nil)
	})
}

func TestACallOfManyStepsIsFinishedAndAnsweredOnce(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		const size = 3000
		m := s.mount(wire.Peer{})
		fill := api.PublishRequest{Inode: m.made(creation(m.next(), "f"))}
		for range size {
			fill.Change = m.next()
			fill.Writes = append(fill.Writes, appending(fill.Change, fill.Inode, 1, 1).Writes...)
		}
		s.expect("publish", send(m, api.Publish, fill), nil)
		truncate := api.SetAttrRequest{Change: m.next(), Inode: fill.Inode, Set: api.SetSize, Size: 1}
		first, err := api.SetAttr.Call(s.Context(), m.client, &truncate)
		s.expect("truncate", err, nil)
		truncate.ID.Retry = true
		if again, err := api.SetAttr.Call(s.Context(), m.client, &truncate); err != nil || first.Size != 1 || *again != *first {
			s.Errorf("got %+v, and then %+v, %v", first, again, err)
		}
	})
}

func TestACallOfManyStepsIsFinishedThoughItsCallerGivesUp(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		const steps = 5
		m, reached := s.mount(wire.Peer{}), uint64(0)
		giveUp, gaveUp := context.WithCancel(s.Context())
		method := wire.Method[wire.Empty, wire.Empty]{ID: 499, Name: "steps", Roles: paddock.AnyRole}
		finished, request := make(chan error, 1), m.next()
		f := &files{store: s.store, holders: lease.NewHolders(s.store)}
		f.formatted.Store(true)
		method.Handle(s.server, func(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
			_, err := change(ctx, f, paddock.Control, &request, func(c *namespace.Call) (*wire.Empty, error) {
				if reached = c.Cursor; reached == steps {
					return &wire.Empty{}, nil
				}
				if reached == 0 {
					gaveUp()
					<-ctx.Done()
				}
				c.Cursor++
				return nil, namespace.ErrUnfinished
			})
			finished <- err
			return nil, err
		})
		method.Call(giveUp, m.client, &wire.Empty{})
		if err := <-finished; err != nil || reached != steps {
			s.Errorf("it stopped after %d of %d steps: %v", reached, steps, err)
		}
	})
}

func TestACallThatFinishesAnothersCutHasNoPlaceToResumeFrom(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m := s.mount(wire.Peer{})
		file := m.made(creation(m.next(), "f"))
		s.put(schema.InodeKey(file), &schema.Inode{Mode: syscall.S_IFREG | 0o644, Size: 10, Cut: &schema.Cut{From: 5, To: 10}})
		s.expect("keeping room", s.store.Update(s.Context(), paddock.Control, func(tx kv.Tx) error {
			schema.KeptFor(file.Partition()).Set(tx, paddock.Control, 1<<20)
			return nil
		}), nil)
		request := api.AllocateRequest{Change: m.next(), Inode: file, Mode: unix.FALLOC_FL_ZERO_RANGE, Length: 20}
		a := &attempt[api.Attr]{home: file.Partition(), id: request.ID, run: func(c *namespace.Call) (*api.Attr, error) { return c.Allocate(&request) }}
		s.expect("the first step", s.store.Update(s.Context(), a.home, a.transact), nil)
		s.expect("its verdict", a.verdict, namespace.ErrUnfinished)
		s.expect("view", s.store.View(s.Context(), a.home, func(tx kv.Tx) error {
			if r := schema.Get[schema.Receipt](tx, schema.ReceiptKey(a.home, a.id.Epoch, a.id.Slot)); r != nil && r.Sequence == a.id.Sequence {
				s.Errorf("it left the receipt %+v", r)
			}
			return nil
		}), nil)
		if attr, err := api.Allocate.Call(m.Context(), m.client, &request); err != nil || attr.Size != 20 {
			s.Errorf("a second attempt gave %+v, %v", attr, err)
		}
	})
}

func TestAskingForGroupsIsNotTheCallsAnswer(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m := s.mount(wire.Peer{})
		share := api.SetAttrRequest{Change: m.next(), Inode: paddock.Root, Set: api.SetMode | api.SetGID, Mode: 0o775, GID: 10}
		s.expect("chmod", send(m, api.SetAttr, share), nil)
		request := creation(retried(m.next()), "f")
		request.Caller = api.Caller{UID: 1, GID: 1}
		s.expect("without groups", send(m, api.Make, request), paddock.ErrNeedGroups)
		request.Caller.Groups, request.Caller.HasGroups = []uint32{10}, true
		m.made(request)
	})
}

func TestOnlyALiveEpochsOwnHolderChangesAnything(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m, other := s.mount(wire.Peer{}), s.mount(wire.Peer{})
		s.expect("under another's epoch", send(other, api.Make, creation(m.next(), "f")), paddock.ErrDenied)
		file := m.made(creation(m.next(), "g"))
		s.put(schema.StandingKey(0, m.epoch), &schema.Standing{SealedThrough: 5})
		s.expect("under a sealed token", send(m, api.Publish, appending(m.next(), file, 1, 5)), paddock.ErrBadToken)
		s.expect("from another's arena", send(m, api.Publish, appending(m.next(), file, 2, 6)), paddock.ErrBadToken)
		s.expect("under a later token", send(m, api.Publish, appending(m.next(), file, 1, 6)), nil)
		s.put(schema.StandingKey(0, m.epoch), &schema.Standing{Fenced: true})
		s.expect("a fenced publication", send(m, api.Publish, appending(m.next(), file, 2, 6)), paddock.ErrFenced)
		s.expect("a fenced create", send(m, api.Make, creation(m.next(), "f")), paddock.ErrFenced)
		s.expect("the refused name", m.lookup("f"), syscall.ENOENT)
	})
}

func TestACredentialNarrowsWhatItsMountMayDo(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m, reader, squashed := s.mount(wire.Peer{}), s.mount(wire.Peer{ReadOnly: true}), s.mount(wire.Peer{SquashRoot: true})
		file := m.made(creation(m.next(), "f"))
		for mount, want := range map[*rawMount]error{reader: syscall.EROFS, squashed: syscall.EACCES} {
			s.expect("create", send(mount, api.Make, creation(mount.next(), "g")), want)
			s.expect("open to write", send(mount, api.Open, api.OpenRequest{Inode: file, Want: access.Write}), want)
			s.expect("open to read", send(mount, api.Open, api.OpenRequest{Inode: file, Want: access.Read}), nil)
		}
	})
}

func TestASquashedMountChangesNoBytesThatOnlyRootMayWrite(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m, squashed := s.mount(wire.Peer{}), s.mount(wire.Peer{SquashRoot: true})
		for i, c := range []struct {
			uid, gid, mode uint32
			want           error
		}{{0, 0, 0o775, syscall.EACCES}, {0, 7, 0o755, syscall.EACCES}, {0, 7, 0o775, nil}, {0, 0, 0o666, nil}, {7, 0, 0o444, nil}} {
			file := m.made(creation(m.next(), fmt.Sprint(i)))
			s.expect("chown", send(m, api.SetAttr, api.SetAttrRequest{Change: m.next(), Inode: file,
				Set: api.SetUID | api.SetGID | api.SetMode, UID: c.uid, GID: c.gid, Mode: c.mode}), nil)
			s.expect("publish", send(squashed, api.Publish, appending(squashed.next(), file, 1, 1)), c.want)
			s.expect("punch", send(squashed, api.Allocate, api.AllocateRequest{Change: squashed.next(), Inode: file, Mode: 3, Length: 1}), c.want)
			s.expect("truncate", send(squashed, api.SetAttr, api.SetAttrRequest{Change: squashed.next(), Inode: file, Set: api.SetSize | api.ThroughOpenFile}), c.want)
		}
	})
}

func TestNumbersOutOfRangeAreRefused(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m, nowhere := s.mount(wire.Peer{}), paddock.MakeInode(testPartitions, 1)
		m.made(creation(m.next(), "f"))
		for name, err := range map[string]error{
			"stat":   send(m, api.GetAttr, api.InodeRequest{Inode: nowhere}),
			"create": send(m, api.Make, api.MakeRequest{Change: m.next(), Dir: nowhere}),
			"link":   send(m, api.Link, api.LinkRequest{Change: m.next(), Dir: paddock.Root, Name: "g", Inode: nowhere}),
			"rename": send(m, api.Rename, api.RenameRequest{Change: m.next(), FromDir: paddock.Root, FromName: "f", ToDir: nowhere}),
		} {
			s.expect(name, err, syscall.ESTALE)
		}
		request := creation(m.next(), "g")
		request.ID.Slot = api.MaxSlots
		s.expect("slot", send(m, api.Make, request), syscall.EINVAL)
	})
}

func TestDirectoriesAreSpreadAndFilesStayWithThem(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		m, used := s.mount(wire.Peer{}), map[paddock.Partition]bool{}
		for i := range testPartitions {
			dir := m.made(api.MakeRequest{Change: m.next(), Dir: paddock.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR})
			file := m.made(api.MakeRequest{Change: m.next(), Dir: dir, Name: "f", Mode: syscall.S_IFREG})
			if used[dir.Partition()] || file.Partition() != dir.Partition() {
				s.Errorf("directory %x has file %x, after directories in %v", dir, file, used)
			}
			used[dir.Partition()] = true
			s.expect("look-up", m.lookup(fmt.Sprint(i)), nil)
		}
	})
}

func TestADanglingEntryIsDamageAndNotAbsence(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		s.put(schema.EntryKey(paddock.Root, "f"), &schema.Entry{Inode: 1 << 40})
		s.expect("look-up", s.mount(wire.Peer{}).lookup("f"), paddock.ErrCorrupt)
	})
}

func TestAWaiterHearsOfAnUnlockAtOnce(t *testing.T) {
	withFileServer(t, func(s *fileServer) {
		holder, waiter := s.mount(wire.Peer{}), s.mount(wire.Peer{})
		held := api.SetLockRequest{Change: holder.next(), Inode: paddock.Root, Lock: schema.Lock{Epoch: holder.epoch, Exclusive: true}}
		s.expect("lock", send(holder, api.SetLock, held), nil)
		start := time.Now()
		wait := api.TestLock.Start(s.Context(), waiter.client, &api.TestLockRequest{Inode: paddock.Root, Lock: schema.Lock{Epoch: waiter.epoch}, Wait: true})
		time.Sleep(lockPatience / 5)
		held.Change, held.Unlock = holder.next(), true
		s.expect("unlock", send(holder, api.SetLock, held), nil)
		if reply, err := wait.Wait(s.Context()); err != nil || reply.Obstacle != nil || time.Since(start) >= lockPatience {
			s.Errorf("after %v the waiter got %+v, %v", time.Since(start), reply, err)
		}
	})
}

func TestAmongManyPartitionsTheControlPartitionIsGivenNoDirectories(t *testing.T) {
	for partitions, want := range map[int]int{1: 1, 16: 16, 17: 16, 60: 59} {
		given := map[paddock.Partition]bool{}
		for n := range uint64(partitions) {
			given[inTurn(n, partitions)] = true
		}
		if len(given) != want || given[paddock.Control] != (want == partitions) || given[paddock.Partition(partitions)] {
			t.Errorf("of %d partitions, directories went to %v", partitions, given)
		}
	}
}
