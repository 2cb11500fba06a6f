package mount

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
)

// These are allowed for the guard's notices, on one core.
const (
	fileCost      = 30 * time.Microsecond
	cleanPageCost = time.Microsecond
	// storableFileCost is for a write-back's looks in /proc, which no more cores speed up. It only makes the guard begin sooner, since to shed a dirty file takes as long.
	storableFileCost = 2 * time.Millisecond
)

// longestDrop is what is left of a lease once the mount has missed a poll or two. To begin sooner would drop pages while all is well.
func longestDrop(lease time.Duration) time.Duration { return lease * 6 / 10 }

func (f *guardedFile) cost() time.Duration { return fileCost + time.Duration(f.Count)*cleanPageCost }

// excess marks and returns the files that must go for the rest to be dropped within the limit, and how long those take.
// The largest go first, so that one which is streamed takes no other with it, and then those whose last load is oldest.
func excess(files map[paddock.Inode]*guardedFile, limit time.Duration, cores int) (shed []paddock.Inode, needed time.Duration) {
	var total, largest, writeBacks time.Duration
	for _, f := range files {
		if !f.shed {
			total, largest = total+f.cost(), max(largest, f.cost())
		}
		if f.Storable {
			writeBacks += storableFileCost
		}
	}
	if needed = max(total/time.Duration(cores), largest); needed <= limit {
		return nil, max(needed, min(writeBacks, limit))
	}
	for _, inode := range slices.SortedFunc(maps.Keys(files), func(a, b paddock.Inode) int {
		return cmp.Or(cmp.Compare(files[b].cost(), files[a].cost()), cmp.Compare(files[a].noted, files[b].noted))
	}) {
		if f := files[inode]; !f.shed && max(total/time.Duration(cores), f.cost()) > limit {
			total -= f.cost()
			f.shed, shed = true, append(shed, inode)
		}
	}
	return shed, limit
}
