package mount

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/boottime"
	"github.com/paddockfs/paddock/internal/mount/guard"
	"github.com/paddockfs/paddock/internal/mount/vfs"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// renewPause is between two updates of the times of all files.
	renewPause = 500 * time.Millisecond
	// orderlyFor is how long the recall of a lost delegation has before the guard drops pages that may be dirty. It spares those that a direct read is filling.
	orderlyFor = 400 * time.Millisecond

	// dirtyPageCost is allowed for a write-back that the guard answers.
	dirtyPageCost = 50 * time.Microsecond
)

// guardedPages has the files that have pages, whose delegations the guard must know the ends of.
type guardedPages struct {
	mu    sync.Mutex
	files map[paddock.Inode]*guardedFile
	notes uint64
	added wait.Bell
	// lead is how long before a lapse the guard must begin. See page_bound.go.
	lead time.Duration
}

func newGuardedPages() guardedPages {
	return guardedPages{files: map[paddock.Inode]*guardedFile{}, added: wait.NewBell()}
}

type guardedFile struct {
	vfs.Pages
	noted uint64    // the value of notes then
	lost  time.Time // as the guard was told
	// shed says that it has been recalled for the sake of the bound.
	shed bool
}

func (k kernel) NotePages(inode paddock.Inode, pages vfs.Pages) {
	g := &k.guarded
	g.mu.Lock()
	defer g.mu.Unlock()
	if pages.Count == 0 {
		delete(g.files, inode)
		k.device.Guard.RemovePages(uint64(inode))
		return
	}
	if len(g.files) == 0 {
		k.device.Guard.Beat()
		k.setLastCall()
		g.added.Ring()
	}
	if g.files[inode] == nil {
		g.files[inode] = new(guardedFile)
	}
	f := g.files[inode]
	g.notes++
	f.Pages, f.noted = pages, g.notes
	k.device.Guard.KeepPages(uint64(inode), k.timesOf(inode, f))
}

// timesOf needs guarded.mu.
func (fs *filesystem) timesOf(inode paddock.Inode, f *guardedFile) guard.Pages {
	now := boottime.Now()
	lasts := max(fs.client.DelegationLasts(inode), 0)
	if lasts == 0 && fs.client.Delegation(inode) >= f.Held { // there is none to lose, or the servers do not know of it
		f.lost = fs.client.UnleasedUntil(inode)
		return guard.Pages{Due: now, Lost: f.lost, Storable: f.Storable}
	}
	return f.timesUnder(now, lasts, fs.guarded.lead)
}

// timesUnder leaves the guard half of the delegation's time if the mount is silent, and the servers' margin if it runs.
func (f *guardedFile) timesUnder(now time.Time, lasts, lead time.Duration) guard.Pages {
	left := max(lasts-lead, 0)
	lost := now.Add(left)
	if f.Storable {
		lost = lost.Add(orderlyFor)
	}
	if left > 0 || f.lost.IsZero() || lost.Before(f.lost) {
		f.lost = lost
	}
	return guard.Pages{Due: now.Add(lasts / 2), Lost: f.lost, Storable: f.Storable}
}

// setLastCall lets the guard answer write-backs only once the rest of the lease is needed to drop the pages. That is a tenth at least.
func (fs *filesystem) setLastCall() {
	now := boottime.Now()
	left, length := fs.client.LeaseLeft()
	needed := max(length/10, time.Duration(fs.inodes.StorablePages())*dirtyPageCost) + guard.LastResort
	fs.device.Guard.SetLastCall(now.Add(left-needed), length/5)
}

// renewPages runs until ctx ends. It sleeps while no file has pages.
func (fs *filesystem) renewPages(ctx context.Context) {
	if fs.mapsDirectFiles { // before Linux 6.6 a splice first asks for the attributes that a notice has voided
		fs.device.Guard.ExpectSplices()
	}
	for ctx.Err() == nil {
		// A pass over thousands of files can take seconds, and so can a wait for the client's lock. Neither may hold up the beat.
		busy, rest := context.WithCancel(ctx)
		for _, show := range []func(){fs.device.Guard.Beat, fs.setLastCall} {
			go func() {
				for show(); wait.Tick(busy, guard.BeatPause); {
					show()
				}
			}()
		}
		for wait.Tick(ctx, renewPause) && fs.keepAllPages() {
		}
		rest()
		select {
		case <-fs.guarded.added:
		case <-ctx.Done():
		}
	}
}

func (fs *filesystem) keepAllPages() (hasAny bool) {
	_, lease := fs.client.LeaseLeft()
	g := &fs.guarded
	g.mu.Lock()
	defer g.mu.Unlock()
	shed, needed := excess(g.files, longestDrop(lease), min(runtime.NumCPU(), guard.BusyThreads))
	g.lead = max(needed-(lease-api.DelegationsGoodFor(lease)), 0)
	for inode, f := range g.files {
		// The guard has had the pages of a file whose time has not changed, or is at them.
		if told, times := f.lost, fs.timesOf(inode, f); told.IsZero() || !times.Lost.Equal(told) || boottime.Until(told) > 0 {
			fs.device.Guard.KeepPages(uint64(inode), times)
		}
	}
	if len(shed) > 0 {
		go func() {
			for _, inode := range shed {
				fs.inodes.Recall(inode)
			}
		}()
	}
	return len(g.files) > 0
}
