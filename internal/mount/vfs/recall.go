package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// maxRecalls bounds each of Table.recalls. A recall takes a few threads.
	maxRecalls = 64
	// stuckFor is how long the holder of the inode's lock may be silent before a recall tries to do without that lock.
	stuckFor = 2 * time.Second
	// copyPatience is how long a recall waits for a copy into the file, which then returns a short count.
	copyPatience = 10 * time.Second
)

// giveBack serves requests as usual until it has the inode's lock, since the lock's holder may be waiting for any of them.
func (f *File) giveBack() {
	defer f.table.Use(f.inode).Done()
	f.mu.Lock()
	defer f.unlock()
	ctx, letGo := context.WithCancel(context.Background())
	defer letGo()
	lock := &inodeLock{ctx: ctx}
	if f.hasUnheardReads() {
		f.table.kernel.Expire(f.inode)
	}
	slots := f.table.recalls[f.storable]
	f.unlocked(func() { slots <- struct{}{} })
	defer func() { <-slots }()
	var evicted evictions
	for ; ; f.closed = false {
		f.sleepUntil(ctx, f.turnEnds)
		f.awaitLock(lock)
		if f.await(ctx, func() bool { return f.offers == 0 }) != nil {
			continue
		}
		f.outlastReads(ctx)()
		f.closed = true
		err := f.await(ctx, func() bool { return f.users == 0 || !f.mayGoOn(lock) })
		if err != nil || f.offers > 0 || time.Now().Before(f.turnEnds) || !f.mayGoOn(lock) || f.users > 0 {
			continue
		}
		if !f.hasPages() && f.mayEnd(ctx) {
			break
		} else if !f.hasPages() {
			continue
		}
		if !f.evict(ctx, &evicted) || f.offers > 0 {
			f.closed = false
			f.sleepUntil(ctx, time.Now().Add(shortestTurn))
			continue
		}
		if f.dropOrYield(ctx, everyPage) == nil {
			if f.mayRise = time.Now().Add(f.table.slack); f.grows {
				f.mayAsk, f.grows = f.mayRise, false
			}
			if f.mayEnd(ctx) {
				break
			}
			continue
		}
		f.closed = false
		_ = f.await(ctx, func() bool { return !f.mustYield() }) // the next turn waits on
	}
	f.evicting = false
	f.release()
}

// mayEnd is for a recall that has dropped the pages. Unheard reads can then only fall asleep, so it finds them, and they finish on its next turn.
func (f *File) mayEnd(ctx context.Context) bool {
	if !f.hasUnheardReads() {
		return true
	}
	_ = f.whileMending(ctx, f.hearReads) // the next turn tries again
	return false
}

// standIn lets a recall go first, on the strength of the inode's lock that the request holds. See holdsUpDrop.
func (f *File) standIn(ctx context.Context) error {
	if !f.recalled {
		return nil
	}
	f.land()
	f.standsIn = true
	defer func() { f.standsIn = false }()
	return f.await(ctx, func() bool { return !f.standsIn })
}

// An inodeLock is the kernel's lock of the file, taken for one recall or drop.
type inodeLock struct {
	asked   time.Time
	settled bool            // it is held, or there is no way to it
	ctx     context.Context // lets go of it
}

func (f *File) awaitLock(lock *inodeLock) {
	if f.needsLock() && lock.asked.IsZero() {
		lock.asked = time.Now()
		go f.takeLock(lock)
	}
	for !f.awaitFor(context.Background(), longestTurn, func() bool { return f.mayGoOn(lock) }) {
		f.landIfLeft()
	}
}

// mayGoOn reports whether a recall has the inode's lock, or can do without.
//
// Two nodes may each be writing from a map of the other's file, and then neither lock comes free. A wrong guess of that
// costs only time: the drop yields to the writer's next part, and the client publishes no part of its call.
func (f *File) mayGoOn(lock *inodeLock) bool {
	if lock.settled || !f.needsLock() {
		return true
	}
	silent := f.users == 0 && f.lockers == 0 && min(time.Since(lock.asked), time.Since(f.lockedAt)) > stuckFor
	return !lock.asked.IsZero() && silent && f.table.parked.Load() > 0
}

// takeLock lets go again if it has come between the steps of a copy. It does not need mu.
func (f *File) takeLock(lock *inodeLock) {
	c, began := f.table.client, time.Now()
	defer c.Urge(f.inode)() // a write holds the lock while it waits for memory
	hold := func(locked bool) {
		if lock.ctx.Err() != nil || time.Since(began) < copyPatience && c.IsCopying(f.inode) {
			return
		}
		if locked { // or else another call may have begun
			c.Between(f.inode, 0)
		}
		f.mu.Lock()
		lock.settled = true
		f.land()
		f.unlock()
		<-lock.ctx.Done()
	}
	for more := true; more; more = wait.For(lock.ctx, shortestTurn) {
		if !f.table.kernel.Lock(f.inode, func() { hold(true) }) {
			c.Publish(lock.ctx, f.inode) // which finds the end of a call by other means
			hold(false)
		}
	}
}

// IsRecalled reports whether the file's delegation is being given back.
func (f *File) IsRecalled() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.recalled
}
