package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// losses remembers which files have had writes dropped, much as Linux remembers a failed write-back.
//
// The handles that shared the draft keep failing by themselves. This is for every other way of asking
// whether a file's writes are safe: a sync through any other handle, an unlock, or a sync of the whole mount.
// Losses are numbered, and whoever may ask keeps the number up to which it has heard.
type losses struct {
	mu       sync.Mutex
	numbered uint64
	latest   *loss // of the mount's own
	// byInode has a file's losses, oldest first, for as long as the file is open, somebody has yet to hear, or it is incomplete.
	byInode map[paddock.Inode][]*loss
	writers atomic.Uint64 // numbers the handles
}

// A writer is the number of a handle that can write, or anyMapper.
type writer uint64

// anyMapper has made the stores to a map, since the kernel writes those back through any handle.
const anyMapper writer = 0

type loss struct {
	number     uint64
	err        error
	version    uint64 // of the file, which lacks the writes
	mark       *mark
	ordered    bool // a map may tell of the writes
	handedOver bool // as the file was, if these are another node's stores

	// The rest is guarded by losses.mu.
	unheard []writer // whose writes they were, and who have had no error
	excused bool
}

func (l *loss) isTold() bool { return len(l.unheard) == 0 }

// stands reports whether it keeps the file from a new name; see intent_incomplete.go. On full disks it does even after an error, since so many programs go on regardless.
func (l *loss) stands() bool { return !l.excused && (!l.isTold() || l.errno() == syscall.ENOSPC) }

// add numbers a loss, and forgets the file's earlier ones that say no more.
func (ls *losses) add(attr *api.Attr, inode paddock.Inode, l *loss) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byInode == nil {
		ls.byInode = map[paddock.Inode][]*loss{}
	}
	ls.numbered++
	if l.number = ls.numbered; l.err != errLostStores {
		ls.latest = l
	}
	l.share()
	ls.byInode[inode] = append(slices.DeleteFunc(ls.byInode[inode], func(earlier *loss) bool {
		reachesAsMany := l.err != errLostStores || earlier.err == errLostStores && (earlier.handedOver || !l.handedOver)
		return attr.EmptiedAt > earlier.version || reachesAsMany && earlier.isTold() && (!earlier.stands() || l.errno() == syscall.ENOSPC)
	}), l)
}

// count is where somebody starts who need not hear of the losses so far.
func (ls *losses) count() uint64 {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.numbered
}

// A hearing says whose losses a report counts for.
type hearing int

const (
	// forWrite is that of one synced write. It has taken effect, so another node's lost stores must not fail it.
	forWrite hearing = iota
	// forNobody is a writer's. It may know of nothing but its own writes.
	forNobody
	// forRecent is a lock holder's.
	forRecent
	// forAll also reports earlier losses that somebody has yet to hear of.
	forAll
)

// report returns the error of the file's losses that are later than *through, which it moves on.
func (ls *losses) report(ctx context.Context, inode paddock.Inode, through *uint64, counts hearing, spared func(*loss) bool) (err error) {
	ls.revise(ctx, inode, func(l *loss) {
		if counts == forWrite && l.err == errLostStores || spared(l) {
			return
		}
		if l.number > *through || counts == forAll && !l.isTold() {
			if *through, err = max(*through, l.number), l.err; counts > forNobody {
				l.unheard = nil
			}
		}
	})
	return err
}

// reportAny is report for all files together.
func (ls *losses) reportAny(through *uint64) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.latest == nil || ls.latest.number <= *through {
		return nil
	}
	*through = ls.latest.number
	return ls.latest.err
}

// revise runs a change on each of the file's losses, and gives the servers a moment to learn of it.
func (ls *losses) revise(ctx context.Context, inode paddock.Inode, change func(*loss)) {
	var sendings []context.Context
	ls.mu.Lock()
	for _, l := range ls.byInode[inode] {
		change(l)
		if l.share(); l.mark.isSending() {
			sendings = append(sendings, l.mark.sending)
		}
	}
	ls.mu.Unlock()
	for _, sending := range sendings {
		select {
		case <-sending.Done():
		case <-ctx.Done():
		}
	}
}

// isUnheard reports whether a writer has yet to hear of the loss, which may be nil.
func (ls *losses) isUnheard(l *loss) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return l != nil && !l.isTold()
}

// incomplete returns the files that are, here or as far as the servers know.
func (ls *losses) incomplete() (files []paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for inode, its := range ls.byInode {
		if slices.ContainsFunc(its, func(l *loss) bool { return l.stands() || l.mark.isSending() }) {
			files = append(files, inode)
		}
	}
	return files
}

// closed must be called when the file's last use ends.
func (ls *losses) closed(inode paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	kept := slices.DeleteFunc(ls.byInode[inode], func(l *loss) bool { return l.isTold() && !l.stands() })
	if delete(ls.byInode, inode); len(kept) > 0 {
		ls.byInode[inode] = kept
	}
}
