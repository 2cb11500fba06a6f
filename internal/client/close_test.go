package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/client"
)

func TestACallThatHadReturnedBeforeTheKernelWasCutOffIsPublished(t *testing.T) {
	run(t, func(b bench) {
		severed := false
		call := &client.Call{Thread: 7, Returned: func() bool { return true }, CutShort: func() bool { return severed }}
		b.Must(b.create("f", os.O_WRONLY).WritePart(b.Context(), client.Part{Data: []byte("whole"), Call: call}))
		b.client.NoteReturnedCalls()
		severed = true
		b.Must(b.Mounts[0].Unmount())
		b.expectPublished("f", []byte("whole"))
	})
}

func TestACloseOfTheClientSaysThatItCouldNotPublish(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.create("f", os.O_WRONLY).WriteAt(b.Context(), []byte("lost"), 0))
		defer b.cutOffBlocks()()
		if err := b.Mounts[0].Unmount(); !errors.Is(err, client.ErrUnpublished) {
			t.Fatalf("closing gave %v", err)
		}
	})
}

func TestASyncOfTheClientPublishesEveryFileAndReportsALossOnce(t *testing.T) {
	run(t, func(b bench) {
		ctx := b.Context()
		b.loseWrites(func() { b.Must(b.create("lost", os.O_WRONLY).WriteAt(ctx, []byte("lost"), 0)) })
		for _, want := range []syscall.Errno{syscall.EIO, 0} {
			name := fmt.Sprint(int(want))
			b.Must(b.create(name, os.O_WRONLY).WriteAt(ctx, []byte("open"), 0))
			b.expectErrno("the sync", b.syncfs(ctx), want)
			b.expectPublished(name, []byte("open"))
		}
	})
}

// The kernel fails the call while the mount has its second part in hand, so that part is read as the next call's.
func TestAPartThatArrivesAfterTheKernelWasCutOffDoesNotEndTheOpenCall(t *testing.T) {
	run(t, func(b bench) {
		ctx, h, severed := b.Context(), b.create("f", os.O_WRONLY), false
		call := client.Call{Thread: 7, Returned: func() bool { return true }, CutShort: func() bool { return severed }}
		b.Must(h.WriteAt(ctx, []byte("whole"), 0))
		b.Must(h.WritePart(ctx, client.Part{Data: []byte("half"), Offset: 5, Call: new(call)}))
		severed, call.Serial = true, 1
		_ = h.WritePart(ctx, client.Part{Data: []byte("more"), Offset: 9, Call: &call}) // nobody hears the answer
		b.Must(b.Mounts[0].Unmount())
		b.expectPublished("f", []byte("whole"))
	})
}

func (b bench) syncfs(ctx context.Context) error {
	err := b.client.FlushAll(ctx)
	return cmp.Or(b.client.TakeLoss(), err)
}
