package client

import (
	"sync"

	"github.com/paddockfs/paddock"
)

// losses remembers which files have had writes dropped, much as Linux remembers a failed write-back.
//
// The handles that shared the draft keep failing by themselves. This is for every other way of asking
// whether a file's writes are safe: a sync through any other handle, an unlock, or a sync of the whole mount.
// Losses are numbered, and whoever may ask keeps the number up to which it has heard.
type losses struct {
	mu     sync.Mutex
	latest loss
	// byInode has a file's last loss for as long as the file is open, or nobody has been told.
	byInode map[paddock.Inode]*loss
}

type loss struct {
	number uint64
	err    error
	told   bool
}

func (ls *losses) add(inode paddock.Inode, err error, told bool) *loss {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byInode == nil {
		ls.byInode = map[paddock.Inode]*loss{}
	}
	ls.latest = loss{ls.latest.number + 1, err, told}
	ls.byInode[inode] = new(ls.latest)
	return ls.byInode[inode]
}

// count is where somebody starts who need not hear of the losses so far.
func (ls *losses) count() uint64 {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.latest.number
}

// report returns the file's loss if it is later than *heard, which it moves on.
// With untold it also returns an earlier one that nobody has been told of.
func (ls *losses) report(inode paddock.Inode, heard *uint64, untold bool) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byInode[inode]
	if l == nil || l.number <= *heard && (l.told || !untold) {
		return nil
	}
	*heard, l.told = max(*heard, l.number), true
	return l.err
}

// reportAny is report for all files together.
func (ls *losses) reportAny(heard *uint64) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.latest.number <= *heard {
		return nil
	}
	*heard = ls.latest.number
	return ls.latest.err
}

// tell notes that a writer has had the loss's error. The loss may be nil.
func (ls *losses) tell(l *loss) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l != nil {
		l.told = true
	}
}

func (ls *losses) isTold(l *loss) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return l.told
}

// closed must be called when the file's last use ends.
func (ls *losses) closed(inode paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byInode[inode]; l != nil && l.told {
		delete(ls.byInode, inode)
	}
}
