// Package vfs keeps what one kernel believes of regular files true: their pages and their sizes.
//
// It has one record for each inode, a File, and does no I/O of its own. The rules:
//
//  1. The kernel holds a file's pages only under a delegation, which is exclusive while the file is open for writing.
//     A recall writes them back and drops them before the delegation goes (delegation.go, recall.go). If that goes first, or the mount is stopped, the guard drops them (NotePages).
//  2. No page is loaded until the kernel has the true size (sizes.go).
//  3. While a file is open for reading, a reply only repeats the size that the kernel has. One that changed it would cut
//     or clear pages whenever its caller next ran. A reply that the kernel cannot ignore is made under a delegation,
//     which is kept until it has landed (changes.go).
//  4. A write first drops the pages that it covers, so that no older page is written back over it (drop.go).
//  5. The size does not rise over the padding of a page that a reader has in hand (padding.go).
//  6. If a page leaves the kernel while a direct read may be filling it, the next sync fails (pinned.go). A recall first waits for the read (evict.go).
//  7. A recall or a direct change waits for the reads of pages that are under way, and one that it overtakes is mended before the next load (reads.go).
//  8. An input's delegation and pages outlast its descriptors, and its reads may make no request (inputs.go).
//
// A file that is only written, or only read with read(2), needs no delegation here, unless a Write asks for one.
//
// # Lock order
//
// Whoever holds one of these waits only for those below it. The kernel takes the first three before it makes a request.
// model/locks.pml checks the first six.
//
//  1. The inode's lock, after any directory's.
//  2. Page locks, and a truncation's hold on write-backs.
//  3. Background slots, which read-ahead and write-backs take.
//  4. The delegation, and so the end of its recall.
//  5. A place among its users.
//  6. File.busy.
//  7. File.copying.
//  8. File.mu or Table.mu, never both, and neither during a call that may wait.
//
// A drop goes against the order: it holds busy, often for a recall, while the kernel waits for 2 and 3. So it makes way for whoever holds those:
//
//   - A write or a truncation holds the inode's lock too. The drop has that lock, or yields to the request that does (drop.go).
//   - A load is answered at once, with no delegation, and its pages go with the rest.
//   - The mount keeps read-ahead from taking every slot.
//
// A recall waits for the inode's lock, so it serves requests until it has that. One that holds the lock and cannot be served stands in,
// and the recall goes on under that request's lock. A write that faults on another file's map is waited for only so long (recall.go).
// No user waits for a publication that needs another delegation.
package vfs

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/delegation"
)

// A Kernel is all that the rules ever do to the kernel.
type Kernel interface {
	// NotePages comes before it may get a page of the file, and once it has none that anybody can use. It never waits.
	// They are dropped if their delegation is lost before a recall has ended. That counts for no more than the kernel's own reclaiming.
	NotePages(paddock.Inode, Pages)
	// Expire makes it ask again for the attributes, and ignore the replies to stats and look-ups that are under way. It never waits.
	Expire(paddock.Inode)
	// Raise returns once the size is no less than this, and changes no byte. It goes on to lock the last page, and reports false if it cannot be done.
	Raise(inode paddock.Inode, size uint64, maySleep bool) bool
	// Offer is a stat that is answered with the size, and returns the one that the kernel then has. If it is taken, it waits for the pages that it cuts.
	Offer(inode paddock.Inode, size uint64) uint64
	// Invalidate writes back and drops every page, from the first to the last. It waits for each that is locked.
	Invalidate(paddock.Inode)
	// Evict writes back and reclaims those of the pages that nothing holds, if a program may read directly into a map of the file, or send to one.
	Evict(inode paddock.Inode, pages []uint64) Eviction
	// MayBeReadInto reports whether such a read may be under way. If none is, but a program makes them, it asks whether one has just landed.
	MayBeReadInto(inode paddock.Inode, landed func() bool) bool
	// IsBeingSentTo reports whether a process is seen in a process_vm_writev(2) that may hold pages of a map of the file.
	IsBeingSentTo(paddock.Inode) bool
	// MapsDropPages reports whether an mmap(2) can drop every page of its file, with no request.
	MapsDropPages() bool
	// ReadsAlone reports whether one process makes direct reads into a map of the file, cannot call mmap(2) during one, and shares the file with no other.
	ReadsAlone(paddock.Inode) bool
	// WriteBack writes back the dirty pages, and leaves them.
	WriteBack(paddock.Inode)
	// AwaitWriteBacks returns once those that had begun have been answered.
	AwaitWriteBacks(context.Context, paddock.Inode) error
	// Missing returns those of the pages that are known to be neither there nor on their way.
	Missing(inode paddock.Inode, pages []uint64) []uint64
	// ReadCache copies pages, up to the first that is missing. It locks none. See Quirks.ShowsUnfilled.
	ReadCache(inode paddock.Inode, offset uint64, into []byte) int
	// IsLocked reports whether the page at an offset within the size is locked.
	IsLocked(inode paddock.Inode, offset uint64) bool
	// Lock runs locked while it holds the inode's lock. It reports false if there is no way to the file.
	Lock(inode paddock.Inode, locked func()) bool
	// HasLeft reports whether the thread is seen to be done with the change that was last answered, whose request we held at the moment began.
	HasLeft(thread uint32, began time.Time) bool
	// AnnounceMaps tells the machine's other mounts the answer to HasStorableMaps. It never waits.
	AnnounceMaps(has bool)
	// MaySeek reports whether the caller of a request may be in lseek(2), and so hold the inode's lock.
	MaySeek(thread uint32) bool
	// HasEnded reports whether the thread is gone. It never waits.
	HasEnded(thread uint32) bool
	// AwaitReaders reports true once none of the threads can have taken a page before this call, and have yet to look at the size. Nor can any that reads unasked.
	AwaitReaders(ctx context.Context, inode paddock.Inode, threads []uint32) bool
}

// Pages says what the kernel may have of a file.
type Pages struct {
	Count uint64 // at most
	// Storable says that they may become dirty.
	Storable bool
	Held     delegation.Mode
}

// A Client holds the delegations, and the bytes that are not yet published.
type Client interface {
	Acquire(context.Context, paddock.Inode, delegation.Mode) error
	Delegation(paddock.Inode) delegation.Mode
	Return(paddock.Inode)
	// Size is the latest that is known of an open file, and is true under a delegation.
	Size(paddock.Inode) (size uint64, open bool)
	// Writes reports whether the file is open for writing, or has bytes to publish.
	Writes(paddock.Inode) bool
	IsDirty(paddock.Inode) bool
	// HasBytes reports whether the file is seen to have those at the offset, as far as it goes.
	HasBytes(ctx context.Context, inode paddock.Inode, offset uint64, data []byte) bool
	IsCopying(paddock.Inode) bool
	Publish(context.Context, paddock.Inode)
	Between(inode paddock.Inode, thread uint32)
	// Urge lets in the file's writes that are being kept waiting for memory, until end is called.
	Urge(paddock.Inode) (end func())
	// LosePage fails the next sync, since what a read or a store has put in a map may not reach the file.
	LosePage(paddock.Inode)
	Patience() time.Duration
}

// idleFilesKept is how many records outlast their use, for the sake of the sizes that look-ups have given.
const idleFilesKept = 1 << 14

// A Table has the records of one mount.
type Table struct {
	kernel Kernel
	client Client
	// slack passes between the drop of a file's pages and a rise of its size. See padding.go.
	slack time.Duration

	// These count the pages whose sums are kept, the files that may have been stored to, and the loads that have yet to be let in.
	tracked, storable, parked atomic.Int64
	showStores                atomic.Int64 // see File.NoteOthersStores
	lingering                 atomic.Int64 // see inputs.go
	announcing                sync.Mutex   // orders the changes of storable
	// recalls holds a value for each that is under way, by File.storable. Those with nothing to write back do not queue behind those that need servers.
	recalls map[bool]chan struct{}

	mu   sync.Mutex
	used map[paddock.Inode]*File
	idle *simplelru.LRU[paddock.Inode, *File]
}

// NewTable returns an empty one. See Table.slack.
func NewTable(kernel Kernel, client Client, slack time.Duration) *Table {
	idle, _ := simplelru.NewLRU[paddock.Inode, *File](idleFilesKept, nil) // fails only for a size below 1
	recalls := map[bool]chan struct{}{false: make(chan struct{}, maxRecalls), true: make(chan struct{}, maxRecalls)}
	return &Table{kernel: kernel, client: client, slack: slack, recalls: recalls, used: map[paddock.Inode]*File{}, idle: idle}
}

// Use returns the inode's record, which is kept at least until Done.
func (t *Table) Use(inode paddock.Inode) *File { return t.use(inode, 0, math.MaxUint64) }

func (t *Table) use(inode paddock.Inode, least, most uint64) *File {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.used[inode]
	if f == nil {
		if f, _ = t.idle.Peek(inode); f == nil {
			f = &File{table: t, inode: inode, least: least, most: most}
		}
		t.idle.Remove(inode)
		t.used[inode] = f
	}
	f.uses++
	return f
}

// Done ends one Use.
func (f *File) Done() {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.uses--; f.uses == 0 && !f.lingers.Load() {
		delete(t.used, f.inode)
		t.idle.Add(f.inode, f)
	}
}

// UseAll is Use for each record that is in use already.
func (t *Table) UseAll() (files []*File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.used {
		f.uses++
		files = append(files, f)
	}
	return files
}

// HasStorableMaps reports whether any memory map on the mount could be stored to.
func (t *Table) HasStorableMaps() bool { return t.storable.Load() > 0 }

// StorablePages returns how many pages may be dirty, at most.
func (t *Table) StorablePages() int64 { return t.tracked.Load() }

// SharesMemory reports whether a program here may be told something through a map, or tell it.
func (t *Table) SharesMemory() bool { return t.HasStorableMaps() || t.showStores.Load() > 0 }
