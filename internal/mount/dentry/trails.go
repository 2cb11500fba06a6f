package dentry

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// watchedRenamers is more threads than look anything up between the two look-ups of one rename.
const watchedRenamers = 4096

// StepLasts is how long a thread may be kept off its CPU between a step and its look-up.
const StepLasts = 5 * time.Second

// Trails has each thread's last look-ups, which show whether it is in a rename.
//
// Before each step along a path the kernel asks for the directory's attributes, to check a permission, unless those are lent (see mount/name_steps.go).
// Only a rename looks up two names with no such request between them: its source, and then its target.
type Trails struct {
	mu      *sync.Mutex
	threads *simplelru.LRU[proc.Thread, *trail]
}

type trail struct {
	// The kernel asks for a name twice running if it held another node there, so source outlasts that.
	Source, Latest Sighting
	// Before is when it was last heard from before it came to the latest name.
	Before time.Time
	// File is the latest that found a regular file, and earlierFiles the latest of two others.
	File         Sighting
	earlierFiles [2]Sighting
	// stepped says that a directory's attributes have been asked for since.
	stepped bool
	// SteppedAt is when they last were. The kernel picks the name that it is to check after that.
	SteppedAt time.Time
	// Within is that directory's node, until the thread's next request.
	Within uint64
}

type Sighting struct {
	At    Place
	Name  schema.Link
	Inode paddock.Inode // 0 if nothing was found
	Kind  uint32        // the type in its mode
	// Target is a symbolic link's.
	Target string
	When   time.Time
	// Unchecked says that it is only what the kernel had. See mount/name_deferred.go.
	Unchecked bool
	// Doubtful says that the thread has asked for the attributes of a file that may be incomplete. See mount/name_copies.go.
	Doubtful bool
	// Via is then the path by which it has, if that could be read.
	Via proc.Name
}

// FileBeside returns the latest of the last three files that is not to be left out, or nothing.
func (t trail) FileBeside(leftOut func(Sighting) bool) Sighting {
	for _, seen := range [...]Sighting{t.File, t.earlierFiles[0], t.earlierFiles[1]} {
		if !leftOut(seen) {
			return seen
		}
	}
	return Sighting{}
}

func NewTrails() Trails {
	threads, _ := simplelru.NewLRU[proc.Thread, *trail](watchedRenamers, nil) // fails only for a size below 1
	return Trails{new(sync.Mutex), threads}
}

// Of returns a copy.
func (t Trails) Of(by proc.Thread) trail {
	t.mu.Lock()
	defer t.mu.Unlock()
	if seen, known := t.threads.Peek(by); known {
		return *seen
	}
	return trail{}
}

// Threads returns those that have a trail.
func (t Trails) Threads() []proc.Thread {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.threads.Keys()
}

// use needs the lock.
func (t Trails) use(by proc.Thread) *trail {
	seen, known := t.threads.Get(by)
	if !known {
		seen = new(trail)
		t.threads.Add(by, seen)
	}
	return seen
}

// Step notes a request for a directory's attributes.
func (t Trails) Step(by proc.Thread, dir uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen := t.use(by)
	seen.stepped, seen.SteppedAt, seen.Within = true, time.Now(), dir
}

// IsWithin reports whether the thread's last request was a step into the directory.
func (t Trails) IsWithin(by proc.Thread, dir uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen, known := t.threads.Peek(by)
	return known && seen.Within == dir
}

// Leave notes that a thread is not about to check a name.
func (t Trails) Leave(by proc.Thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if seen, known := t.threads.Peek(by); known {
		seen.Within = 0
	}
}

// Walkers returns the threads that may be about to check a name in one of the directories, and when each took its step.
func (t Trails) Walkers(dirs ...uint64) map[proc.Thread]time.Time {
	walkers := map[proc.Thread]time.Time{}
	for _, by := range t.Threads() {
		if seen := t.Of(by); slices.Contains(dirs, seen.Within) && time.Since(seen.SteppedAt) < StepLasts {
			walkers[by] = seen.SteppedAt
		}
	}
	return walkers
}

// Follow notes a look-up. If that is of a rename's target, it returns what was found at the source.
func (t Trails) Follow(by proc.Thread, now Sighting) (source Sighting) {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen := t.use(by)
	switch {
	case seen.stepped:
		seen.Before = seen.SteppedAt
	case seen.Latest.At == now.At:
		source = seen.Source
	default:
		source, seen.Before = seen.Latest, seen.Latest.When
	}
	if now.Kind == syscall.S_IFREG {
		for _, before := range [...]*Sighting{&seen.File, &seen.earlierFiles[0], &seen.earlierFiles[1]} {
			if !now.Doubtful && before.Doubtful && before.Inode == now.Inode {
				now.Doubtful, now.Via = true, before.Via
			}
		}
		if seen.File.Inode != now.Inode {
			if seen.earlierFiles[0].Inode != now.Inode {
				seen.earlierFiles[1] = seen.earlierFiles[0]
			}
			seen.earlierFiles[0] = seen.File
		}
		seen.File = now
	}
	seen.Source, seen.Latest, seen.stepped, seen.Within = source, now, false, 0
	return source
}
