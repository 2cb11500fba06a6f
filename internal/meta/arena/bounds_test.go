package arena_test

import (
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestAReadOnlyCredentialIsLentNoArena(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		pool := wire.NewPool(f.net.NodeAs(wire.Peer{Name: "viewer", Role: paddock.RoleMount, ReadOnly: true}))
		defer pool.Close()
		router := route.New(pool, []string{"meta1"})
		held, err := lease.Take(f.Context(), router, lease.Request{Name: "viewer", Log: quiet})
		f.expect(err, nil)
		defer held.Abandon()
		_, err = try(f, router, api.TakeArena, api.TakeArenaRequest{Epoch: held.Epoch()})
		f.expect(err, syscall.EROFS)
	})
}

func TestAnEpochWithVeryManyTenuresWaitsForAnother(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		greedy, modest := f.mount("mount1"), f.mount("mount2")
		first := greedy.take()
		f.expect(f.store.Update(f.Context(), paddock.Control, func(tx kv.Tx) error {
			for i := range paddock.Token(2047) {
				schema.Put(tx, schema.TenureKey(greedy.Epoch(), first.Token+1000+i), &schema.Tenure{Arena: first.Arena})
			}
			return nil
		}), nil)
		_, err := api.TakeArena.Call(f.Context(), greedy.pool.To("meta1"), &api.TakeArenaRequest{Epoch: greedy.Epoch()})
		f.expect(err, paddock.ErrBusy)
		modest.take()
		greedy.seal(first)
		greedy.take()
	})
}
