package witness

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestOnlyAServerOfItsOwnSiteJudgesABystander(t *testing.T) {
	for site, want := range map[string]error{"meta1": ErrWentBack, "a copy": paddock.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New()
			node := network.Node("added", paddock.RoleServer)
			server, confronted := wire.NewServer(node), false
			route.GetMap.Handle(server, func(context.Context, *wire.Empty) (*route.Map, error) {
				return &route.Map{Site: []string{site}}, nil
			})
			Confront.Handle(server, func(context.Context, *Sighting) (*Verdict, error) {
				confronted = true
				return &Verdict{WentBack: true}, nil
			})
			listener, _ := node.Listen("added")
			go server.Serve(t.Context(), listener)

			pool := wire.NewPool(network.Node("mount1", paddock.RoleMount))
			defer pool.Close()
			router := route.New(pool, []string{"meta1"})
			router.Learn(&route.Map{Site: []string{"meta1"}, Servers: []string{"meta1", "added"}})
			b := NewBystander(router, func() {})
			b.note(Sighting{Marks: Recorded{"meta1": {1, 7}}})
			if err := b.Greet(t.Context(), pool.To("added")); !errors.Is(err, want) || confronted != (want == ErrWentBack) {
				t.Errorf("a server whose site is %q gave %v; confronted: %v", site, err, confronted)
			}
		})
	}
}

func TestABystanderMayCallABlockServerWhereAMetadataServerWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		node := network.Node("meta2", paddock.RoleServer)
		listener, _ := node.Listen("meta2")
		go wire.NewServer(node).Serve(t.Context(), listener)

		pool := wire.NewPool(network.Node("mount1", paddock.RoleMount))
		defer pool.Close()
		founders := []string{"meta1", "meta2"}
		router := route.New(pool, founders)
		router.Learn(&route.Map{Site: founders, Servers: founders})
		router.Learn(&route.Map{Site: founders, Servers: founders[:1]})
		b := NewBystander(router, func() {})
		b.note(Sighting{Marks: Recorded{"meta1": {1, 7}}})
		if err := b.Greet(t.Context(), pool.To("meta2")); err != nil {
			t.Error(err)
		}
	})
}

func TestAServerThatRefusesCallersForNowIsNotTakenForABlockServer(t *testing.T) {
	for _, addr := range []string{"meta1", "added"} { // only the second is asked for its map first
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New()
			node := network.Node(addr, paddock.RoleServer)
			server := wire.NewServer(node)
			route.GetMap.Handle(server, func(context.Context, *wire.Empty) (*route.Map, error) { return nil, paddock.ErrBusy })
			Confront.Handle(server, func(context.Context, *Sighting) (*Verdict, error) { return nil, paddock.ErrBusy })
			listener, _ := node.Listen(addr)
			go server.Serve(t.Context(), listener)

			pool := wire.NewPool(network.Node("mount1", paddock.RoleMount))
			defer pool.Close()
			router := route.New(pool, []string{"meta1"})
			router.Learn(&route.Map{Site: []string{"meta1"}, Servers: []string{"meta1", "added"}})
			b := NewBystander(router, func() {})
			b.note(Sighting{Marks: Recorded{"meta1": {1, 7}}})
			if err := b.Greet(t.Context(), pool.To(addr)); !errors.Is(err, paddock.ErrBusy) {
				t.Errorf("the greeting of %s gave %v", addr, err)
			}
		})
	}
}
