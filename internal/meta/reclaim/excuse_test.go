package reclaim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

func TestAPartitionThatIsNotReadyForASweepIsNotSaidToBeSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := simnet.New()
		node := net.Node("meta", paddock.RoleServer)
		listener, err := node.Listen("meta")
		if err != nil {
			t.Fatal(err)
		}
		server := wire.NewServer(node)
		route.GetMap.Handle(server, func(context.Context, *wire.Empty) (*route.Map, error) {
			return &route.Map{Leads: []route.Lead{{Addr: "meta", Term: 1}}}, nil
		})
		listUsed.Handle(server, func(ctx context.Context, _ *usedRequest) (*block.ArenaRanges, error) {
			wait.For(ctx, sweepPatience*2/5)
			return nil, fmt.Errorf("still comparing: %w", paddock.ErrBusy)
		})
		go server.Serve(t.Context(), listener)
		pool := wire.NewPool(net.Node("sweeper", paddock.RoleServer))
		defer pool.Close()

		ctx, cancel := context.WithTimeout(t.Context(), sweepPatience)
		defer cancel()
		_, err = askUsed(ctx, route.New(pool, []string{"meta"}), paddock.Control, 1)
		if !errors.Is(err, paddock.ErrBusy) || errors.Is(err, paddock.ErrUnavailable) || !strings.Contains(err.Error(), "still comparing") {
			t.Errorf("the sweep failed with: %v", err)
		}
	})
}
