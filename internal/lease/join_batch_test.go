package lease_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
)

func TestMountsThatJoinAtOnceShareTransactionsAndNotEpochs(t *testing.T) {
	onFarm(t, func(f *farm) {
		const names = 150
		router := f.router("farm", paddock.RoleMount)
		f.take(router, lease.Request{Name: "first"})
		f.slow.Store(true)
		before := f.updates.Load()
		// Each name is asked for twice, by two mounts.
		replies := make([]*api.JoinReply, 2*names)
		var joining sync.WaitGroup
		for i := range replies {
			joining.Go(func() {
				var err error
				if replies[i], err = route.Call(f.Context(), router, paddock.Control, api.Join, &api.JoinRequest{Name: fmt.Sprint(i / 2), Nonce: uint64(i + 1)}); err != nil {
					f.Error(err)
				}
			})
		}
		if joining.Wait(); f.Failed() {
			return
		}
		epochs := map[paddock.Epoch]bool{}
		for i := 0; i < len(replies); i += 2 {
			a, b := replies[i], replies[i+1]
			if (a.Epoch == 0) == (b.Epoch == 0) || a.Epoch != b.InTheWay || b.Epoch != a.InTheWay {
				f.Errorf("two mounts of one name got %+v and %+v", a, b)
			}
			epochs[a.Epoch+b.Epoch] = true
		}
		if updates := f.updates.Load() - before; len(epochs) != names || updates > names/3 {
			f.Errorf("%d names got %d epochs in %d transactions", names, len(epochs), updates)
		}
	})
}
