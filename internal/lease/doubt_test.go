package lease_test

import (
	"errors"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestALeaderThatTheStoreDoesNotConfirmSendsMountsElsewhere(t *testing.T) {
	onFarm(t, func(f *farm) {
		pool := wire.NewPool(f.net.Node("a", paddock.RoleMount))
		defer pool.Close()
		l := f.take(route.New(pool, []string{"meta1"}), lease.Request{Name: "a"})
		time.Sleep(length) // so that the leader need not look the epoch up
		for _, want := range []error{paddock.ErrNotLeader, nil} {
			f.storeDown.Store(want != nil)
			time.Sleep(length / 4)
			if _, err := api.Renew.Call(f.Context(), pool.To("meta1"), &api.RenewRequest{Epoch: l.Epoch()}); !errors.Is(err, want) {
				f.Errorf("a renewal gave %v, want %v", err, want)
			}
		}
		f.expect(l, schema.Live)
	})
}
