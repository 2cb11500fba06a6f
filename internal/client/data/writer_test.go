package data_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// serveLease starts a leader that gives out one epoch.
func serveLease(t *testing.T, net *simnet.Net) *wire.Server {
	meta := serve(t, net, "meta")
	route.GetMap.Handle(meta, func(context.Context, *wire.Empty) (*route.Map, error) {
		return &route.Map{Leads: []route.Lead{{Addr: "meta", Term: 1}}}, nil
	})
	api.Join.Handle(meta, func(context.Context, *api.JoinRequest) (*api.JoinReply, error) {
		return &api.JoinReply{Epoch: 1, Lease: time.Hour, Partitions: 1}, nil
	})
	return meta
}

// serveLeader lends arenas on the first of the servers that a writer does not avoid, or else on the first of all.
func serveLeader(t *testing.T, net *simnet.Net, servers []string) {
	meta := serveLease(t, net)
	var tokens atomic.Uint64
	api.TakeArena.Handle(meta, func(_ context.Context, r *api.TakeArenaRequest) (*api.TakeArenaReply, error) {
		first := slices.IndexFunc(servers, func(addr string) bool { return !slices.Contains(r.Avoid, addr) })
		reply := &api.TakeArenaReply{Token: paddock.Token(tokens.Add(1)), End: block.ArenaBytes}
		reply.Arena, reply.Addrs = paddock.ArenaID(reply.Token), []string{servers[max(first, 0)]}
		return reply, nil
	})
}

func TestAWriterSaysThatTheDisksAreFullOnlyIfAllAre(t *testing.T) {
	for _, lastSays := range []error{nil, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			net := simnet.New()
			var servers []string
			for i, answer := range append(slices.Repeat([]error{syscall.ENOSPC}, 12), lastSays) {
				servers = append(servers, fmt.Sprint("block", i))
				block.Write.Handle(serve(t, net, servers[i]), func(context.Context, *block.WriteRequest) (*block.Credit, error) { return nil, answer })
			}
			serveLeader(t, net, servers)
			writer := newWriter(t, net)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := writer.Store(ctx, []byte("frame")); !errors.Is(err, lastSays) {
				t.Errorf("got %v, want %v", err, lastSays)
			}
		})
	}
}

func TestAWriterSoonPassesManyServersThatItCannotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := simnet.New()
		var servers []string
		for i := range 13 {
			servers = append(servers, fmt.Sprint("block", i))
			block.Write.Handle(serve(t, net, servers[i]), func(context.Context, *block.WriteRequest) (*block.Credit, error) { return nil, nil })
		}
		serveLeader(t, net, servers)
		defer net.Partition([]string{"mount"}, servers[:12])()
		writer := newWriter(t, net)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if _, err := writer.Store(ctx, []byte("frame")); err != nil {
			t.Error(err)
		}
	})
}

func newWriter(t *testing.T, net *simnet.Net) *data.Writer {
	pool := wire.NewPool(net.Node("mount", paddock.RoleMount))
	t.Cleanup(pool.Close)
	router := route.New(pool, []string{"meta"})
	l, err := lease.Take(t.Context(), router, lease.Request{Name: "mount"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Abandon)
	writer := data.NewWriter(l, router, pool, slog.New(slog.DiscardHandler))
	t.Cleanup(writer.Close)
	return writer
}

func TestAWriterSendsFewPiecesTwiceToDisksThatAreAllSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, writeTime = 16, 2 * time.Second
		net, servers := simnet.New(), []string{"block0", "block1"}
		var written atomic.Int64
		disks := make(chan struct{}, 1)
		for _, name := range servers {
			block.Write.Handle(serve(t, net, name), func(context.Context, *block.WriteRequest) (*block.Credit, error) {
				written.Add(1)
				disks <- struct{}{}
				wait.For(t.Context(), writeTime)
				<-disks
				return nil, nil
			})
		}
		serveLeader(t, net, servers)
		writer := newWriter(t, net)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var stores errgroup.Group
		for range pieces {
			stores.Go(func() error {
				_, err := writer.Store(ctx, make([]byte, schema.MaxPieceBytes))
				return err
			})
		}
		if err := stores.Wait(); err != nil || written.Load() > 3*pieces {
			t.Errorf("%d pieces took %d writes, and gave %v", pieces, written.Load(), err)
		}
	})
}

func TestAPieceOutlastsThePatienceOnlyWhileThoseBeforeItMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, writeTime, patience = 60, time.Second, 30 * time.Second
		net, servers := simnet.New(), []string{"block0", "block1"}
		disks := make(chan struct{}, 1)
		for _, name := range servers {
			block.Write.Handle(serve(t, net, name), func(ctx context.Context, _ *block.WriteRequest) (*block.Credit, error) {
				select {
				case disks <- struct{}{}:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				wait.For(t.Context(), writeTime)
				<-disks
				return nil, nil
			})
		}
		serveLeader(t, net, servers)
		writer := newWriter(t, net)
		store := func() error {
			ctx, cancel := writer.Patiently(t.Context(), patience)
			defer cancel()
			_, err := writer.Store(ctx, make([]byte, schema.MaxPieceBytes))
			return err
		}
		var stores errgroup.Group
		began := time.Now()
		for range pieces {
			stores.Go(store)
		}
		if err := stores.Wait(); err != nil || time.Since(began) < 2*patience {
			t.Fatalf("the pieces took %v, and gave %v", time.Since(began), err)
		}
		disks <- struct{}{} // they hang
		began = time.Now()
		if err := store(); !errors.Is(err, paddock.ErrUnavailable) || time.Since(began) != patience {
			t.Errorf("a piece for hung disks took %v, and gave %v", time.Since(began), err)
		}
	})
}
