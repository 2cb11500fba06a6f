package wire_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var oneAtATime = wire.Limits{Least: 1, Most: 1, Span: time.Hour}

func (r *rig) ration(t *testing.T, id uint16) {
	r.server.Ration(oneAtATime, id)
	t.Cleanup(func() { time.Sleep(time.Second) }) // for the ration's last check
}

func startMany[Reply any](t *testing.T, m wire.Method[blob, Reply], client *wire.Client, calls int) (started []wire.Pending[Reply]) {
	for range calls {
		started = append(started, m.Start(t.Context(), client, &blob{}))
	}
	synctest.Wait()
	return started
}

func TestCallsInTheQueueHaveNoGoroutinesAndHoldUpNoOtherMethod(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const calls = 1000
		entered, release := r.hang()
		r.ration(t, other.ID)
		before := runtime.NumGoroutine()
		started := startMany(t, other, r.client, calls)
		mustEcho(t, r.client, []byte("a renewal"))
		if more := runtime.NumGoroutine() - before; entered.Load() != 1 || more > calls/10 {
			t.Errorf("%d calls have begun, and there are %d more goroutines", entered.Load(), more)
		}
		release()
		for _, call := range started {
			if _, err := call.Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestCallsThatWaitForRoomStillTakeTurns(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		read := wire.Method[blob, bufferedBlob]{ID: 3, Name: "read", Roles: paddock.AnyRole}
		var underWay atomic.Int64
		read.Handle(r.server, func(context.Context, *blob) (*bufferedBlob, error) {
			if n := underWay.Add(1); n > 1 {
				t.Errorf("%d calls are under way", n)
			}
			time.Sleep(time.Millisecond)
			underWay.Add(-1)
			return nil, nil
		})
		r.ration(t, read.ID)
		for _, call := range startMany(t, read, r.client, 500) {
			if _, err := call.Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAServerThatStopsBeginsNoQueuedCallAndLeavesNoneBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{net: simnet.New()}
		node := r.net.Node("server", paddock.RoleServer)
		listener, err := node.Listen("server")
		if err != nil {
			t.Fatal(err)
		}
		r.server = wire.NewServer(node)
		var entered, queued atomic.Int64
		other.Handle(r.server, func(ctx context.Context, b *blob) (*blob, error) {
			entered.Add(1)
			<-ctx.Done()
			time.Sleep(time.Second)
			return b, nil
		})
		r.server.Queued = func(time.Duration) {
			time.Sleep(time.Millisecond)
			queued.Add(1)
		}
		r.server.Ration(oneAtATime, other.ID)
		ctx, stop := context.WithCancel(t.Context())
		client := r.connect(t, "mount1")
		go func() {
			for range 100 {
				other.Start(ctx, client, &blob{})
			}
			time.Sleep(time.Second)
			stop()
		}()
		r.server.Serve(ctx, listener)
		if entered.Load() != 1 || queued.Load() != 99 {
			t.Errorf("%d calls began, and %d left the queue", entered.Load(), queued.Load())
		}
	})
}
