package vfs

import (
	"context"
	"time"

	"github.com/paddockfs/paddock/internal/client/delegation"
)

// No request tells of a store to a page that the kernel has. So if a node dies with the pages of a map, its other users must be told
// that stores may be lost. Only a node that has given the pages back is known to have lost none. It does so unasked
// if other nodes use the file, and the pages are few enough to load again: at a sync, at an unlock, and soon after a touch under no lock.

const (
	maxHandedBack = 256 // pages
	// A map keeps its pages for shortestStay, and for twice as long each time that it wants them again at once.
	shortestStay, longestStay = 10 * time.Millisecond, time.Second
)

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
	if f.endStay(); locked {
		_ = f.standIn(ctx)
	} else {
		_ = f.await(ctx, func() bool { return !f.recalled || f.grants != grant })
	}
}

func (f *File) isWorthHandingBack() bool {
	return f.held == delegation.Exclusive && f.storable && len(f.pages) <= maxHandedBack && !f.isKept() && f.table.client.SharesMap(f.inode)
}

// limitStay must follow the first load under a delegation.
func (f *File) limitStay() {
	if !f.isWorthHandingBack() {
		return
	}
	if f.wantedAt.Sub(f.leftAt) >= shortestStay {
		f.stay = 0
	}
	f.stay = min(max(2*f.stay, shortestStay), longestStay)
	grant := f.grants
	time.AfterFunc(f.stay, func() {
		f.mu.Lock()
		defer f.unlock()
		if f.grants == grant && f.isWorthHandingBack() && !f.table.client.MayBeInTurn(f.inode) {
			f.endStay()
		}
	})
}

func (f *File) endStay() {
	f.turnEnds = time.Now()
	f.recall()
}
