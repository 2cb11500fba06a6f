package client_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

func (b bench) acquire(name string, flags int, mode delegation.Mode) *client.Handle {
	b.Helper()
	h := b.create(name, flags)
	b.Must(b.client.Acquire(b.Context(), h.Inode(), mode))
	return h
}

func TestAReleaseNeitherAwaitsNorTearsACallThatWaitsForAPage(t *testing.T) {
	for name, begunBefore := range map[string]bool{"under the delegation": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				ctx, h := b.Context(), b.acquire("f", os.O_RDWR, delegation.Exclusive)
				other := b.Mounts[1].Client()
				other.OnDelegationRecall(func(paddock.Inode, bool) {})
				source := bench{b.Cluster, other}.acquire("source", os.O_RDWR, delegation.Exclusive)
				b.Must(h.WriteAt(ctx, []byte("whole "), 0))
				steps := []func(){func() { b.client.Return(h.Inode()) }, func() {
					call := &client.Call{Thread: 7, Returned: func() bool { return false }}
					b.Must(h.WritePart(ctx, client.Part{Data: []byte("first "), Offset: 6, Call: call}))
				}}
				if begunBefore {
					slices.Reverse(steps)
				}
				steps[0]()
				steps[1]()
				go b.client.Acquire(ctx, source.Inode(), delegation.Shared)
				b.Must(other.Acquire(ctx, h.Inode(), delegation.Shared))
				other.Return(h.Inode())
				other.Return(source.Inode())
				b.expectPublished("f", []byte("whole "))
				b.Must(h.WritePart(ctx, client.Part{Data: []byte("last"), Offset: 12}))
				b.Must(h.Close(ctx))
				b.expectPublished("f", []byte("whole first last"))
			})
		})
	}
}

func TestAReadUnderASharedDelegationAwaitsNoAppend(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[1].WriteFile("f", []byte("old")))
		h := b.acquire("f", os.O_RDWR|os.O_APPEND, delegation.Shared)
		b.Must(h.WriteAt(b.Context(), []byte("new"), 0))
		if n, err := h.ReadDelegated(b.Context(), make([]byte, 10), 0); n != 3 || err != nil {
			b.Errorf("the read gave %d bytes, and %v", n, err)
		}
		b.expectPublished("f", []byte("old"))
	})
}

func TestAReadUnderTheExclusiveDelegationGetsOnlyPublishedAppends(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[1].WriteFile("f", []byte("old")))
		h, got := b.acquire("f", os.O_RDWR|os.O_APPEND, delegation.Exclusive), make([]byte, 20)
		b.Must(h.WriteAt(b.Context(), []byte(" first"), 0))
		b.Must(h.PublishAppends(b.Context(), uint64(len(got))))
		b.Must(h.WriteAt(b.Context(), []byte(" later"), 0))
		n, err := h.ReadDelegated(b.Context(), got, 0)
		if string(got[:n]) != "old first" || err != nil {
			b.Errorf("the read gave %q, and %v", got[:n], err)
		}
		b.expectPublished("f", got[:n])
	})
}

func TestScatteredStoresOutlastALongOutage(t *testing.T) {
	run(t, func(b bench) {
		want := make([]byte, 800)
		b.Must(b.Mounts[1].WriteFile("f", want))
		h, mend := b.acquire("f", os.O_RDWR, delegation.Exclusive), b.cutOffBlocks()
		for at := 0; at < len(want); at += 2 {
			want[at] = 1
			h.WriteBack(b.Context(), want[at:at+1], uint64(at))
		}
		time.Sleep(2 * b.Shape.Patience)
		mend()
		time.Sleep(b.Shape.Patience)
		b.Must(h.Sync(b.Context()))
		b.expectPublished("f", want)
	})
}
