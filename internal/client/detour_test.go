package client_test

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A badRoute reaches one address only by way of another.
type badRoute struct {
	wire.Network
	to string
}

func (r badRoute) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr == r.to {
		return nil, syscall.EHOSTUNREACH
	}
	return r.Network.Dial(ctx, addr)
}

func (r badRoute) DialVia(ctx context.Context, via, addr string) (net.Conn, error) {
	if via == r.to {
		return nil, syscall.EHOSTUNREACH
	}
	return r.Network.Dial(ctx, addr)
}

func (badRoute) PassOn(context.Context, net.Conn) bool { return false }

func TestAMountGoesRoundABadRouteToTheLeader(t *testing.T) {
	shape := sim.Usual()
	shape.Partitions = 1
	sim.Run(t, shape, func(c *sim.Cluster) {
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		network := badRoute{c.Net.Node("lame", paddock.RoleMount), c.Leader(paddock.Control).Name}
		lame, err := client.Start(ctx, client.Config{Name: "lame", Meta: sim.Names(c.Metas), Network: network, Log: slog.New(slog.DiscardHandler)})
		c.Must(err)
		defer lame.Abandon()
		_, err = lame.Make(ctx, client.Caller{}, api.MakeRequest{Dir: paddock.Root, Name: "shot", Mode: syscall.S_IFDIR | 0o755})
		c.Must(err)
	})
}
