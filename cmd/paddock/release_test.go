package main

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// consoleOfStub returns a console whose leader lists a held mount, except the first time, when it answers as first does.
func consoleOfStub(t *testing.T, first func() *api.EpochsReply) *console {
	net := simnet.New()
	node := net.Node("meta1", paddock.RoleServer)
	server := wire.NewServer(node)
	route.GetMap.Handle(server, func(context.Context, *wire.Empty) (*route.Map, error) {
		return &route.Map{Servers: []string{"meta1"}, Leads: []route.Lead{{Addr: "meta1", Term: 1}}}, nil
	})
	var asked atomic.Bool
	api.Epochs.Handle(server, func(context.Context, *wire.Empty) (*api.EpochsReply, error) {
		if !asked.Swap(true) {
			return first(), nil
		}
		return &api.EpochsReply{Epochs: []api.EpochStatus{{Epoch: 1, Name: "node", State: stateFenced, Held: true}}}, nil
	})
	listener, err := node.Listen("meta1")
	must(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	pool := wire.NewPool(net.Node("admin", paddock.RoleAdmin))
	t.Cleanup(pool.Close)
	return &console{pool: pool, router: route.New(pool, []string{"meta1"})}
}

func TestAReleaseDoesNotTrustALeaderThatMayNotHaveHeardTheHeldMounts(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func() *api.EpochsReply{
		"new":    func() *api.EpochsReply { return &api.EpochsReply{HeldKnownIn: time.Millisecond} },
		"paused": func() *api.EpochsReply { time.Sleep(2 * promptListing); return &api.EpochsReply{} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if held, err := consoleOfStub(t, first).heldMounts(t.Context(), nil); err != nil || len(held) != 1 {
				t.Errorf("it found %v, %v", held, err)
			}
		})
	}
}
