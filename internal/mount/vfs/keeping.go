package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/client/delegation"
)

// A caller whose calls cannot be read is refused a write or a truncation at the kernel's size, if another node has resized the file.
// Programs make those just after they have emptied or allocated it, so other nodes wait a moment then.

// keptFor is the longest pause between two of those calls that others wait out.
const keptFor = time.Second

// Keep runs a change under the exclusive delegation, and puts off its recall until a close or another resizing, while writes keep coming.
// Locked says that the request holds the inode's lock.
func (f *File) Keep(ctx context.Context, locked bool, change func() error) (err error) {
	f.mu.Lock()
	defer f.unlock()
	if f.recalled && f.hasPages() { // the recall cannot go first, since a truncation holds up write-backs
		f.unlocked(func() { err = change() })
		return err
	}
	if locked {
		defer f.beginLocked()()
	}
	if locked && f.held == delegation.Exclusive && !(f.keptUntilWrite && f.isKept()) { // or else it did, earlier in this call
		if err := f.standIn(ctx); err != nil {
			return err
		}
	}
	if err := f.enter(ctx, forChange, locked); err != nil {
		return err
	}
	f.users, f.keepers = f.users-1, f.keepers+1
	f.unlocked(func() { err = change() })
	f.keepers, f.usedAt, f.keptUntil, f.keptForWrite = f.keepers-1, time.Now(), time.Now().Add(keptFor), true
	f.keptUntilWrite = false
	return err
}

// KeepUntilWrite is Keep for a change under the inode's lock that is followed by an allocation or by a write. A write does not prolong it.
func (f *File) KeepUntilWrite(ctx context.Context, change func() error) error {
	f.mu.Lock()
	kept := f.isKept()
	f.mu.Unlock()
	if kept {
		return change()
	}
	err := f.Keep(ctx, true, change)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.keptUntilWrite = true
	return err
}

func (f *File) isKept() bool {
	return f.held == delegation.Exclusive && (f.keepers > 0 || f.descriptors > 0 && time.Now().Before(f.keptUntil)) && !f.isLost()
}

// outlastKeeping waits no longer than for a copy.
func (f *File) outlastKeeping() {
	for began := time.Now(); f.isKept() && time.Since(began) < copyPatience; {
		f.awaitFor(context.Background(), longestTurn, func() bool { return !f.isKept() })
	}
}
