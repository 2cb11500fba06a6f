package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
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
	// byInode has a file's losses, oldest first, for as long as the file is open, or somebody has yet to hear.
	byInode map[paddock.Inode][]*loss
	writers atomic.Uint64 // numbers the handles
}

// A writer is the number of a handle that can write, or anyMapper.
type writer uint64

// anyMapper has made the stores to a map, since the kernel writes those back through any handle.
const anyMapper writer = 0

// A share is what one writer has in a draft.
type share struct {
	lastPart uint64
	// The threads that brought its parts are 0 where that is not known, as for a map's.
	thread uint32
	others []uint32
}

// maxOtherThreads bounds a share that is never all published.
const maxOtherThreads = 64

func (s share) with(part uint64, thread uint32) share {
	if s.lastPart == 0 {
		s.thread = thread
	} else if len(s.others) >= maxOtherThreads {
		s.thread = 0
	} else if thread != s.thread && !slices.Contains(s.others, thread) {
		s.others = append(s.others, thread)
	}
	s.lastPart = part
	return s
}

// Authors returns the threads that may have unpublished writes in the handle's file. It has a 0 if there may be others.
func (h *Handle) Authors() (threads []uint32) {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	for _, its := range h.draft.writers {
		threads = append(append(threads, its.thread), its.others...)
	}
	return threads
}

type loss struct {
	number     uint64
	err        error
	version    uint64        // of the file, which lacks the writes; the servers may know a later one
	missing    []schema.Span // as in schema.Intent; guarded by file.mu
	draft      *draft        // whose writes they were, or nil
	deserted   bool          // the writer had gone before, so nobody is left to hear
	ordered    bool          // a map may tell of the writes
	handedOver bool          // as the file was, if these are another node's stores

	// unheard has the writers who have had no error. It is guarded by losses.mu.
	unheard []writer
	// foretold is that of its draft. Its own reports replace that one.
	foretold uint64
}

func (l *loss) isTold() bool { return len(l.unheard) == 0 }

func (ls *losses) isTold(l *loss) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return l.isTold()
}

// asIntent leaves out what is Missing. On full disks an error excuses nothing, since so many programs go on regardless.
func (l *loss) asIntent(heard bool) *schema.Intent {
	intent := &schema.Intent{Number: cmp.Or(l.foretold, l.number), Version: l.version, NoRoom: errors.Is(l.err, syscall.ENOSPC), Lasting: !heard && !l.deserted}
	if heard && !intent.NoRoom {
		intent.State = schema.Unfinished
	}
	return intent
}

// noteLoss follows the failure of a draft that had accepted or refused bytes. It needs file.mu.
func (d *draft) noteLoss() {
	version := d.file.attr.Version
	if d.pin != nil {
		version = *d.pin // a later one is a successor's
	}
	unheard := slices.Collect(maps.Keys(d.writers))
	d.loss = &loss{err: d.err, draft: d, ordered: d.ordered, version: version, deserted: d.pin != nil, unheard: unheard, missing: d.missing(), foretold: d.foretold}
	d.file.client.losses.add(&d.file.attr, d.file.inode, d.loss)
	d.oweReport()
	d.reportLoss(true, len(unheard) == 0)
}

// told notes that the handle's program has had an error. Until the draft fails, that counts only for deserted pieces.
func (h *Handle) told(ctx context.Context) {
	d := h.draft
	isOwn := func(w writer) bool {
		return w == h.writer || w == anyMapper && h.flags&syscall.O_ACCMODE == syscall.O_RDWR
	}
	d.file.mu.Lock()
	if d.failure() != nil || d.desertedPieces > 0 && d.desertedPieces == len(d.pieces) {
		maps.DeleteFunc(d.writers, func(w writer, _ share) bool { return isOwn(w) })
	}
	own := d.loss
	d.file.mu.Unlock()
	d.file.client.losses.revise(ctx, d.file.inode, func(l *loss) {
		if l == own {
			l.unheard = slices.DeleteFunc(l.unheard, isOwn)
		}
	})
}

// A Closer says what becomes of the error of a close.
type Closer int

const (
	// Listens is a caller of close(2).
	Listens Closer = iota
	// GoesOn gets no error, as in dup2(2), an exec or an exit.
	GoesOn
	// StandsBy has been killed, and each of the Authors is a living thread of another process. Those have closes of their own to come.
	StandsBy
)

// closeFailed must come before the close returns, since its caller's next step may be on another node.
//
// Only the last close of an open file tells anybody, and only if no earlier one went unheard. Shells close copies of a descriptor, and heed none of those.
func (h *Handle) closeFailed(ctx context.Context, by Closer) {
	if by == Listens {
		h.closedAloud.Store(true)
	} else {
		h.closedDeaf.Store(true)
	}
	if fence := h.draft.life.ended(); fence != nil {
		_ = h.draft.abandon(fence) // which is about to happen anyway
	}
	h.draft.awaitReport(ctx)
}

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
	ls.byInode[inode] = append(slices.DeleteFunc(ls.byInode[inode], func(earlier *loss) bool {
		reachesAsMany := l.err != errLostStores || earlier.err == errLostStores && (earlier.handedOver || !l.handedOver)
		return attr.EmptiedAt > earlier.version || reachesAsMany && earlier.isTold()
	}), l)
}

// number returns one that no loss will have.
func (ls *losses) number() uint64 {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.numbered++
	return ls.numbered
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

// revise runs a change on each of the file's losses, and reports those whose last writer has now heard.
func (ls *losses) revise(ctx context.Context, inode paddock.Inode, change func(*loss)) {
	var heard []*draft
	ls.mu.Lock()
	for _, l := range ls.byInode[inode] {
		wasTold := l.isTold()
		if change(l); l.isTold() && !wasTold {
			heard = append(heard, l.draft)
		}
	}
	ls.mu.Unlock()
	for _, d := range heard {
		d.file.mu.Lock()
		d.reportLoss(false, true)
		d.file.mu.Unlock()
		d.awaitReport(ctx)
	}
}

// closed must be called when the file's last use ends.
func (ls *losses) closed(inode paddock.Inode) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	kept := slices.DeleteFunc(ls.byInode[inode], func(l *loss) bool { return l.isTold() })
	if delete(ls.byInode, inode); len(kept) > 0 {
		ls.byInode[inode] = kept
	}
}
