package lease_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var halfFile = paddock.MakeInode(1, 9)

// A deadWriter has been cut off while it wrote halfFile.
type deadWriter struct {
	*farm
	*lease.Lease
	admin *route.Router
	// While hangs is set the listing of its file does not end, and while fails is set it sets the file aside.
	hangs, fails atomic.Bool
}

func withDeadWriter(t *testing.T, level int, test func(*deadWriter)) {
	onFarm(t, func(f *farm) {
		w := &deadWriter{farm: f, admin: f.router("admin", paddock.RoleAdmin)}
		f.depose()
		f.keeper.BreakIntents = func(ctx context.Context, p paddock.Partition, _ paddock.Epoch) (setAside []kv.Failure[paddock.Inode], _ error) {
			for p == halfFile.Partition() && w.hangs.Load() && ctx.Err() == nil {
				time.Sleep(100 * time.Millisecond)
			}
			if p == halfFile.Partition() && w.fails.Load() {
				setAside = append(setAside, kv.Failure[paddock.Inode]{Item: halfFile, Err: syscall.E2BIG})
			}
			return setAside, ctx.Err()
		}
		f.elect()
		w.Lease = f.mount("writer")
		err := f.DB.Update(f.T.Context(), paddock.Control, func(tx kv.Tx) error {
			schema.RaiseLevel(tx, partitions, level)
			tx.Put(schema.IntentKey(w.Epoch(), halfFile), kv.CounterValue(1))
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		defer f.net.Isolate("writer")()
		test(w)
	})
}

// census returns nil if there is no answer within a second.
func (w *deadWriter) census(request api.CensusRequest) *api.CensusReply {
	ctx, cancel := context.WithTimeout(w.T.Context(), time.Second)
	defer cancel()
	reply, _ := route.Call(ctx, w.admin, paddock.Control, api.Census, &request)
	return reply
}

func (w *deadWriter) hail() *api.CensusReply {
	return w.census(api.CensusRequest{Of: w.Epoch(), Hail: true})
}

func (w *deadWriter) isSilent() bool {
	return slices.Contains(w.census(api.CensusRequest{Silent: true}).Silent, w.Epoch())
}

func (w *deadWriter) expectStuck(words string) {
	w.Helper()
	reply, err := route.Call(w.T.Context(), w.admin, paddock.Control, api.Epochs, &wire.Empty{})
	if err != nil {
		w.Fatal(err)
	}
	if stuck := reply.Epochs[0].Stuck; (stuck == "") != (words == "") || !strings.Contains(stuck, words) {
		w.Errorf("the list says %q, and should have %q", stuck, words)
	}
}

func TestAFenceIsRecordedBeforeItsFilesAreListedAndADirectoryWaitsForThat(t *testing.T) {
	withDeadWriter(t, 2, func(w *deadWriter) {
		w.hangs.Store(true)
		time.Sleep(length + time.Second)
		w.expect(w.Lease, schema.Fenced)
		w.expectStuck("")
		for range 2 {
			if w.hail() != nil || !w.isSilent() {
				t.Error("the rename of a directory would not wait for the listing")
			}
			time.Sleep(length)
			w.expectStuck("partitions [1]")
			w.elect()
		}
		w.hangs.Store(false)
		if reply := w.hail(); reply == nil || len(reply.Unlisted) > 0 {
			t.Errorf("after the listing a hail got %v", reply)
		}
		time.Sleep(time.Second)
		w.hangs.Store(true)
		if w.elect(); w.isSilent() {
			t.Error("the next leader began the listing again")
		}
	})
}

func TestAtLevel1TheFilesAreListedFirst(t *testing.T) {
	withDeadWriter(t, 1, func(w *deadWriter) {
		w.hangs.Store(true)
		time.Sleep(2 * length)
		w.expect(w.Lease, schema.Fencing)
		w.expectStuck("partitions [1]")
		w.hangs.Store(false)
		time.Sleep(time.Second)
		w.expect(w.Lease, schema.Fenced)
		w.expectStuck("")
	})
}

func TestAFileThatCannotBeListedHoldsUpNoFenceAndIsNamed(t *testing.T) {
	for level := 1; level <= 2; level++ {
		withDeadWriter(t, level, func(w *deadWriter) {
			w.fails.Store(true)
			time.Sleep(length + time.Second)
			w.expect(w.Lease, schema.Fenced)
			w.elect()
			if reply := w.hail(); reply == nil || !slices.Equal(reply.Unlisted, []paddock.Inode{halfFile}) || !w.isSilent() {
				t.Errorf("a hail got %v", reply)
			}
			w.expectStuck(syscall.E2BIG.Error())
			w.fails.Store(false)
			time.Sleep(length + time.Second)
			w.expectStuck("")
		})
	}
}
