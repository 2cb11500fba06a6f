package client

import (
	"errors"
	"sync"
	"syscall"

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
	// byInode has a file's last loss for as long as the file is open, nobody has been told, or it is incomplete.
	byInode map[paddock.Inode]*loss
}

type loss struct {
	number  uint64
	err     error
	version uint64 // of the file, which lacks the writes

	told bool
	// incomplete keeps the file from a new name; see incomplete.go.
	incomplete bool
	mark       *mark // nil unless other mounts are to know
}

// hear needs losses.mu. On full disks a file stays incomplete, since so many programs go on regardless.
func (l *loss) hear() {
	l.told, l.incomplete = true, l.incomplete && errors.Is(l.err, syscall.ENOSPC)
}

func (ls *losses) add(inode paddock.Inode, version uint64, err error, told bool, share func(*loss) *mark) *loss {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byInode == nil {
		ls.byInode = map[paddock.Inode]*loss{}
	}
	ls.latest = loss{number: ls.latest.number + 1, err: err, version: version, incomplete: true}
	if told {
		ls.latest.hear()
	}
	if ls.latest.incomplete {
		ls.latest.mark = share(&ls.latest)
	}
	ls.byInode[inode] = new(ls.latest)
	return ls.byInode[inode]
}

// count is where somebody starts who need not hear of the losses so far.
func (ls *losses) count() uint64 {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.latest.number
}

// report returns the file's loss if it is later than *through, which it moves on.
// With untold it also returns an earlier one that nobody has been told of.
func (ls *losses) report(inode paddock.Inode, through *uint64, untold bool) error {
	ls.mu.Lock()
	l := ls.byInode[inode]
	if l == nil || l.number <= *through && (l.told || !untold) {
		ls.mu.Unlock()
		return nil
	}
	*through = max(*through, l.number)
	ls.mu.Unlock()
	ls.tell(l)
	return l.err
}

// reportAny is report for all files together.
func (ls *losses) reportAny(through *uint64) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.latest.number <= *through {
		return nil
	}
	*through = ls.latest.number
	return ls.latest.err
}

// tell notes that a writer has had the loss's error. The loss may be nil.
func (ls *losses) tell(l *loss) {
	if l == nil {
		return
	}
	ls.mu.Lock()
	l.hear()
	lifts := !l.incomplete && l.mark != nil
	ls.mu.Unlock()
	if lifts {
		l.mark.lift()
	}
}

// last returns a copy of the file's last loss, or the zero loss.
func (ls *losses) last(inode paddock.Inode) loss {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byInode[inode]; l != nil {
		return *l
	}
	return loss{}
}

func (ls *losses) incomplete() (files []paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for inode, l := range ls.byInode {
		if l.incomplete {
			files = append(files, inode)
		}
	}
	return files
}

// excuse lets the file have new names in spite of the loss with that number.
func (ls *losses) excuse(inode paddock.Inode, number uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byInode[inode]; l != nil && l.number == number {
		l.incomplete = false
	}
}

// closed must be called when the file's last use ends.
func (ls *losses) closed(inode paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.byInode[inode]; l != nil && l.told && !l.incomplete {
		delete(ls.byInode, inode)
	}
}
