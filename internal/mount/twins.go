package mount

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/schema"
)

const (
	// twinBit makes a second node id for an inode. No partition's number reaches it.
	twinBit = 1 << 63
	// sysRename is rename(2) on amd64.
	sysRename = 82
)

func inodeOf(node uint64) paddock.Inode { return paddock.Inode(node &^ twinBit) }

// twins keeps the kernel from answering a rename by itself.
//
// A rename looks up its source and then its target. If another node makes the same
// rename in between, the kernel finds one inode under both names, takes that for a
// rename onto itself, and reports success: both would win. So when a renaming thread
// meets an inode again under another name, it gets a second node id for it, and
// the kernel asks us after all. The next look-up of that name sets the id right.
type twins struct {
	mu sync.Mutex
	// last is the latest look-up of each thread, by the low bits of its id.
	last [1024]sighting
}

type sighting struct {
	by    thread
	inode paddock.Inode
	name  schema.Link
}

// needed notes a look-up, and reports whether its answer must be a twin.
func (t *twins) needed(now sighting) bool {
	t.mu.Lock()
	slot := &t.last[int(now.by)%len(t.last)]
	before := *slot
	again := before.by == now.by && before.inode == now.inode && before.name != now.name && now.inode != 0
	// The kernel looks the name up again if it finds that it held another node there.
	if !again {
		*slot = now
	}
	t.mu.Unlock()
	if !again {
		return false
	}
	call, _ := now.by.awaitBlocked()
	renaming := call.number == unix.SYS_RENAMEAT || call.number == unix.SYS_RENAMEAT2 || call.number == sysRename && runtime.GOARCH == "amd64"
	if !renaming {
		t.mu.Lock()
		defer t.mu.Unlock()
		*slot = now
	}
	return renaming
}

// forget is for a thread whose rename has reached us.
func (t *twins) forget(by thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slot := &t.last[int(by)%len(t.last)]; slot.by == by {
		*slot = sighting{}
	}
}
