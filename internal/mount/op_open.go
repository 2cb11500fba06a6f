package mount

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// An openFile is a client's handle, and how the kernel was told to treat it.
type openFile struct {
	*client.Handle
	record *vfs.File
	direct bool
	input  bool // see page_inputs.go
	reads  bool // so it can be mapped, or spliced from
	stores bool // so a map of it can be stored to
	syncs  bool // it has O_DSYNC
	scans  bool // see isScanners

	openedAt   time.Time
	openedIn   client.ReadState
	opener     proc.Thread
	noted      bool         // by noteOpeners
	passedOn   atomic.Bool  // another process has loaded pages through it
	searches   atomic.Int32 // see page_storers.go
	senders    sync.Map     // see page_senders.go
	sentTo     atomic.Bool
	lockCalls  lockCalls
	retired    atomic.Bool   // see generations.go
	caughtUp   atomic.Uint64 // the file's version as of its open, or of catchUpWith
	ringMark   atomic.Pointer[ringMark]
	triesFirst atomic.Bool // see noteRingStep

	// These find the ends of its calls; see write_calls.go.
	synced      syncedCall
	unseen      atomic.Pointer[unseenCall]
	wasDoubted  atomic.Bool
	copies      sync.Map    // of copyCall, by proc.Thread
	wasFull     atomic.Bool // its last part
	probing     atomic.Bool
	unreachable atomic.Bool // to the last probe

	// These are for write_registered.go.
	flushes, describedUntil atomic.Uint64
	counting                sync.Once
	stopCounting            func()
}

func (fs *filesystem) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.visitors.of(&in.InHeader) != nil {
		out.OpenFlags = fuse.FOPEN_NOFLUSH
		if in.Flags&keepingVisit != 0 {
			out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
		}
		if in.NodeId == probeNode && in.Flags&directProbe != 0 {
			out.OpenFlags |= fuse.FOPEN_DIRECT_IO
		}
		return fuse.OK // and no handle
	}
	if fs.refusesTwin(in.NodeId, proc.Thread(in.Pid)) {
		return stale
	}
	if fs.ending.Load() && in.Flags&syscall.O_ACCMODE == syscall.O_RDWR { // it could store to pages that only readers had
		return fuse.Status(syscall.ENOTCONN)
	}
	r := fs.begin(cancel, &in.InHeader)
	fs.retries.renew(r.thread())
	fs.gateway.noteOpen(&r, in.Flags)
	handle, err := fs.client.Open(r.ctx, r.caller, r.inode, int(in.Flags))
	if err == nil {
		if handle.LastAttr().Mapped {
			fs.noteMapper(r.thread())
		}
		err = fs.opened(&r, handle, in.Flags, out)
	}
	return r.end(err)
}

func (fs *filesystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.leases.Heard(r.thread()) // its stack still shows the open that looked the name up
	r.caller.Umask = in.Umask
	r.caller.LacksFsetid = in.OpenFlags&fuse.OPEN_KILL_SUIDGID != 0
	patience := fs.retries.patienceForLink(r.thread())
	link, first := schema.Link{Dir: r.inode, Name: name}, fs.retries.renew(r.thread())
	handle, err := fs.create(&r, name, in.Mode, int(in.Flags), first)
	if found := linkIn(err); found != nil && !first {
		handle, err = fs.createPastLink(&r, in, name, found, patience)
	}
	if err == nil {
		err = fs.created(&r, handle, in.Flags, dentry.Place{Parent: in.NodeId, Name: name}, out)
	}
	status := r.endChange(err)
	if occupied, ok := errors.AsType[client.OccupiedError](err); ok && first {
		fs.retries.expect(r.thread(), link, &occupied.By)
	}
	return status
}

func (fs *filesystem) created(r *request, handle *client.Handle, flags uint32, at dentry.Place, out *fuse.CreateOut) error {
	// The kernel will take a new inode's size from this reply, as from a look-up's. Unless the file's record knows that, the open
	// has a visitor set the size. It could get there only by name, which may need the lock of the root that this caller holds.
	attr := handle.LastAttr()
	fs.tell(&attr)
	if err := fs.opened(r, handle, flags, &out.OpenOut); err != nil {
		return err
	}
	attr = handle.LastAttr()
	fs.tell(&attr)
	fs.fillEntry(r, &out.EntryOut, &attr, at)
	return nil
}

// opened chooses how the kernel treats a file. If it fails, it releases the handle.
//
// Except for inputs, reads and writes bypass the page cache: a read of pages can return their padding, and a write changes them before it asks.
// But before Linux 6.6 only cached files can be mapped shared. A scanner does without that during a recall, which would hold back its pages.
func (fs *filesystem) opened(r *request, handle *client.Handle, flags uint32, out *fuse.OpenOut) error {
	mode := flags & syscall.O_ACCMODE
	f := &openFile{Handle: handle, record: fs.inodes.Use(handle.Inode()), reads: mode != syscall.O_WRONLY, stores: mode == syscall.O_RDWR,
		syncs: flags&syscall.O_DSYNC != 0}
	shunsPages := !fs.mapsDirectFiles && f.record.IsRecalled()
	f.scans = (shunsPages || fs.inodes.SharesMemory()) && isScanners(r)
	f.caughtUp.Store(handle.LastAttr().Version)
	if f.reads && f.record.AwaitsLanding() && r.asker().IsIn(unix.SYS_IOCTL) { // as by chattr(1), which opens the file under its lock
		f.record.Locked()
	}
	keepPages, err := f.record.Open(r.ctx, f.reads, mode != syscall.O_RDONLY)
	if err == nil {
		err = fs.enforceGeneration(handle.Inode())
	}
	if err == nil && f.reads && fs.client.HasLostLock(handle.Inode()) { // or its holder could map the pages that others load
		err = handle.MayRead(r.ctx, r.caller)
	}
	if err == nil && mode != syscall.O_RDONLY && fs.device.NoSyncs != nil { // it was mounted read-only, and mount(2) has changed that
		err = syscall.EROFS
	}
	if err != nil {
		fs.release(f)
		return err
	}
	shunsPages = shunsPages && f.scans && !f.stores
	switch f.input = !shunsPages && fs.openInput(r, f, flags); {
	case f.input:
	case f.reads && !fs.mapsDirectFiles && !shunsPages || fs.syncsThroughPages(r, f, flags):
		handle.WritesThroughPages()
	default:
		out.OpenFlags, f.direct = out.OpenFlags|fuse.FOPEN_DIRECT_IO, true
	}
	if keepPages && !(fs.mapsDirectFiles && f.stores && !f.direct && !handle.LastAttr().Mapped) { // see mayBeStoredTo
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	if !f.direct && mode != syscall.O_RDONLY {
		f.record.ExpectCopies(vfs.Quirks{ClearsGaps: !fs.sparesGaps.Load(), ShowsUnfilled: !fs.hidesUnfilled.Load(), KeepsWithdrawn: fs.mapsDirectFiles})
	}
	if !f.direct && f.reads {
		f.record.ExpectCachedReads()
	}
	if f.reads {
		fs.follow(f.record)
	}
	if f.stores && !f.direct && out.OpenFlags&fuse.FOPEN_KEEP_CACHE != 0 { // a map of these pages would make no request
		if err := f.IntendStores(r.ctx, func() bool { return true }); err != nil {
			fs.release(f)
			return err
		}
	}
	if f.direct && mode != syscall.O_RDONLY && r.asker().ServesRing() {
		fs.countPages(f)
	}
	f.openedAt, f.openedIn, f.opener = time.Now(), f.ReadState(0), r.thread()
	out.Fh = fs.files.add(f)
	return nil
}

// ownError prefers the failure of a descriptor that was fenced to that of the mount, which is held. The descriptor may be nil.
func (f *openFile) ownError(err error) error {
	if f == nil || !errors.Is(err, syscall.EROFS) {
		return err
	}
	return cmp.Or(f.Err(), err)
}

func (fs *filesystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if f := fs.files.remove(in.Fh); f != nil { // a visitor has none
		fs.release(f)
	}
}

func (fs *filesystem) release(f *openFile) {
	if c := fs.pagedCallOf(f.Inode()); c != nil && c.file == f {
		fs.endPagedCall(c)
	}
	fs.releaseUnseen(f)
	if f.counting.Do(func() {}); f.stopCounting != nil {
		f.stopCounting()
	}
	fs.forgetCopy(f)
	if f.LeavesStalePages() {
		_ = f.record.Drop(context.Background()) // the recall after the fence goes on trying
	}
	f.record.Close(f.reads)
	if f.reads {
		fs.follow(f.record)
	}
	f.record.Done()
	f.Release()
}
