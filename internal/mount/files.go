package mount

import (
	"cmp"
	"errors"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// An openFile is a client's handle, and how the kernel was told to treat it.
type openFile struct {
	*client.Handle
	direct bool
	reads  bool // so it can be mapped, or spliced from; see growth
	stores bool // so a map of it can be stored to

	lockCalls lockCalls

	// These find the ends of its calls; see calls.go.
	synced      syncedCall
	parts       partClock
	probing     atomic.Bool
	unreachable atomic.Bool                 // to the last probe
	loadedFor   atomic.Pointer[client.Call] // see loadBuffer
}

func (fs *filesystem) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.visitors.of(&in.InHeader) != nil {
		if in.Flags&flushingVisit == 0 {
			out.OpenFlags = fuse.FOPEN_NOFLUSH
		}
		if in.Flags&keepingVisit != 0 {
			out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
		}
		return fuse.OK // and no handle
	}
	if fs.refusesTwin(in.NodeId, proc.Thread(in.Pid)) {
		return stale
	}
	r := fs.begin(cancel, &in.InHeader)
	fs.retries.renew(r.thread())
	handle, err := fs.client.Open(r.ctx, r.caller, r.inode, int(in.Flags))
	if err == nil {
		attr := handle.LastAttr()
		fs.spareLockHolder(&r, &attr, unix.SYS_IOCTL) // as by chattr(1)
		err = fs.readySize(r.ctx, attr)
		if err == nil {
			err = fs.clearRefusal(r.ctx, handle)
		}
		if err == nil {
			fs.opened(&r, handle, in.Flags, out)
		} else {
			handle.Release()
		}
	}
	return r.end(err)
}

func (fs *filesystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	r.caller.LacksFsetid = in.OpenFlags&fuse.OPEN_KILL_SUIDGID != 0
	link, first := schema.Link{Dir: r.inode, Name: name}, fs.retries.renew(r.thread())
	handle, err := fs.client.Create(r.ctx, r.caller, r.inode, name, in.Mode, int(in.Flags))
	if found := linkIn(err); found != nil && !first {
		handle, err = fs.createPastLink(&r, in, name, found)
	}
	if err == nil {
		err = fs.created(&r, handle, in.Flags, place{in.NodeId, name}, first, out)
	}
	status := r.endChange(err)
	if occupied, ok := errors.AsType[client.OccupiedError](err); ok && first {
		fs.retries.expect(r.thread(), link, &occupied.By)
	}
	return status
}

// created gives up a file that was there already if its size must be waited for, which
// an open is better placed to do. ESTALE has the kernel look the name up and make one, if it has a try left.
func (fs *filesystem) created(r *request, handle *client.Handle, flags uint32, at place, first bool, out *fuse.CreateOut) error {
	found := handle.LastAttr()
	attr := found
	fs.sizes.landed(attr.Inode) // it cannot be waited for here
	if heldBack := fs.tell(&attr); heldBack && flags&syscall.O_EXCL == 0 {
		if first || !fs.awaitCreatedSize(r, found) {
			handle.Release()
			return syscall.ESTALE
		}
		attr = handle.LastAttr()
		fs.tell(&attr)
	}
	fs.fillEntry(r, &out.EntryOut, &attr, at)
	fs.opened(r, handle, flags, &out.OpenOut)
	return nil
}

// opened chooses how the kernel treats a file.
//
// Reads and writes bypass the page cache, which the kernel takes for the truth however the file has changed
// elsewhere. The exceptions are most O_SYNC writers and some readers that /proc does not show.
// And before Linux 6.6 only cached files can be mapped shared.
func (fs *filesystem) opened(r *request, handle *client.Handle, flags uint32, out *fuse.OpenOut) {
	mode := flags & syscall.O_ACCMODE
	f := &openFile{Handle: handle, reads: mode != syscall.O_WRONLY, stores: mode == syscall.O_RDWR}
	cached := f.reads && !fs.mapsDirectFiles || fs.syncsThroughPages(r, flags) || mode == syscall.O_RDONLY && fs.readsThroughPages(r, handle)
	if cached {
		handle.WritesThroughPages()
	} else {
		out.OpenFlags, f.direct = fuse.FOPEN_DIRECT_IO, true
	}
	// A reader's close has nothing to do, unless it is to drop its process's locks.
	if mode == syscall.O_RDONLY && !handle.MayBeLocked() {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	if f.reads {
		fs.growth.opened(handle)
		fs.follow(handle.Inode())
	}
	fs.sizes.opened(handle.Inode())
	out.Fh = fs.files.add(f)
}

func (fs *filesystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	r := fs.begin(cancel, &in.InHeader)
	var n int
	var err error
	f := fs.files.get(in.Fh)
	direct := in.ReadFlags&fuse.READ_LOCKOWNER != 0 // only a direct read names an owner
	if direct {
		n, err = fs.readDirect(r.ctx, f.Handle, buffer[:in.Size], in.Offset)
	} else {
		f.Faults(in.Pid, in.Offset+uint64(in.Size))
		fs.sizes.heardFrom(r.inode, r.thread())
		n, err = fs.readPages(r.ctx, f.Handle, buffer[:in.Size], in.Offset)
	}
	if err == nil {
		err = f.MayRead(r.ctx, r.caller)
	}
	if err == nil && direct {
		err = fs.fillMaps(&r, in.Offset, buffer[:n])
	} else if err == nil {
		err = f.MayLoad()
	}
	if err != nil {
		return nil, r.end(err) // given any result, go-fuse may report that result's status in place of ours
	}
	return fuse.ReadResultData(buffer[:n]), r.end(nil)
}

func (fs *filesystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	r := fs.begin(cancel, &in.InHeader)
	r.ctx.savesWrites = true
	defer fs.serving(r.inode)()
	f := fs.files.get(in.Fh)
	r.caller.LacksFsetid = in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0
	part := client.Part{Data: data, Offset: in.Offset, Author: r.caller, Mapped: in.WriteFlags&fuse.WRITE_CACHE != 0}
	var sync bool // no FSYNC follows a direct write
	if !part.Mapped {
		f.parts.begin()
		defer f.parts.end()
		call, err := fs.callIn(&r)
		if err == nil {
			part.Append, err = appends(&r, call, in.Flags)
		}
		if err != nil {
			return 0, r.endChange(err)
		}
		part.Cached = !f.direct && in.Flags&syscall.O_DIRECT == 0
		part.Synced = in.Flags&syscall.O_DSYNC != 0
		part.Mended = part.Cached && !part.Synced && !part.Append
		part.Call = fs.callOf(f, r.thread(), call, len(data))
		fs.loadBuffer(&r, f, call, &part)
		sync = f.direct && (part.Synced || fs.standsInForSyncfs(call, &part))
	}
	if part.Cached {
		fs.noteStorable(r.inode)
		part.Exposed = fs.mayBeMapped(r.inode, in.Offset)
	}
	// After a forced unmount the caller has moved on, so what /proc has just shown may be of its next call.
	if !part.Mapped && fs.device.Severed() {
		return 0, r.endChange(syscall.ENOTCONN)
	}
	var err error
	if sync {
		err, part.Call = fs.takeSynced(&r, f, part), nil
	} else {
		err = f.WritePart(r.ctx, part)
	}
	if part.Mapped {
		fs.sizes.wroteBack(r.inode, in.Offset+uint64(len(data)))
	}
	if err != nil && part.Mapped {
		fs.refused.Store(r.inode, true)
	}
	if err == syscall.EINTR && part.Exposed {
		fs.mendPages(f.Handle, &part, missedPages)
	}
	if err == nil && !part.Mapped {
		fs.wrote(&r, f, &part)
	}
	if err == nil && sync {
		err = f.SyncWrite(r.ctx)
	}
	if !part.Mapped && (!f.direct || err != nil) {
		fs.forgetNotices(&r)
	}
	return uint32(len(data)), r.endChange(err)
}

// wrote readies the kernel's pages and size for the answer to a part.
func (fs *filesystem) wrote(r *request, f *openFile, part *client.Part) {
	if pick := leftByWrite(part, fs.mapsDirectFiles); pick != nil {
		if part.Cached {
			defer fs.mendPages(f.Handle, part, pick)
		} else {
			fs.mendPages(f.Handle, part, pick) // the padding must be gone before any answer may have the new size
		}
	}
	end := part.Offset + uint64(len(part.Data))
	fs.sizes.landed(r.inode)
	fs.extended(r.inode, end, f.direct)
	fs.sizes.written(r.inode, end, r.thread())
}

// mayBeMapped reports whether a map may have the page at the offset, or a later one.
// That takes a handle that reads, and a page that starts within the kernel's size.
func (fs *filesystem) mayBeMapped(inode paddock.Inode, offset uint64) (may bool) {
	pageStart := offset - offset%uint64(os.Getpagesize())
	fs.growth.update(inode, func(*paddedFile) { may = pageStart < fs.sizes.of(inode).most })
	return may
}

// Flush is close(2), of any of the descriptors that share the handle. Another thread may be in the middle of a write.
func (fs *filesystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if in.Fh == 0 {
		return fuse.OK // a visitor's
	}
	r := fs.begin(cancel, &in.InHeader)
	r.ctx.savesWrites = true
	if in.Pid != 0 {
		fs.client.Between(r.inode, in.Pid)
	}
	f := fs.files.get(in.Fh)
	f.lockCalls.closed(in.LockOwner)
	// An exit, an exec and dup2(2) also close descriptors, and return no error for that.
	listens := func() bool { return r.thread().IsIn(unix.SYS_CLOSE) }
	var err error
	// Each child of a process that has a map closes the file as it starts, and must not pay for a look at every page.
	if f.stores && f.MayHaveStores() && r.thread().MayBeIn(unix.SYS_CLOSE) {
		err = fs.takeAllUnsent(r.ctx, f.Handle)
	}
	return r.endChange(cmp.Or(err, f.FlushFor(r.ctx, listens), f.DropLocks(r.ctx, in.LockOwner)))
}

func (fs *filesystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.client.Between(r.inode, 0) // the kernel holds the inode's lock
	defer fs.serving(r.inode)()
	f := fs.files.get(in.Fh)
	err := cmp.Or(fs.takeAllUnsent(r.ctx, f.Handle), f.Sync(r.ctx))
	if err == nil {
		err = fs.dropMissedPages(&r)
	}
	if err == nil {
		f.PagesSettled()
	}
	return r.endChange(err)
}

func (fs *filesystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	r.findFsetid()
	fs.client.Between(r.inode, 0) // the kernel holds the inode's lock
	defer fs.forgetNotices(&r)
	fs.sizes.landed(r.inode)
	defer fs.sizes.resizing(r.inode)()
	f, end := fs.files.get(in.Fh), in.Offset+in.Length
	if in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 {
		return r.endChange(fs.allocate(&r, f, in))
	}
	newSpace := fs.newSpace(r.ctx, r.inode, end)
	err := fs.allocate(&r, f, in)
	if err == nil {
		fs.extended(r.inode, end, false)
		fs.allocated(r.inode, newSpace, end, r.thread())
	}
	return r.endChange(err)
}

// allocate keeps a memory map from writing back the old bytes of a hole.
func (fs *filesystem) allocate(r *request, f *openFile, in *fuse.FallocateIn) error {
	if in.Mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) == 0 {
		return f.Allocate(r.ctx, r.caller, in.Mode, in.Offset, in.Length)
	}
	cleared, err := f.Clearing(r.ctx, in.Offset, in.Length)
	if err != nil {
		return err
	}
	defer cleared()
	if err := f.Allocate(r.ctx, r.caller, in.Mode, in.Offset, in.Length); err != nil {
		return err
	}
	return fs.takeStores(r)
}

// Lseek is asked only for SEEK_DATA and SEEK_HOLE.
func (fs *filesystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.client.Between(r.inode, 0) // the kernel holds the inode's lock
	defer fs.serving(r.inode)()
	err := fs.takeStores(&r)
	if err != nil {
		return r.end(err)
	}
	if f := fs.files.get(in.Fh); in.Whence == unix.SEEK_DATA {
		out.Offset, err = f.NextData(r.ctx, in.Offset)
	} else {
		out.Offset, err = f.NextHole(r.ctx, in.Offset)
	}
	return r.end(err)
}

func (fs *filesystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	f := fs.files.remove(in.Fh)
	if f == nil {
		return // a visitor's
	}
	if f.LeavesStalePages() {
		fs.reopen(f.Handle)
	}
	fs.sizes.closed(f.Inode())
	if f.reads {
		fs.growth.closed(f.Inode(), func() { fs.followed.Remove(f.Inode()) })
	}
	f.Release()
}
