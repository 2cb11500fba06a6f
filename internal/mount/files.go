package mount

import (
	"cmp"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/schema"
)

// An openFile is a client's handle, and how the kernel was told to treat it.
type openFile struct {
	*client.Handle
	direct bool
	padded bool // it reads through the page cache; see growth
	// lockedAt is the file's version when a lock was last taken through the handle.
	lockedAt atomic.Uint64
	// version is the file's when it was opened.
	version uint64
	synced  syncedCall
}

func (fs *filesystem) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.visitors.of(&in.InHeader) != nil {
		out.OpenFlags = fuse.FOPEN_NOFLUSH // and no handle
		return fuse.OK
	}
	if fs.refusesTwin(in.NodeId, proc.Thread(in.Pid)) {
		return stale
	}
	r := fs.begin(cancel, &in.InHeader)
	fs.retries.renew(r.thread())
	handle, err := fs.client.Open(r.ctx, r.caller, r.inode, int(in.Flags))
	if err == nil {
		if err = fs.awaitSize(r.ctx, handle.LastAttr()); err == nil {
			fs.opened(handle, in.Flags, out)
		} else {
			handle.Release()
		}
	}
	if in.Flags&syscall.O_TRUNC != 0 {
		return r.endChange(err)
	}
	return r.end(err)
}

func (fs *filesystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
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
	if heldBack := fs.tell(&attr); heldBack && flags&syscall.O_EXCL == 0 {
		if first || !fs.awaitCreatedSize(r, found) {
			handle.Release()
			return syscall.ESTALE
		}
		attr = handle.LastAttr()
		fs.tell(&attr)
	}
	fs.fillEntry(&out.EntryOut, &attr, at)
	fs.opened(handle, flags, &out.OpenOut)
	return nil
}

// opened chooses how the kernel treats a file.
//
// Most readers use the page cache. Writers bypass it, which saves a copy, and keeps
// the kernel from cutting writes at pages and from caching an append at the wrong offset.
// There are two exceptions. Only a cached O_SYNC write is followed by an FSYNC,
// which marks its end exactly. And before Linux 6.6 only cached files can be mapped shared.
func (fs *filesystem) opened(handle *client.Handle, flags uint32, out *fuse.OpenOut) {
	attr := handle.LastAttr()
	f := &openFile{Handle: handle, version: attr.Version}
	switch mode := flags & syscall.O_ACCMODE; {
	case mode == syscall.O_RDONLY:
		// A reader's close has nothing to do, unless it is to drop its process's locks.
		if !handle.MayBeLocked() {
			out.OpenFlags = fuse.FOPEN_NOFLUSH
		}
		if fs.mapsDirectFiles && (!fs.client.Caches() || !handle.Pristine() || fs.mayBeGrowing(&attr)) {
			out.OpenFlags, f.direct = out.OpenFlags|fuse.FOPEN_DIRECT_IO, true
		}
	case flags&syscall.O_DSYNC == 0 && (mode == syscall.O_WRONLY || fs.mapsDirectFiles):
		out.OpenFlags, f.direct = fuse.FOPEN_DIRECT_IO, true
	}
	if f.padded = !f.direct && flags&syscall.O_ACCMODE != syscall.O_WRONLY; f.padded {
		fs.growth.opened(handle)
	}
	fs.sizes.opened(attr.Inode)
	if fs.pages.keep(f) && (!endsWithinPage(attr.Size) || fs.mayPad(attr.Inode, attr.Size)) {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	out.Fh = fs.files.add(f)
}

// mayBeGrowing picks the files whose readers bypass the page cache, which is slow to follow them (see growth).
// The more often a file has changed, the longer it must lie still to be taken as finished.
func (fs *filesystem) mayBeGrowing(attr *api.Attr) bool {
	const longestSeconds = 60
	return !client.IsPutInPlace(attr) && fs.client.Age(attr.Mtime) < time.Duration(min(attr.Version+1, longestSeconds))*time.Second
}

func (fs *filesystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	r := fs.begin(cancel, &in.InHeader)
	var n int
	var err error
	if f := fs.files.get(in.Fh); in.ReadFlags&fuse.READ_LOCKOWNER != 0 { // only a direct read names an owner
		n, err = f.ReadAt(r.ctx, buffer[:in.Size], in.Offset)
	} else {
		n, err = fs.readPages(r.ctx, f.Handle, buffer[:in.Size], in.Offset)
	}
	if err != nil {
		return nil, r.end(err) // given any result, go-fuse may report that result's status in place of ours
	}
	return fuse.ReadResultData(buffer[:n]), r.end(nil)
}

func (fs *filesystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	r := fs.begin(cancel, &in.InHeader)
	f := fs.files.get(in.Fh)
	part := client.Part{Data: data, Offset: in.Offset, Author: r.caller, Mapped: in.WriteFlags&fuse.WRITE_CACHE != 0}
	if !part.Mapped {
		part.Append = in.Flags&syscall.O_APPEND != 0
		part.Call = fs.callOf(proc.Thread(in.Pid), len(data), f.direct)
	}
	if part.Call != nil && (len(data) == maxPartBytes || !f.direct) {
		// A forced unmount makes the call return, though more of it was to come.
		part.Call.CutShort = fs.device.Severed
	}
	// pwritev2(2) can ask this of a direct file, and no FSYNC will follow.
	sync := f.direct && in.Flags&syscall.O_DSYNC != 0 && f.synced.endsWith(&part, proc.Thread(in.Pid))
	if sync {
		part.Call = nil
	}
	err := f.WritePart(r.ctx, part)
	if err == nil && !part.Mapped {
		fs.extended(r.inode, in.Offset+uint64(len(data)), f.direct)
		fs.sizes.written(r.inode, in.Offset+uint64(len(data)), r.thread())
	}
	if err == nil && sync {
		err = f.Sync(r.ctx)
	}
	return uint32(len(data)), r.endChange(err)
}

// Flush is close(2), of any of the descriptors that share the handle. Another thread may be in the middle of a write.
func (fs *filesystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	if in.Pid != 0 {
		fs.client.Between(r.inode, in.Pid)
	}
	f := fs.files.get(in.Fh)
	return r.endChange(cmp.Or(f.Flush(r.ctx), f.DropLocks(r.ctx, in.LockOwner)))
}

func (fs *filesystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.client.Between(r.inode, 0) // the kernel holds the inode's lock
	return r.endChange(fs.files.get(in.Fh).Sync(r.ctx))
}

func (fs *filesystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.client.Between(r.inode, 0) // the kernel holds the inode's lock
	defer fs.sizes.resizing(r.inode)()
	err := fs.files.get(in.Fh).Allocate(r.ctx, r.caller, in.Mode, in.Offset, in.Length)
	if err == nil && in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
		fs.extended(r.inode, in.Offset+in.Length, false)
	}
	return r.endChange(err)
}

// Lseek is asked only for SEEK_DATA and SEEK_HOLE.
func (fs *filesystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.client.Between(r.inode, 0) // the kernel holds the inode's lock
	var err error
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
	fs.pages.closed(f)
	fs.sizes.closed(f.Inode())
	if f.padded {
		fs.growth.closed(f.Inode())
	}
	f.Release()
}
