package data_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestWritersThatStartTogetherSealAtDifferentTimes(t *testing.T) {
	const writers = 20
	sealedIn := map[time.Duration]int{}
	for range writers {
		synctest.Test(t, func(t *testing.T) {
			net, began, sealed := simnet.New(), time.Now(), make(chan time.Duration, 1)
			block.Write.Handle(serve(t, net, "block"), func(context.Context, *block.WriteRequest) (*block.Credit, error) { return nil, nil })
			meta := serveLease(t, net)
			api.TakeArena.Handle(meta, func(context.Context, *api.TakeArenaRequest) (*api.TakeArenaReply, error) {
				reply := &api.TakeArenaReply{Token: 1, End: block.ArenaBytes}
				reply.Arena, reply.Addrs = paddock.ArenaID(1), []string{"block"}
				return reply, nil
			})
			api.Seal.Handle(meta, func(context.Context, *api.SealRequest) (*wire.Empty, error) {
				sealed <- time.Since(began)
				return nil, nil
			})
			writer := newWriter(t, net)
			write, err := writer.Store(t.Context(), []byte("frame"))
			if err != nil {
				t.Fatal(err)
			}
			writer.Settle(write)
			age := <-sealed
			if sealedIn[age.Truncate(time.Second)]++; age < time.Minute || age > 76*time.Second {
				t.Errorf("a tenure was sealed after %v", age)
			}
		})
	}
	for age, count := range sealedIn {
		if count > writers/2 {
			t.Errorf("%d of %d writers sealed after %v", count, writers, age)
		}
	}
}
