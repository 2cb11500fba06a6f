package block

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const diskBytes = 128 << 20

// A rack is block servers on virtual time, with the test as their leader and as a mount.
type rack struct {
	*testing.T
	net           *simnet.Net
	leader, mount *wire.Pool
}

func inRack(t *testing.T, test func(*rack)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rack{T: t, net: simnet.New()}
		r.leader, r.mount = r.pool("meta1", paddock.RoleServer), r.pool("mount1", paddock.RoleMount)
		test(r)
	})
}

func (r *rack) pool(name string, role paddock.Role) *wire.Pool {
	pool := wire.NewPool(r.net.Node(name, role))
	r.Cleanup(pool.Close)
	return pool
}

// A node is one run of a block server.
type node struct {
	*rack
	name    string
	disk    *memdisk.Disk
	stop    func()
	stopped chan error
}

func (r *rack) start(name string, disk *memdisk.Disk, options ...func(*Config)) *node {
	config := Config{Name: name, Addr: name, Filesystem: "test", Meta: []string{"nowhere"}, Network: r.net.Node(name, paddock.RoleServer), Disk: disk}
	for _, option := range options {
		option(&config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	n := &node{rack: r, name: name, disk: disk, stopped: make(chan error, 1)}
	var running sync.WaitGroup
	running.Go(func() { n.stopped <- Run(ctx, config) })
	n.stop = func() { cancel(); running.Wait(); synctest.Wait() }
	r.Cleanup(func() { disk.Resume(); n.stop() })
	synctest.Wait()
	return n
}

func (r *rack) fresh(name string) *node { return r.start(name, memdisk.New(diskBytes)) }

// restartOn ends this run, and starts another on the disk.
func (n *node) restartOn(disk *memdisk.Disk) *node {
	n.stop()
	return n.start(n.name, disk)
}

func (n *node) losePower() *node { return n.restartOn(n.disk.LosePower(nil)) }

func try[Request, Reply any](n *node, m wire.Method[Request, Reply], request Request) (*Reply, error) {
	return m.Call(n.Context(), n.leader.To(n.name), &request)
}

func must[Request, Reply any](n *node, m wire.Method[Request, Reply], request Request) *Reply {
	n.Helper()
	reply, err := try(n, m, request)
	if err != nil {
		n.Fatalf("%s on %s: %v", m.Name, n.name, err)
	}
	return reply
}

func (r *rack) expect(err, want error) {
	r.Helper()
	if !errors.Is(err, want) {
		r.Fatalf("got %v, want %v", err, want)
	}
}

func (n *node) describe() *Description { return must(n, Describe, wire.Empty{}) }

func (n *node) opening(arena paddock.ArenaID, token paddock.Token) OpenRequest {
	return OpenRequest{Boot: n.describe().Boot, Arena: arena, Token: token, Holder: "mount1"}
}

func (n *node) open(arena paddock.ArenaID, token paddock.Token) {
	n.Helper()
	must(n, Open, n.opening(arena, token))
}

// contents returns the bytes that the tests put in a range of an arena.
func contents(arena paddock.ArenaID, r Range) []byte {
	data := make([]byte, r.Length())
	rand.NewChaCha8([32]byte{byte(arena), byte(r.From), byte(r.From >> 8), byte(r.From >> 16), byte(r.From >> 24)}).Read(data)
	return data
}

func pieceOf(arena paddock.ArenaID, r Range) schema.Piece {
	return schema.Piece{Arena: arena, Offset: r.From, Length: uint32(r.Length()), Sums: schema.Sums(contents(arena, r))}
}

func writing(arena paddock.ArenaID, token paddock.Token, r Range) *WriteRequest {
	data := contents(arena, r)
	return &WriteRequest{Arena: arena, Token: token, Offset: r.From, Data: data, Sums: schema.Sums(data)}
}

func (n *node) tryWrite(arena paddock.ArenaID, token paddock.Token, r Range) error {
	_, err := Write.Call(n.Context(), n.mount.To(n.name), writing(arena, token, r))
	return err
}

func (n *node) write(arena paddock.ArenaID, token paddock.Token, pieces ...Range) {
	n.Helper()
	for _, r := range pieces {
		n.expect(n.tryWrite(arena, token, r), nil)
	}
}

func (n *node) discard(arena paddock.ArenaID, ranges ...Range) *DiscardReply {
	n.Helper()
	return must(n, Discard, DiscardRequest{[]ArenaRanges{{arena, ranges}}})
}

// check reads a piece, and fails with ErrCorrupt if it gets the wrong bytes.
func (n *node) check(arena paddock.ArenaID, r Range) error {
	reply, err := try(n, Read, ReadRequest{arena, r.From, uint32(r.Length())})
	if err == nil && !bytes.Equal(reply.Data, contents(arena, r)) {
		return paddock.ErrCorrupt
	}
	return err
}

func (n *node) holds(arena paddock.ArenaID, pieces ...Range) {
	n.Helper()
	for _, r := range pieces {
		n.expect(n.check(arena, r), nil)
	}
}

func (n *node) lacks(arena paddock.ArenaID, pieces ...Range) {
	n.Helper()
	for _, r := range pieces {
		n.expect(n.check(arena, r), paddock.ErrGone)
	}
}

// packed returns pieces that lie end to end from the start of an arena.
func packed(count, length int) (pieces []Range) {
	for i := range count {
		pieces = append(pieces, rangeAt(uint64(i*length), length))
	}
	return pieces
}

// inBackground returns once fn has either finished or is waiting.
func inBackground(fn func() error) chan error {
	done := make(chan error, 1)
	go func() { done <- fn() }()
	synctest.Wait()
	return done
}
