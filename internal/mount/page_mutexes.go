package mount

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// When a thread ends, its kernel marks the robust mutexes that it held, and the next taker gets EOWNERDEAD. The kernel of a dead node cannot.
// So a waiter's mount does it, once no living node has a thread with the owner's ID in a process that maps the file.
//
// While the nodes are asked, a living owner may unlock and end, and a new thread with the same ID may lock. So the word is then tagged, which
// keeps the mutex locked and is undone by any unlock, and they are asked again. Whoever had it when it was tagged would be found.
//
// An owner whose node was only fenced must change nothing afterwards, and only a lost lock bars it (client/lock_lostlocks.go).
// So this is only for a file whose users keep a lock of it, as LMDB's do.

// The bits of a robust futex, as Linux defines them. No thread's ID reaches tagBits.
const (
	ownerBits, tagBits    uint32 = 1<<22 - 1, 0xff << 22
	ownerDied, hasWaiters uint32 = 1 << 30, 1 << 31
)

// The pause before each search for one owner doubles, since it may only be slow.
const firstSearchPause, lastSearchPause = 2 * time.Second, 30 * time.Second

// A heldMutex is one that a thread here waits for.
type heldMutex struct {
	owner  api.MutexOwner
	offset uint64
}

type mutexWait struct {
	due       time.Time
	pause     time.Duration
	searching atomic.Bool
}

// mutexWaits belongs to watchFutexes.
type mutexWaits map[heldMutex]*mutexWait

// seekOwners begins the searches that are due, and forgets the mutexes that nobody waits for.
func (fs *filesystem) seekOwners(ctx context.Context, waits mutexWaits, sleepers []proc.Sleeper) {
	awaited := map[heldMutex]bool{}
	for _, s := range sleepers {
		m := heldMutex{api.MutexOwner{Inode: paddock.Inode(s.Inode), Thread: s.Word & ownerBits}, s.Offset}
		if s.Word&(hasWaiters|ownerDied) != hasWaiters || m.owner.Thread == 0 || awaited[m] {
			continue
		}
		awaited[m] = true
		switch w := waits[m]; {
		case w == nil:
			waits[m] = &mutexWait{due: time.Now().Add(firstSearchPause), pause: firstSearchPause}
		case time.Now().After(w.due) && !w.searching.Load() && fs.client.IsLocked(m.owner.Inode) && s.AwaitsRobustMutex():
			w.pause = min(2*w.pause, lastSearchPause)
			w.due = time.Now().Add(w.pause)
			w.searching.Store(true)
			go func() {
				defer w.searching.Store(false)
				fs.freeIfOwnerless(ctx, s, m.owner)
			}()
		}
	}
	maps.DeleteFunc(waits, func(m heldMutex, w *mutexWait) bool { return !awaited[m] && !w.searching.Load() })
}

func (fs *filesystem) freeIfOwnerless(ctx context.Context, s proc.Sleeper, owner api.MutexOwner) {
	isGone := func() bool { return fs.client.IsGone(ctx, owner) }
	swap := func(from, to uint32) bool {
		ctx, cancel := context.WithTimeout(ctx, fs.client.Patience())
		defer cancel()
		return fs.client.IsLocked(owner.Inode) && s.Swap(ctx, from, to) == nil
	}
	if passOn(s.Word, isGone, swap) {
		fs.log.Warn("a robust mutex was freed, since no living node has its owner", "inode", owner.Inode, "offset", s.Offset, "thread", owner.Thread)
	}
}

// passOn reports whether it has marked the mutex as its owner's kernel would have. A word that has a tag already may be from a mount that has died since.
func passOn(word uint32, isGone func() bool, swap func(from, to uint32) bool) bool {
	tagged := word
	if word&tagBits == 0 {
		if tagged |= (1 + rand.Uint32N(0xff)) << 22; !isGone() || !swap(word, tagged) {
			return false
		}
	}
	if !isGone() {
		swap(tagged, word&^tagBits) // or else the next search does it
		return false
	}
	return swap(tagged, hasWaiters|ownerDied)
}

// mayHaveOwner is for client.OnOwnerSearch. A map through an overlay shows the overlay's device.
func (fs *filesystem) mayHaveOwner(owner api.MutexOwner) bool {
	return fs.leases.stopped.Load() || proc.MapperHasThread(proc.File{Device: fs.number, Inode: uint64(owner.Inode)}, owner.Thread) != proc.No
}
