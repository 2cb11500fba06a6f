package mount

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

// A thread that waits for a mutex or a semaphore in a shared map sleeps on a futex, which only its own kernel wakes.
// So the mount wakes it whenever another node may have stored to that file. It sleeps again if the word is as it was.

const (
	futexPause = 500 * time.Millisecond
	// wakePatience is how long one file may hold up the others.
	wakePatience = 5 * time.Second
)

// noteMapper is for a thread that opens, or loads pages of, a file which some node maps for storing.
func (fs *filesystem) noteMapper(thread proc.Thread) {
	if _, known := fs.mappers.Load(thread); !known {
		fs.mappers.Store(thread.Leader(), thread.ProgramPath())
	}
}

// noteOpeners finds those who opened such a file before it was first mapped. Another process may load all their pages.
func (fs *filesystem) noteOpeners() {
	for _, f := range fs.files.all() {
		if !f.noted && f.reads && f.LastAttr().Mapped {
			fs.noteMapper(f.opener)
			f.noted = true
		}
	}
}

// noteSharers finds the processes that have a map and may never load a page, since they inherited it or a neighbour comes first.
// It looks only at those that run the same program as a known mapper.
func (fs *filesystem) noteSharers() {
	programs := map[string]bool{}
	for _, program := range fs.mappers.Range {
		programs[program.(string)] = true
	}
	if delete(programs, ""); len(programs) == 0 {
		return
	}
	for _, process := range proc.UserProcesses() {
		if _, known := fs.mappers.Load(process); known {
			continue
		}
		if program := process.ProgramPath(); programs[program] && process.SharesMapOn(fs.number) != proc.No {
			fs.mappers.Store(process, program)
		}
	}
}

// watchFutexes runs until ctx ends.
func (fs *filesystem) watchFutexes(ctx context.Context) {
	var woken map[proc.Futex]uint64 // with the version that the file had before
	for wait.Tick(ctx, futexPause) {
		fs.noteOpeners()
		fs.noteSharers()
		before := woken
		woken = map[proc.Futex]uint64{}
		for process := range fs.mappers.Range {
			futexes, lives := proc.Futexes(process.(proc.Thread))
			if !lives {
				fs.mappers.Delete(process)
			}
			for _, futex := range futexes {
				if _, done := woken[futex]; !done && futex.Device == fs.number {
					woken[futex] = fs.wakeIfChanged(ctx, futex, before[futex])
				}
			}
		}
	}
}

// wakeIfChanged returns a version of the file that the sleepers have seen.
func (fs *filesystem) wakeIfChanged(ctx context.Context, futex proc.Futex, seen uint64) uint64 {
	file := fs.inodes.Use(paddock.Inode(futex.Inode))
	defer file.Done()
	attr, _ := fs.client.OpenAttr(file.Inode())
	if attr.Version == seen && !file.MayLag() {
		return seen
	}
	ctx, cancel := context.WithTimeout(ctx, wakePatience)
	defer cancel()
	if err := futex.Wake(ctx); err != nil {
		fs.log.Debug("a thread that sleeps on a shared map could not be woken", "inode", file.Inode(), "error", err)
		return seen
	}
	return attr.Version
}
