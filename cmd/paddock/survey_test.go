package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/simnet"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
	"github.com/paddockfs/paddock/internal/wire"
)

func TestASurveyWaitsForASlowServerOnlyIfAnotherHearsIt(t *testing.T) {
	for _, heard := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			net := simnet.New()
			for addr, delay := range map[string]time.Duration{"prompt": 0, "slow": 2 * time.Second} {
				node := net.Node(addr, paddock.RoleServer)
				server := wire.NewServer(node)
				store.GetStatus.Handle(server, func(ctx context.Context, _ *wire.Empty) (*store.Status, error) {
					wait.For(ctx, delay)
					return &store.Status{Members: []store.MemberStatus{{Addr: "prompt", Up: true}, {Addr: "slow", Up: heard}}}, nil
				})
				listener, err := node.Listen(addr)
				must(t, err)
				go server.Serve(t.Context(), listener)
			}
			c := &console{config: &cluster.Config{Meta: []cluster.Server{{Addr: "prompt"}}}, pool: wire.NewPool(net.Node("admin", paddock.RoleAdmin))}
			defer c.pool.Close()
			if views := c.memberViews(t.Context()); (views["slow"] != nil) != heard {
				t.Errorf("with the slow server heard %v, the survey has %v", heard, views)
			}
		})
	}
}
