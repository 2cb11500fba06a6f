package data_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// A fleet is three block servers, each as slow as the test says, and a leader that lends arenas on two of them.
type fleet struct {
	net           *simnet.Net
	slowness      map[string]*atomic.Int64
	calls, tokens atomic.Int64
	sealed        atomic.Uint64

	mu     sync.Mutex
	copies map[[2]uint64][][]byte // by arena and offset
}

var frame = []byte("frame")

func withFleet(t *testing.T, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f, servers := &fleet{net: simnet.New(), slowness: map[string]*atomic.Int64{}, copies: map[[2]uint64][][]byte{}}, []string{"a", "b", "c"}
		for _, name := range servers {
			server, slowness := serve(t, f.net, name), new(atomic.Int64)
			f.slowness[name] = slowness
			work := func() {
				f.calls.Add(1)
				wait.For(t.Context(), time.Millisecond+time.Duration(slowness.Load()))
			}
			block.Read.Handle(server, func(context.Context, *block.ReadRequest) (*block.ReadReply, error) {
				work()
				return &block.ReadReply{Data: frame}, nil
			})
			block.Write.Handle(server, func(_ context.Context, r *block.WriteRequest) (*block.Credit, error) {
				work()
				f.mu.Lock()
				defer f.mu.Unlock()
				at := [2]uint64{uint64(r.Arena), r.Offset}
				f.copies[at] = append(f.copies[at], slices.Clone(r.Data))
				return nil, nil
			})
		}
		meta := serveLease(t, f.net)
		api.TakeArena.Handle(meta, func(_ context.Context, r *api.TakeArenaRequest) (*api.TakeArenaReply, error) {
			wait.For(t.Context(), 5*time.Millisecond)
			token, addrs := f.tokens.Add(1), slices.DeleteFunc(slices.Clone(servers), func(addr string) bool { return slices.Contains(r.Avoid, addr) })
			if len(addrs) < 2 {
				addrs = servers
			}
			return &api.TakeArenaReply{Token: paddock.Token(token), End: block.ArenaBytes, Placement: api.Placement{Arena: paddock.ArenaID(token), Addrs: addrs[:2]}}, nil
		})
		api.Seal.Handle(meta, func(_ context.Context, r *api.SealRequest) (*wire.Empty, error) {
			f.sealed.Store(uint64(r.Through))
			return nil, nil
		})
		test(t, f)
	})
}

// store returns how long the piece took, and fails unless both copies of it were whole by then.
func (f *fleet) store(t *testing.T, writer *data.Writer) time.Duration {
	began, buffer := time.Now(), slices.Clone(frame)
	write, err := writer.Store(t.Context(), buffer)
	clear(buffer)
	writer.Settle(write)
	f.mu.Lock()
	defer f.mu.Unlock()
	copies := f.copies[[2]uint64{uint64(write.Piece.Arena), write.Piece.Offset}]
	if err != nil || len(copies) != 2 || !bytes.Equal(copies[0], frame) || !bytes.Equal(copies[1], frame) {
		t.Errorf("the piece has the copies %q: %v", copies, err)
	}
	return time.Since(began)
}

func TestWritesGoRoundAServerThatIsLate(t *testing.T) {
	// The first try wins while the second waits for an arena, wins while that is being written, and loses.
	for _, slowness := range []time.Duration{17 * time.Millisecond, 19500 * time.Microsecond, time.Minute} {
		withFleet(t, func(t *testing.T, f *fleet) {
			writer := newWriter(t, f.net)
			f.store(t, writer)
			f.slowness["a"].Store(int64(slowness))
			var writers sync.WaitGroup
			for range 8 {
				writers.Go(func() {
					if first, next := f.store(t, writer), f.store(t, writer); first > 25*time.Millisecond || next > 5*time.Millisecond {
						t.Errorf("beside a server that took %v, pieces took %v and %v", slowness, first, next)
					}
				})
			}
			writers.Wait()
			if time.Sleep(2 * time.Minute); f.tokens.Load() != 2 || f.sealed.Load() != 2 {
				t.Errorf("%d arenas were taken, and %d sealed", f.tokens.Load(), f.sealed.Load())
			}
		})
	}
}

func TestWritesAreNotHedgedWhenEveryServerIsSlow(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		writer := newWriter(t, f.net)
		f.store(t, writer)
		f.slowness["a"].Store(int64(100 * time.Millisecond))
		f.slowness["b"].Store(int64(200 * time.Millisecond))
		for range 50 {
			f.store(t, writer)
		}
		if f.calls.Load() != 2*51 || f.tokens.Load() != 1 {
			t.Errorf("51 pieces took %d writes and %d arenas", f.calls.Load(), f.tokens.Load())
		}
	})
}

// read returns the longest that any of so many reads took.
func (f *fleet) read(t *testing.T, reads int) (longest time.Duration) {
	pool := wire.NewPool(f.net.Node("mount", paddock.RoleMount))
	defer pool.Close()
	reader := data.NewReader(route.New(pool, []string{"meta"}), pool)
	var readers sync.WaitGroup
	took := make([]time.Duration, reads)
	for i := range reads {
		reader.Learn([]api.Placement{{Arena: paddock.ArenaID(i), Addrs: []string{"a", "b"}}})
		readers.Go(func() {
			time.Sleep(time.Duration(i) * time.Millisecond)
			began, into := time.Now(), make([]byte, len(frame))
			extent := schema.Extent{Piece: schema.Piece{Arena: paddock.ArenaID(i), Length: uint32(len(frame)), Sums: schema.Sums(frame)}}
			if err := reader.Read(t.Context(), extent, 0, into); err != nil || !bytes.Equal(into, frame) {
				t.Errorf("got %q, %v", into, err)
			}
			took[i] = time.Since(began)
		})
	}
	readers.Wait()
	return slices.Max(took)
}

func TestReadsGoRoundAServerThatIsLate(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.slowness["a"].Store(int64(time.Minute))
		if longest := f.read(t, 200); longest > 10*time.Millisecond {
			t.Errorf("a read took %v", longest)
		}
	})
}

func TestFewReadsAreHedgedWhenEveryServerIsSlow(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		for _, slowness := range f.slowness {
			slowness.Store(int64(200 * time.Millisecond))
		}
		if f.read(t, 200); f.calls.Load() > 220 {
			t.Errorf("200 reads took %d calls", f.calls.Load())
		}
	})
}
