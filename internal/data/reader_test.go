package data_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/data"
	"github.com/paddockfs/paddock/internal/route"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/simnet"
	"github.com/paddockfs/paddock/internal/wait"
	"github.com/paddockfs/paddock/internal/wire"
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
