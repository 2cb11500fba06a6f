package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/client/delegation"
)

// No request tells of a store to a page that the kernel has. So if a node dies with the pages of a map, its other users must be told
// that stores may be lost. Only a node that has given the pages back is known to have lost none. It does so unasked
// if other nodes use the file, and the pages are few enough to load again: at a sync or an unlock.

const maxHandedBack = 256 // pages

// HandBack is for a sync or an unlock, whose publication then takes the release along. Locked says that the request holds the inode's lock.
// A recall that is slow goes on by itself.
func (f *File) HandBack(ctx context.Context, locked bool) {
	f.mu.Lock()
	defer f.unlock()
	if !f.isWorthHandingBack() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stuckFor)
	defer cancel()
	grant := f.grants
	f.turnEnds = time.Now()
	if f.recall(); locked {
		_ = f.standIn(ctx)
	} else {
		_ = f.await(ctx, func() bool { return !f.recalled || f.grants != grant })
	}
}

// Grants returns how many delegations the file has had. No other node changes it under one.
func (f *File) Grants() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.grants
}

func (f *File) isWorthHandingBack() bool {
	return f.held == delegation.Exclusive && f.storable && len(f.pages) <= maxHandedBack
}
