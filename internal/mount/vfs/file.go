package vfs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

// A File is the record of one regular file. Its unexported methods need mu, and give it up while they wait.
type File struct {
	table *Table
	inode paddock.Inode
	uses  int // guarded by Table.mu

	mu      sync.Mutex
	changed chan struct{} // nil unless somebody waits

	descriptors int
	// readers counts the descriptors that can be mapped or spliced from. Without one, nobody can use the pages.
	readers int
	opening int    // those of them that the kernel has yet to hear of
	writer  uint32 // the thread of the latest write
	// paged says that a page has been asked for since there were no readers, and storable that a map could store to it.
	paged, storable bool
	heldMtime       int64
	showsStores     bool // see NoteOthersStores

	// See delegation.go.
	held        delegation.Mode
	acquiring   bool
	recalled    bool
	closed      bool // to new users
	sharesPages bool // pages may be loaded under the shared delegation that is held
	standsIn    bool // a request holds the inode's lock for the recall, and waits
	unfinished  bool // see Write.Unfinished
	handedOver  bool // see NoteUnlock
	users       int
	usedAt      time.Time
	turn        time.Duration // for which the delegation is kept once a page has been loaded
	turnEnds    time.Time
	mayAsk      time.Time // so that the writer of a file that grows does not wait out the slack too

	grants uint64 // counts the delegations; see handback.go

	// See inputs.go. The table keeps the record while it lingers.
	lingers     atomic.Bool
	keptPages   bool // by the last reader, under the delegation that is still held
	directReads atomic.Int64

	// busy keeps loads out while the bytes, the size or the pages are being changed.
	busy bool

	// See drop.go.
	lockers  int                     // the requests here that hold the inode's lock
	lockedAt time.Time               // when the last of them ended
	yield    context.CancelCauseFunc // nil unless dropOrYield has busy

	// See sizes.go.
	least, most uint64 // of the size that the kernel has
	former      []formerSize
	offers      int       // that are under way
	mayRise     time.Time // see Table.slack
	grows       bool      // it did after its pages were last dropped
	unlanded    *reply

	// See pages.go.
	serial       uint64 // of the latest load or write-back
	loadedPages  uint64 // since the kernel last had none
	noted        Pages  // by the latest NotePages
	notedAt      uint64 // the serial as of then
	unanswered   []*load
	parked       []*load         // those of them that have yet to be let in
	pages        map[uint64]page // by index
	untracked    uint64          // the latest load that is not in pages and may be in the kernel, or 0
	invalidating bool

	pinned     map[uint64]bool // by index; see pinned.go
	readsAlone bool            // as of the latest eviction
	evicting   bool            // see evict.go

	padding padding

	// See copies.go.
	copying           sync.RWMutex // keeps write-backs out while the client takes a copy; taken before mu
	copiedTo, probing bool
	doubted           bool // see DoubtPages
	steadying         bool // see withholdsRise
	steadied          int  // holders of the inode's lock for whom the size may rise
	miscopied         bool // pages have bytes that the file has not, until their recall ends
	refused           span // those pages, if the write found no room; their write-back would publish it
	quirks            Quirks
	wroteBack         uint64 // the serial of the latest
	wroteBackTo       span   // the pages of those since copiedAfter
	copiedAfter       uint64 // the latest load that surely came before the kernel's next write through its pages
	copierFinds       uint64 // the least size that this write can find
}

// Inode returns the file's number.
func (f *File) Inode() paddock.Inode { return f.inode }

// Open gives the kernel the size for a new descriptor, which Close must follow even if this fails. Unless the pages are to be kept, the kernel must drop them.
func (f *File) Open(ctx context.Context, reads, writes bool) (keepPages bool, err error) {
	f.mu.Lock()
	defer f.unlock()
	f.descriptors++
	if reads {
		f.readers, f.opening = f.readers+1, f.opening+1
		defer func() { f.opening-- }()
		f.revive()
	}
	// No request tells of a store to a page that is there already.
	outgrown := func() bool { return writes && f.sharesPages }
	if f.isLost() || outgrown() {
		f.recall()
	}
	if err := f.await(ctx, func() bool { return !outgrown() }); err != nil {
		return false, err
	}
	if r := f.unlanded; reads && r != nil && r.undelegated {
		err = f.awaitLanding(ctx, r, landingPatience)
	}
	if err == nil {
		_, err = f.show(ctx, 0, reads)
	}
	return f.paged && !f.isLost(), err
}

// Close notes the release of a descriptor. The pages that the last reader leaves are clean, and the next open drops them unless they are an input's.
func (f *File) Close(reads bool) {
	f.mu.Lock()
	defer f.unlock()
	f.checkPinned(everyPage)
	f.descriptors--
	f.unfinished = f.unfinished && f.descriptors > 0
	if reads {
		f.readers--
	}
	if f.readers > 0 {
		return
	}
	lingers := f.linger()
	if f.storable {
		f.table.countStorable(-1)
	}
	if f.showsStores {
		f.table.showStores.Add(-1)
	}
	if r := f.unlanded; r != nil && !r.isWrite {
		r.undelegated = true
	}
	f.paged, f.storable, f.showsStores, f.padding = false, false, false, padding{}
	f.pinned, f.heldMtime = nil, 0
	if f.forgetPages(f.serial); !lingers {
		f.recall()
	}
}

// IsRead reports whether the file is open for reading, and whether that has used pages.
func (f *File) IsRead() (read, paged bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.readers > 0, f.paged
}

// MayLag reports whether a reader may go by a size that no delegation keeps true.
func (f *File) MayLag() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.readers > 0 && (f.held == delegation.None || f.least < f.size(0))
}

// Writer returns the thread that made the latest write.
func (f *File) Writer() uint32 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.writer
}

// unlock also wakes those who wait. It comes between any change to the record and the reply that follows, so it calls NotePages.
func (f *File) unlock() {
	if pages := f.pagesToNote(); pages != f.noted || pages.Count > 0 && f.notedAt != f.serial {
		f.noted, f.notedAt = pages, f.serial
		f.table.kernel.NotePages(f.inode, pages)
	}
	f.wake()
	f.mu.Unlock()
}

func (f *File) wake() {
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

// unlocked runs a call that may wait.
func (f *File) unlocked(call func()) {
	f.unlock()
	defer f.mu.Lock()
	call()
}

// spawn runs a call in the background, and then what follows from it under mu.
func (f *File) spawn(call, then func()) {
	go func() {
		call()
		f.mu.Lock()
		defer f.unlock()
		then()
	}()
}

// await returns once ready is true. It fails if ctx ends, or after the client's patience.
func (f *File) await(ctx context.Context, ready func() bool) error {
	if !f.awaitFor(ctx, f.table.client.Patience(), ready) {
		return paddock.ErrUnavailable
	}
	return nil
}

func (f *File) awaitFor(ctx context.Context, limit time.Duration, ready func() bool) bool {
	if ready() {
		return true
	}
	f.wake()
	timer := time.NewTimer(limit)
	defer timer.Stop()
	for over := false; !over; {
		if f.changed == nil {
			f.changed = make(chan struct{})
		}
		changed := f.changed
		f.mu.Unlock()
		select {
		case <-changed:
		case <-timer.C:
			over = true
		case <-ctx.Done():
			over = true
		}
		f.mu.Lock()
		if ready() {
			return true
		}
	}
	return false
}

func (f *File) sleepUntil(ctx context.Context, then time.Time) {
	f.awaitFor(ctx, time.Until(then), func() bool { return !time.Now().Before(then) })
}

// alone runs work while no page is loaded, and nothing else changes the file.
func (f *File) alone(ctx context.Context, work func() error) error {
	if err := f.await(ctx, func() bool { return !f.busy }); err != nil {
		return err
	}
	f.busy = true
	defer func() { f.busy = false }()
	return work()
}
