package mount

import (
	"slices"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// watchedRenamers is more threads than look anything up between the two look-ups of one rename.
const watchedRenamers = 4096

// stepLasts is how long a thread may be kept off its CPU between a step and its look-up.
const stepLasts = 5 * time.Second

// trails has each thread's last look-ups, which show whether it is in a rename.
//
// Before each step along a path the kernel asks for the directory's attributes, to check a permission, unless those are lent (see name_steps.go).
// Only a rename looks up two names with no such request between them: its source, and then its target.
type trails struct {
	threads *lru.Cache[proc.Thread, trail]
}

type trail struct {
	// The kernel asks for a name twice running if it held another node there, so source outlasts that.
	source, latest sighting
	// file is the latest that found a regular file.
	file sighting
	// stepped says that a directory's attributes have been asked for since.
	stepped bool
	// steppedAt is when they last were. The kernel picks the name that it is to check after that.
	steppedAt time.Time
	// within is that directory's node, until the thread's next request.
	within uint64
}

type sighting struct {
	at    place
	name  schema.Link
	inode paddock.Inode // 0 if nothing was found
	kind  uint32        // the type in its mode
	// target is a symbolic link's.
	target string
	when   time.Time
}

func newTrails() trails {
	threads, _ := lru.New[proc.Thread, trail](watchedRenamers) // fails only for a size below 1
	return trails{threads}
}

func (t trails) of(by proc.Thread) trail {
	seen, _ := t.threads.Peek(by)
	return seen
}

// step notes a request for a directory's attributes.
func (t trails) step(by proc.Thread, dir uint64) {
	seen := t.of(by)
	seen.stepped, seen.steppedAt, seen.within = true, time.Now(), dir
	t.threads.Add(by, seen)
}

// leave notes that a thread is not about to check a name.
func (t trails) leave(by proc.Thread) {
	if seen := t.of(by); seen.within != 0 {
		seen.within = 0
		t.threads.Add(by, seen)
	}
}

// walkers returns the threads that may be about to check a name in one of the directories, and when each took its step.
func (t trails) walkers(dirs ...uint64) map[proc.Thread]time.Time {
	walkers := map[proc.Thread]time.Time{}
	for _, by := range t.threads.Keys() {
		if seen := t.of(by); slices.Contains(dirs, seen.within) && time.Since(seen.steppedAt) < stepLasts {
			walkers[by] = seen.steppedAt
		}
	}
	return walkers
}

// follow notes a look-up. If that is of a rename's target, it returns what was found at the source.
func (t trails) follow(by proc.Thread, now sighting) (source sighting) {
	seen := t.of(by)
	switch {
	case seen.stepped:
	case seen.latest.at == now.at:
		source = seen.source
	default:
		source = seen.latest
	}
	if now.kind == syscall.S_IFREG {
		seen.file = now
	}
	t.threads.Add(by, trail{source: source, latest: now, file: seen.file, steppedAt: seen.steppedAt})
	return source
}
