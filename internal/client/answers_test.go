package client_test

import (
	"errors"
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lab/sim"
)

// beforeAnswer runs work while the next stat by mount1 has been answered, and the answer has yet to leave its server.
func (b bench) beforeAnswer(work func()) (stop func()) {
	var begun atomic.Bool
	return b.Watch(func(a sim.Answer) {
		if a.Caller == "mount1" && a.Method == api.GetAttr.Name && begun.CompareAndSwap(false, true) {
			work()
		}
	})
}

func TestAStatCountsAWriteThatIsClosedBeforeTheAnswerArrives(t *testing.T) {
	run(t, func(b bench) {
		h := b.create("f", os.O_WRONLY)
		b.Must(h.WriteAt(b.Context(), []byte("written"), 0))
		defer b.beforeAnswer(func() { b.Must(h.Close(b.Context())) })()
		if attr, err := b.client.GetAttr(b.Context(), h.Inode()); err != nil || attr.Size != uint64(len("written")) {
			t.Fatalf("the size is %d: %v", attr.Size, err)
		}
	})
}

func TestASlowAnswerIsNotTakenForAFreshOne(t *testing.T) {
	run(t, func(b bench) {
		h := b.create("f", os.O_RDONLY)
		time.Sleep(time.Second)
		defer b.beforeAnswer(func() {
			b.Must(b.Mounts[1].WriteFile("f", []byte("new")))
			time.Sleep(150 * time.Millisecond)
		})()
		_, err := h.Attr(b.Context())
		b.Must(err)
		b.expectRead(h, 0, 10, []byte("new"))
	})
}

func TestTheSizeOfAnUnpublishedAppendFollowsATruncationElsewhere(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[1].WriteFile("log", noise(1000)))
		h := b.create("log", os.O_WRONLY|os.O_APPEND)
		b.Must(h.WriteAt(b.Context(), []byte("line"), 1000))
		_, err := b.openThere("log").Truncate(b.Context(), 0)
		b.Must(err)
		if attr, err := b.client.GetAttr(b.Context(), h.Inode()); err != nil || attr.Size != uint64(len("line")) {
			t.Fatalf("the size is %d: %v", attr.Size, err)
		}
	})
}

func TestAnAppendShowsNoSizeBeyondTheLimit(t *testing.T) {
	run(t, func(b bench) {
		h := b.create("log", os.O_WRONLY|os.O_APPEND)
		b.Must(h.WriteAt(b.Context(), noise(100), 0))
		_, err := b.openThere("log").Truncate(b.Context(), math.MaxInt64-10)
		b.Must(err)
		if attr, err := b.client.GetAttr(b.Context(), h.Inode()); err != nil || attr.Size > math.MaxInt64 {
			t.Fatalf("the size is %d: %v", attr.Size, err)
		}
		if err := h.WriteAt(b.Context(), noise(100), 100); !errors.Is(err, syscall.EFBIG) {
			t.Fatalf("an append that cannot fit gave %v", err)
		}
	})
}
