package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

const takeBackPause = 100 * time.Millisecond

// A failedLock gave an error, but the servers may have granted it. Its owner will never unlock it, so the mount takes it back.
type failedLock struct {
	schema.Lock
	before []byteRange // what the owner held
}

type lockChange struct {
	schema.Lock
	unlock bool
}

// undoing returns the changes that leave the lock's bytes as they were. None lets go of a byte that was held before.
func (f *failedLock) undoing() (changes []lockChange) {
	next := f.First
	for _, r := range slices.SortedFunc(slices.Values(f.before), func(a, b byteRange) int { return cmp.Compare(a.first, b.first) }) {
		first, last := max(r.first, f.First), min(r.last, f.Last)
		if first > last {
			continue
		}
		if next < first {
			changes = append(changes, lockChange{schema.Lock{First: next, Last: first - 1}, true})
		}
		if r.exclusive != f.Exclusive {
			changes = append(changes, lockChange{schema.Lock{First: first, Last: last, Exclusive: r.exclusive, PID: f.PID}, false})
		}
		next = last + 1
	}
	if next <= f.Last {
		changes = append(changes, lockChange{schema.Lock{First: next, Last: f.Last}, true})
	}
	return changes
}

// takeBack undoes the failed lock, if there is one. It needs the turn, and comes before any other change.
func (l *locker) takeBack(ctx context.Context) error {
	if l.failed == nil {
		return nil
	}
	for _, change := range l.failed.undoing() {
		// A refusal is final: another may have come to share bytes that the failed lock had made shared.
		if err := l.send(ctx, change.Lock, change.unlock); paddock.Transient(err) && l.life.ended() == nil {
			return err
		}
	}
	l.hold(l.failed.before)
	l.failed = nil
	return nil
}

func (l *locker) insistOnTakingBack() {
	ctx := l.file.client.ctx
	for l.inTurn(ctx, func() error { return l.takeBack(l.life.lease.Context()) }) != nil && wait.For(ctx, takeBackPause) {
	}
}
