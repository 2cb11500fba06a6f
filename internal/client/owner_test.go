package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

func TestAChownOfTheRootWaitsUntilLiveMountsKnowOfIt(t *testing.T) {
	run(t, func(b bench) {
		ctx, other := b.Context(), b.Mounts[1].Client()
		var known atomic.Uint32
		b.client.OnNewOwner(func() {
			attr, _ := b.client.GetAttr(ctx, paddock.Root)
			time.Sleep(b.Shape.Lease / 2)
			known.Store(attr.UID)
		})
		chown := func(uid uint32) {
			_, err := other.SetAttr(ctx, root, api.SetAttrRequest{Inode: paddock.Root, Set: api.SetUID, UID: uid})
			b.Must(err)
		}
		if chown(1000); known.Load() != 1000 {
			t.Errorf("after the chown, the other mount knew the owner %d", known.Load())
		}
		defer b.Net.Isolate("mount1")()
		chown(1001)
	})
}
