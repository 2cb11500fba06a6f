package client_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

func TestAHeldMountGivesUpItsPagesBeforeAChangeReturns(t *testing.T) {
	run(t, func(b bench) {
		ctx, writer := b.Context(), bench{b.Cluster, b.Mounts[1].Client()}.create("f", os.O_WRONLY)
		b.Must(b.Fence(b.client.Epoch()))
		time.Sleep(5 * time.Second)
		var dropped atomic.Bool
		b.client.OnDelegationRecall(func(file paddock.Inode, _ bool) {
			time.Sleep(100 * time.Millisecond)
			dropped.Store(true)
			b.client.Return(file)
		})
		b.Must(b.client.Acquire(ctx, writer.Inode(), delegation.Shared))
		b.Must(writer.WriteAt(ctx, []byte("new"), 0))
		if b.Must(writer.Close(ctx)); !dropped.Load() {
			b.Error("the close returned while the held mount had its pages")
		}
	})
}
