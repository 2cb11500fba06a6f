package lease_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
)

var sought = api.MutexOwner{Inode: 7, Thread: 42}

func (f *farm) mapper(name string, mayHave func(api.MutexOwner) bool) *lease.Lease {
	return f.take(f.router(name, paddock.RoleMount), lease.Request{Name: name, MayHaveOwner: mayHave})
}

func (f *farm) isGone(asker *route.Router, owner api.MutexOwner) bool {
	reply, err := route.Call(f.Context(), asker, paddock.Control, api.FindOwner, &owner)
	if err != nil {
		f.Error(err)
	}
	return err == nil && reply.Gone
}

func TestAMutexsOwnerIsGoneOnlyOnceItsNodeIsFenced(t *testing.T) {
	onFarm(t, func(f *farm) {
		asker := f.router("asker", paddock.RoleMount)
		f.mount("bystander")
		owners := f.mapper("owner", func(owner api.MutexOwner) bool { return owner == sought })
		if f.isGone(asker, sought) {
			t.Error("a living owner is gone")
		}
		if !f.isGone(asker, api.MutexOwner{Inode: sought.Inode, Thread: sought.Thread + 1}) {
			t.Error("a thread that no node has is not gone")
		}
		owners.Abandon()
		if !f.isGone(asker, sought) {
			t.Error("a dead node's thread is not gone")
		}
		f.expect(owners, schema.Fenced)
	})
}

// That is how a mount of level 1 behaves.
func TestANodeThatRenewsAndDoesNotAnswerMayHaveAMutexsOwner(t *testing.T) {
	onFarm(t, func(f *farm) {
		mute := f.mapper("mute", func(api.MutexOwner) bool { <-f.Context().Done(); return false })
		if f.isGone(f.router("asker", paddock.RoleMount), sought) {
			t.Error("its silence was taken for a denial")
		}
		f.expect(mute, schema.Live)
	})
}

func TestADenialFromBeforeAQuestionDoesNotAnswerIt(t *testing.T) {
	onFarm(t, func(f *farm) {
		asker := f.router("asker", paddock.RoleMount)
		var born atomic.Bool
		f.mapper("quick", func(api.MutexOwner) bool { return born.Load() })
		f.mount("dead").Abandon() // which keeps the first search open for a lease
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { f.isGone(asker, sought) })
		time.Sleep(length / 2)
		if born.Store(true); f.isGone(asker, sought) {
			t.Error("a thread that lived as the question was asked is gone")
		}
	})
}
