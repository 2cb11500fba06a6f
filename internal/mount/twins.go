package mount

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/schema"
)

// watchedRenamers is more threads than look anything up between the two look-ups of one rename.
const watchedRenamers = 4096

// trails keeps the kernel from answering the rename of a file by itself.
//
// A rename looks up its source and then its target. If another node makes the same
// rename in between, the kernel finds one file under both names, takes that for a
// rename onto itself, and reports success: both would win. So when a thread meets a
// file that has just moved, it is given a twin, which is another node id for the
// file, and the kernel asks us after all. The next look-up of that name sets the id right.
type trails struct {
	threads *lru.Cache[proc.Thread, trail]
}

// A trail is the last two names that a thread looked up. The kernel asks for a
// name twice running if it held another node there, and the answers may differ.
type trail struct {
	earlier, latest sighting
	// doubted is a name for which a prelude misled the kernel. The thread's next try must be told the truth.
	doubted schema.Link
}

type sighting struct {
	inode paddock.Inode
	name  schema.Link
	// presumed marks the answer to a prelude.
	presumed bool
}

func newTrails() trails {
	threads, _ := lru.New[proc.Thread, trail](watchedRenamers) // fails only for a size below 1
	return trails{threads}
}

func (t trails) of(by proc.Thread) trail {
	seen, _ := t.threads.Peek(by)
	return seen
}

// doubt is for a thread that is about to get ESTALE. It starts its call again, and so a new trail.
func (t trails) doubt(by proc.Thread, name schema.Link) { t.threads.Add(by, trail{doubted: name}) }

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

// needsTwin reports whether the answer to a look-up must be a twin.
func (fs *filesystem) needsTwin(r *request, earlier sighting, attr *api.Attr) bool {
	if attr.Inode == 0 || attr.IsDir() || attr.Inode != earlier.inode || !r.thread().MayBeIn(unix.SYS_RENAMEAT2) {
		return false
	}
	// If the file really has both names, the kernel's answer is the right one.
	still, err := fs.client.Walk(r.ctx, r.caller, earlier.name.Dir, earlier.name.Name)
	return err != nil || still.Inode != attr.Inode
}

// refusesTwin is for a request that counts on the kernel having one node for the file. If it
// names a twin, the caller was not renaming after all, and ESTALE makes the kernel look again.
func (fs *filesystem) refusesTwin(node uint64, by proc.Thread) bool {
	if !isTwin(node) {
		return false
	}
	fs.trails.end(by)
	return true
}
