package mount

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/schema"
)

// watchedRenamers is more threads than look anything up between the two look-ups of one rename.
const watchedRenamers = 4096

// trails has each thread's last look-ups. A rename makes two, and twins must know the first to answer the second.
type trails struct {
	threads *lru.Cache[proc.Thread, trail]
}

// A trail is the last two names that a thread looked up. The kernel asks for a
// name twice running if it held another node there, and the answers may differ.
type trail struct {
	earlier, latest sighting
}

type sighting struct {
	inode paddock.Inode
	name  schema.Link
	// target is a symbolic link's.
	target string
}

func newTrails() trails {
	threads, _ := lru.New[proc.Thread, trail](watchedRenamers) // fails only for a size below 1
	return trails{threads}
}

func (t trails) of(by proc.Thread) trail {
	seen, _ := t.threads.Peek(by)
	return seen
}

// follow notes a look-up, and returns the thread's last one of another name.
func (t trails) follow(by proc.Thread, now sighting) (earlier sighting) {
	seen := t.of(by)
	if seen.latest.name != now.name {
		seen.earlier = seen.latest
	}
	seen.latest = now
	t.threads.Add(by, seen)
	return seen.earlier
}

// end is for a thread whose last look-ups cannot be those of a rename that is still to come.
func (t trails) end(by proc.Thread) { t.threads.Remove(by) }
