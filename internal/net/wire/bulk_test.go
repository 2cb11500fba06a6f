package wire_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestOneConnectionHasFewRepliesOfFileDataInMemory(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const calls = 500
		read := wire.Method[blob, bufferedBlob]{ID: 3, Name: "read", Roles: paddock.AnyRole}
		var entered atomic.Int64
		gate := make(chan struct{})
		read.Handle(r.server, func(context.Context, *blob) (*bufferedBlob, error) {
			entered.Add(1)
			<-gate
			return nil, nil
		})
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() {
				if _, err := read.Call(t.Context(), r.client, &blob{}); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if n := entered.Load(); n != 128 {
			t.Errorf("%d replies are being made at once", n)
		}
		mustEcho(t, r.client, []byte("other calls go on"))
		close(gate)
		callers.Wait()
	})
}
