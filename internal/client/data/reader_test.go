package data_test

import (
	"bytes"
	"context"
	"errors"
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

func serve(t *testing.T, net *simnet.Net, name string) *wire.Server {
	node := net.Node(name, paddock.RoleServer)
	listener, err := node.Listen(name)
	if err != nil {
		t.Fatal(err)
	}
	server := wire.NewServer(node)
	go server.Serve(t.Context(), listener)
	return server
}

func TestASlowCopyIsWaitedForWhileTheOtherLacksTheBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, frame := simnet.New(), []byte("frame")
		meta := serve(t, net, "meta")
		route.GetMap.Handle(meta, func(context.Context, *wire.Empty) (*route.Map, error) {
			return &route.Map{Leads: []route.Lead{{Addr: "meta", Term: 1}}}, nil
		})
		api.Locate.Handle(meta, func(context.Context, *api.LocateRequest) (*api.Placement, error) {
			return &api.Placement{Arena: 1, Addrs: []string{"refilling", "slow"}}, nil
		})
		block.Read.Handle(serve(t, net, "refilling"), func(context.Context, *block.ReadRequest) (*block.ReadReply, error) {
			return nil, paddock.ErrGone
		})
		block.Read.Handle(serve(t, net, "slow"), func(ctx context.Context, _ *block.ReadRequest) (*block.ReadReply, error) {
			wait.For(ctx, 2*time.Second)
			return &block.ReadReply{Data: frame}, nil
		})
		pool := wire.NewPool(net.Node("mount", paddock.RoleMount))
		defer pool.Close()
		reader := data.NewReader(route.New(pool, []string{"meta"}), pool)
		extent := schema.Extent{Piece: schema.Piece{Arena: 1, Length: uint32(len(frame)), Sums: schema.Sums(frame)}}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		into, err := make([]byte, len(frame)), error(paddock.ErrUnavailable)
		for errors.Is(err, paddock.ErrUnavailable) && ctx.Err() == nil { // as a client does, having found the extent unchanged
			err = reader.Read(ctx, extent, 0, into)
		}
		if err != nil || string(into) != string(frame) {
			t.Errorf("got %q, %v", into, err)
		}
	})
}

func TestAReadThatIsQueuedBehindOthersIsNotSentAgain(t *testing.T) {
	const readers, sendTime = 8, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		net, piece := simnet.New(), make([]byte, 64<<10)
		link, asked := make(chan struct{}, 1), atomic.Int32{}
		for _, name := range []string{"block1", "block2"} {
			block.Read.Handle(serve(t, net, name), func(context.Context, *block.ReadRequest) (*block.ReadReply, error) {
				asked.Add(1)
				link <- struct{}{}
				defer func() { <-link }()
				time.Sleep(sendTime)
				return &block.ReadReply{Data: slices.Clone(piece)}, nil
			})
		}
		pool := wire.NewPool(net.Node("mount", paddock.RoleMount))
		defer pool.Close()
		reader := data.NewReader(route.New(pool, nil), pool)
		reader.Learn([]api.Placement{{Arena: 1, Addrs: []string{"block1", "block2"}}})
		extent := schema.Extent{Piece: schema.Piece{Arena: 1, Length: uint32(len(piece)), Sums: schema.Sums(piece)}}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var reading sync.WaitGroup
		for range readers {
			reading.Go(func() {
				if err := reader.Read(ctx, extent, 0, make([]byte, len(piece))); err != nil {
					t.Error(err)
				}
			})
		}
		if reading.Wait(); asked.Load() != readers {
			t.Errorf("%d reads took %d calls", readers, asked.Load())
		}
	})
}

func TestAReadIsPutTogetherFromTheSoundPartsOfAllCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, frame := simnet.New(), bytes.Repeat([]byte("frame"), 100_000)
		meta, reports := serve(t, net, "meta"), atomic.Int32{}
		route.GetMap.Handle(meta, func(context.Context, *wire.Empty) (*route.Map, error) {
			return &route.Map{Leads: []route.Lead{{Addr: "meta", Term: 1}}}, nil
		})
		api.Locate.Handle(meta, func(context.Context, *api.LocateRequest) (*api.Placement, error) {
			return &api.Placement{Arena: 1, Addrs: []string{"block1", "block2"}}, nil
		})
		api.ReportDamage.Handle(meta, func(context.Context, *api.DamageReport) (*wire.Empty, error) {
			reports.Add(1)
			return nil, nil
		})
		copies := map[string][]byte{"block1": slices.Clone(frame), "block2": slices.Clone(frame)}
		copies["block1"][10], copies["block2"][len(frame)-1] = '?', '?'
		for name, held := range copies {
			block.Read.Handle(serve(t, net, name), func(_ context.Context, request *block.ReadRequest) (*block.ReadReply, error) {
				return &block.ReadReply{Data: slices.Clone(held[request.Offset:][:request.Length])}, nil
			})
		}
		pool := wire.NewPool(net.Node("mount", paddock.RoleMount))
		defer pool.Close()
		reader := data.NewReader(route.New(pool, []string{"meta"}), pool)
		extent := schema.Extent{Piece: schema.Piece{Arena: 1, Length: uint32(len(frame)), Sums: schema.Sums(frame)}}

		into := make([]byte, len(frame)-7)
		if err := reader.Read(t.Context(), extent, 7, into); err != nil || !bytes.Equal(into, frame[7:]) || reports.Load() == 0 {
			t.Errorf("the read gave %v, and made %d reports", err, reports.Load())
		}
		copies["block2"][11] = '?'
		if err := reader.Read(t.Context(), extent, 7, into); !errors.Is(err, paddock.ErrCorrupt) {
			t.Errorf("a part that is rotten on both gave %v", err)
		}
	})
}
