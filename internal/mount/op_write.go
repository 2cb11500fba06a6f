package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

func (fs *filesystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.NodeId == probeNode {
		return writeProbe(in, data)
	}
	r := fs.begin(cancel, &in.InHeader)
	r.ctx.savesWrites = true
	f := fs.files.get(in.Fh)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		// The kernel would give an error to whoever next syncs the file, however much later, and without asking us.
		fs.writeBack(&r, f, in, data)
		return uint32(len(data)), r.endChange(nil)
	}
	if !f.direct && fs.ending.Load() { // it would leave a page that a map could store to
		f.RefuseWrite(r.ctx, &client.Part{Data: data, Offset: in.Offset, Append: in.Flags&syscall.O_APPEND != 0}, paddock.ErrUnavailable)
		return 0, r.endChange(syscall.ENOTCONN)
	}
	r.caller.LacksFsetid = in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0
	writer := r.asker()
	r.caller.IsGateway = func() bool { return writer.Program() == nfsServer }
	if f.direct { // any other holds pages that the visitor may need
		fs.acls.modes.await(r.ctx, in.NodeId)
	}
	err := fs.write(&r, f, in, data)
	if err == nil {
		err = fs.closeIfUnflushed(&r, f)
	}
	f.record.Answering()
	return uint32(len(data)), r.endChange(err)
}

func (fs *filesystem) write(r *request, f *openFile, in *fuse.WriteIn, data []byte) (err error) {
	call, err := fs.callIn(r)
	if err != nil {
		return err
	}
	part := client.Part{Data: data, Offset: in.Offset, Author: r.caller, Call: fs.callOf(f, r.thread(), call, len(data))}
	// Where calls cannot be told apart, one that follows a short part is all but certainly new.
	part.Counted = !f.wasFull.Swap(len(data) == maxPartBytes) && f.direct && !call.IsCounted()
	fs.endPagedCallBefore(f, &part)
	if !f.direct {
		part.MayHaveStores = func() bool { return (f.stores || f.OthersMayStore()) && fs.mayHaveStorableMap(f) }
	}
	if part.Append, err = appends(r, call, in.Flags); err == nil {
		err = fs.checkOffset(r, f, call, &part)
	}
	if part.Call != nil {
		part.Call.Length = lengthOf(r.thread(), call, uint64(r.inode), part.Offset, part.Append)
	}
	synced := in.Flags&syscall.O_DSYNC != 0
	if err == nil && f.direct && !f.synced.isUnderWay() && isCutByKill(r.asker(), call, len(data)) {
		return syscall.EINTR
	}
	last, next := f.unseen.Load(), (*unseenCall)(nil)
	if err == nil && part.Call != nil && (!call.IsCounted() || fs.hidesLength(r, f, call, &part, last, synced)) {
		next, err = fs.watchUnseen(r, f, call, &part, last, in, synced)
	}
	defer func() { f.supersede(last, next, r.thread(), err) }()
	if !f.direct && err == nil && next == nil {
		taken := fs.watchPaged(r, f, call, &part, synced)
		defer func() { taken(err) }()
	}
	rest, goesOn := f.followCopy(r.thread(), call, &part)
	if err == nil && part.Call != nil && part.Call.Stepwise {
		fs.watchCopy(r, f, call, &part, rest.end)
	}
	if goesOn {
		rest.fsyncFollows, synced = synced && !f.syncs && !f.direct, f.syncs
		defer func() {
			if err == nil {
				f.copies.Store(r.thread(), rest)
			}
		}()
	}
	part.Synced, synced = synced, synced && f.direct
	switch {
	case err != nil:
		return err
	case fs.device.Severed(): // the caller has moved on, so what /proc has just shown may be of its next call
		return syscall.ENOTCONN
	case !synced && f.direct && (f.synced.isUnderWay() || mayBeginRecord(call, &part)):
		return fs.takeWhole(r, f, call, part, false)
	case !synced:
		return f.take(r, part, !f.direct && in.Flags&syscall.O_DIRECT == 0)
	}
	if err := fs.takeWhole(r, f, call, part, true); err != nil {
		return err
	}
	fs.between(r.inode, 0)
	if err = f.SyncWrite(r.ctx); err != nil { // no FSYNC follows a direct write
		f.giveUp(r.thread(), call, &part, err)
	}
	return err
}

// take puts a part in the draft. Cached says that the kernel has put it in its pages.
func (f *openFile) take(r *request, part client.Part, cached bool) error {
	if cached {
		part.Exposed = f.record.MayShare(part.Offset, part.Offset+uint64(len(part.Data)))
		part.Counted = part.Counted && !part.Exposed
	}
	w := vfs.Write{Thread: uint32(r.thread()), Offset: part.Offset, Data: part.Data, Appends: part.Append, Cached: cached,
		Ordered: f.stores && r.fs.inodes.HasStorableMaps(), Copies: part.Call != nil && part.Call.Stepwise, Begun: f.Continues(&part) || f.Err() != nil}
	if !w.Begun {
		r.fs.between(r.inode, 0) // before any wait for a delegation, whose release may be waiting for that end
	}
	if cached && !r.fs.sparesGaps.Load() && (f.stores || f.OthersMayStore()) {
		w.Abandon = f.AbandonPages
	}
	take := func() error {
		part.Spread = part.Exposed && f.record.MayHaveSpread()
		return f.WritePart(r.ctx, part)
	}
	var err error
	if r.hidesFlags && !part.Append {
		err = f.takeUnlessAmbiguous(r, w, take)
	} else {
		err = f.record.Write(r.ctx, w, take)
	}
	if err != nil {
		f.RefuseWrite(r.ctx, &part, err) // as when its wait for a delegation has outlasted the patience
	}
	return f.ownError(err)
}

func (fs *filesystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	r.findFsetid()
	fs.between(r.inode, 0) // the kernel holds the inode's lock
	f, end := fs.files.get(in.Fh), in.Offset+in.Length
	change := vfs.Change{Thread: in.Pid, Resizes: true, Reaches: &end}
	if in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 {
		change.Reaches = new(uint64)
	}
	if in.Mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0 {
		change.DropFrom, change.DropTo = in.Offset, end
	}
	err := f.record.Change(r.ctx, change, func() (uint64, error) { return 0, f.Allocate(r.ctx, r.caller, in.Mode, in.Offset, in.Length) })
	return r.endChange(f.ownError(err))
}
