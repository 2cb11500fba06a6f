package lease_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// flood stores epochs of one credential as its joins would, under the longest names.
func (f *farm) flood(count int, state schema.EpochState) {
	const batch = 2100
	for range count / batch {
		err := f.DB.Update(f.Context(), paddock.Control, func(tx kv.Tx) error {
			last := paddock.Epoch(schema.LastEpoch.Next(tx, paddock.Control, 1))
			tx.Put(schema.LastEpoch.Key(paddock.Control), kv.CounterValue(int64(last+batch-1)))
			for e := last; e < last+batch; e++ {
				schema.Put(tx, schema.EpochKey(e), &schema.Epoch{Name: fmt.Sprintf("%01024d", e), Holder: "viewer", State: state})
			}
			return nil
		})
		if err != nil {
			f.Fatal(err)
		}
	}
}

func TestFencedEpochsCrowdNoLiveOneOutOfTheList(t *testing.T) {
	onFarm(t, func(f *farm) {
		live := f.mount("a")
		f.flood(16_800, schema.Fenced)
		reply, err := route.Call(f.Context(), f.router("admin", paddock.RoleAdmin), paddock.Control, api.Epochs, &wire.Empty{})
		if err != nil {
			t.Fatal(err)
		}
		if oldest, newest := reply.Epochs[0], reply.Epochs[len(reply.Epochs)-1]; oldest.Epoch != live.Epoch() || newest.Epoch != live.Epoch()+16_800 {
			t.Errorf("it lists epochs %d to %d", oldest.Epoch, newest.Epoch)
		}
	})
}

func TestOneCredentialCannotFillTheListWithLiveEpochs(t *testing.T) {
	onFarm(t, func(f *farm) {
		f.mount("a")
		f.flood(2100, schema.Live)
		time.Sleep(time.Second)
		if _, err := f.join(f.router("viewer", paddock.RoleMount), api.JoinRequest{Name: "more"}); !errors.Is(err, syscall.EUSERS) {
			t.Errorf("got %v", err)
		}
		f.mount("b")
	})
}
