package mount

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
)

// maxAbsences is for all directories together, and takes about 50 MB. Names beyond it are listed.
const maxAbsences = 1 << 20

// listings keeps the names that this mount adds to a directory out of the listings that are under way, as POSIX allows.
// A listing goes in the order of names, so a loop that gives each entry a later name would otherwise never end.
//
// The kernel looks up every name before it is added. One that was absent after a listing began need not be in it.
type listings struct {
	mu       sync.Mutex
	byDir    map[paddock.Inode]*listedDir
	absences int
}

type listedDir struct {
	opens int
	// absent has, by the hash of each name, a time after which it was found to be absent.
	absent map[uint64]time.Time
}

var nameSeed = maphash.MakeSeed()

func (ls *listings) open(dir paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byDir == nil {
		ls.byDir = map[paddock.Inode]*listedDir{}
	}
	if ls.byDir[dir] == nil {
		ls.byDir[dir] = &listedDir{absent: map[uint64]time.Time{}}
	}
	ls.byDir[dir].opens++
}

func (ls *listings) close(dir paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	listed := ls.byDir[dir]
	if listed.opens--; listed.opens == 0 {
		ls.absences -= len(listed.absent)
		delete(ls.byDir, dir)
	}
}

func (ls *listings) isOpen(dir paddock.Inode) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.byDir[dir] != nil
}

// missed is for a look-up that found nothing.
func (ls *listings) missed(dir paddock.Inode, name string, began time.Time) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if listed := ls.byDir[dir]; listed != nil && ls.absences < maxAbsences {
		before := len(listed.absent)
		listed.absent[maphash.String(nameSeed, name)] = began
		ls.absences += len(listed.absent) - before
	}
}

// cameAfter reports whether a name in an open directory is known to have been added since then.
func (ls *listings) cameAfter(dir paddock.Inode, name string, then time.Time) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.byDir[dir].absent[maphash.String(nameSeed, name)].After(then)
}
