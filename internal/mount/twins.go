package mount

import (
	"runtime"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/schema"
)

const (
	// The bits from twinShift up make further node ids for an inode. No partition's number reaches them.
	twinShift = 60
	// watchedRenamers is more threads than look anything up between the two look-ups of one rename.
	watchedRenamers = 4096
	// sysRename is rename(2) on amd64.
	sysRename = 82
)

func inodeOf(node uint64) paddock.Inode { return paddock.Inode(node & (1<<twinShift - 1)) }

// twins keeps the kernel from answering a rename by itself.
//
// A rename looks up its source and then its target. If another node makes the same
// rename in between, the kernel finds one inode under both names, takes that for a
// rename onto itself, and reports success: both would win. So when a renaming thread
// meets an inode again under another name, it gets a second node id for it, and
// the kernel asks us after all. The next look-up of that name sets the id right.
type twins struct {
	trails *lru.Cache[thread, trail]
	made   atomic.Uint64
}

// A trail is the last two names that a thread looked up. The kernel asks for a
// name twice running if it held another node there, and the answers may differ.
type trail struct{ earlier, latest sighting }

type sighting struct {
	inode paddock.Inode
	name  schema.Link
}

func newTwins() *twins {
	trails, _ := lru.New[thread, trail](watchedRenamers) // fails only for a size below 1
	return &twins{trails: trails}
}

// needed notes a look-up, and reports whether its answer must be a twin.
func (t *twins) needed(by thread, now sighting) bool {
	seen, _ := t.trails.Peek(by)
	if seen.latest.name != now.name {
		seen.earlier = seen.latest
	}
	seen.latest = now
	twin := now.inode != 0 && now.inode == seen.earlier.inode
	if twin && !by.renaming() {
		twin, seen.earlier = false, sighting{}
	}
	t.trails.Add(by, seen)
	return twin
}

// of returns another node id for the inode, and not one that the kernel was given lately.
func (t *twins) of(inode paddock.Inode) uint64 {
	return uint64(inode) | (1+t.made.Add(1)%(1<<(64-twinShift)-1))<<twinShift
}

// forget is for a thread whose rename has reached us.
func (t *twins) forget(by thread) { t.trails.Remove(by) }

func (t thread) renaming() bool {
	call, _ := t.awaitBlocked()
	return call.number == unix.SYS_RENAMEAT || call.number == unix.SYS_RENAMEAT2 || call.number == sysRename && runtime.GOARCH == "amd64"
}
