package vfs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// In an outage a recall can wait for long: for a load, for the inode's lock, or for its turn. Once the delegation may be lost,
// other nodes no longer wait for it. So the pages are then swept away from around the loads, which leaves every map to wait too.
// A sweep holds nothing here, and counts for no more than the kernel's own reclaiming. The recall still drops the pages in order.

const (
	sweepPause = 400 * time.Millisecond
	// maxSweeps bounds Table.sweeps. Each takes a thread.
	maxSweeps = 128
)

// sweepWhileLost runs until ctx ends. It does not need mu.
func (f *File) sweepWhileLost(ctx context.Context) {
	// A later load may have stopped a sweep, or brought a page back.
	var swept struct {
		serial uint64
		loads  int
	}
	for wait.For(ctx, sweepPause) {
		var gaps []span
		f.mu.Lock()
		if f.isLost() && f.hasPages() && (swept.serial != f.serial || swept.loads != len(f.unanswered)) {
			gaps, swept.serial, swept.loads = f.betweenLoads(), f.serial, len(f.unanswered)
		}
		f.mu.Unlock()
		for _, gap := range gaps {
			select {
			case f.table.sweeps <- struct{}{}:
			case <-ctx.Done():
				return
			}
			go func() {
				defer func() { <-f.table.sweeps }()
				f.table.kernel.Sweep(f.inode, gap.from*pageBytes, gap.to*pageBytes)
			}()
		}
	}
}

// betweenLoads returns the spans in which no load has a page locked.
func (f *File) betweenLoads() (gaps []span) {
	rest := everyPage
	for _, l := range slices.SortedFunc(slices.Values(f.unanswered), func(a, b *load) int { return cmp.Compare(a.from, b.from) }) {
		if rest.from < l.from {
			gaps = append(gaps, span{rest.from, l.from})
		}
		rest.from = max(rest.from, l.to)
	}
	return append(gaps, rest)
}
