package mount

import (
	"context"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

const (
	// preferredIOBytes sizes the buffers of stdio and the like. Each write is a trip through the kernel.
	preferredIOBytes = 128 << 10
	blockBytes       = 4 << 10
	// There is no table of inodes to run out of, but programs expect a figure.
	freeInodes = 1 << 40
	// slowStat is how long a stat waits for its size before the mount looks at what its caller is doing.
	slowStat = 20 * time.Millisecond
)

func (fs *filesystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if in.NodeId == lobbyNode {
		out.Attr = lobbyAttr()
		return fuse.OK
	}
	if v := fs.visitors.of(&in.InHeader); v != nil && in.NodeId != fuse.FUSE_ROOT_ID {
		return fs.statVisited(v, &out.Attr)
	}
	if root, held := fs.heldRoots.Load(in.Pid); held && in.NodeId == fuse.FUSE_ROOT_ID {
		out.Attr = root.(fuse.Attr)
		return fuse.OK
	}
	r := fs.begin(cancel, &in.InHeader)
	var answer client.Answer
	var err error
	// The kernel names a handle when it asks for the sake of a read or a seek, and not for fstat(2).
	if f := fs.files.get(in.Fh()); f != nil {
		answer.Attr, err = fs.statOpen(&r, f)
		if err == nil {
			err = f.MayRead(r.ctx, r.caller) // the read may find its pages, and ask us nothing more
		}
	} else {
		answer, err = fs.stat(&r)
		answer.Attr, err = fs.holds.outlast(r.inode, answer.Attr, err)
		answer.Attr, err = fs.nodes.outlast(in.NodeId, answer.Attr, err)
	}
	if err == nil {
		err = fs.checkSquashedAccess(&r, &answer.Attr)
	}
	if err == nil && isDir(in.NodeId) {
		fs.step(&r, &in.InHeader, &answer.Attr)
	}
	fillAttr(&out.Attr, &answer.Attr)
	if fs.linked.looksUnlinked(&answer.Attr) && r.thread().IsIn(unix.SYS_LINKAT) {
		out.Nlink, answer.AttrLasts = out.Nlink+1, 0
	}
	status := r.end(err)
	if r.prompt() && !isTwin(in.NodeId) { // a recall would not reach a twin
		out.SetTimeout(fs.loans.make(answer.AttrLasts))
	}
	return status
}

// stat returns attributes once the kernel can be trusted with their size.
//
// The kernel also asks in order to check a permission, and for some calls it then holds a lock that the
// wait may need (see route). Those calls show no size, so they get the one that is held back.
func (fs *filesystem) stat(r *request) (client.Answer, error) {
	fs.publishForWriter(r)
	answer, err := fs.client.Stat(r.ctx, r.inode)
	if err != nil || answer.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return answer, err
	}
	fs.spareLockHolder(r, &answer.Attr)
	ctx, cancel := context.WithTimeout(context.Background(), fs.client.Patience())
	defer cancel()
	ready := make(chan error, 1)
	go func(attr api.Attr) { ready <- fs.readySize(ctx, attr) }(answer.Attr)
	for slow := time.After(slowStat); ; {
		select {
		case err := <-ready:
			return answer, err
		case <-slow:
			if call, _ := r.thread().AwaitBlocked(); call.ChecksUnderLock() {
				answer.AttrLasts = 0
				fs.tell(&answer.Attr)
				return answer, nil
			}
		case <-ctx.Done():
			return answer, paddock.ErrUnavailable
		case <-r.ctx.Done():
			return answer, paddock.ErrUnavailable
		}
	}
}

// publishForWriter publishes a file if the thread that asks about it made its latest write.
// A publication gives the file new times. Git notes those that it sees between its last write and its close.
func (fs *filesystem) publishForWriter(r *request) {
	if !fs.client.Writes(r.inode) || fs.sizes.of(r.inode).writer != r.thread() {
		return
	}
	fs.client.Between(r.inode, uint32(r.thread())) // it may hold the file's lock, which a probe would wait for
	fs.client.Publish(r.ctx, r.inode)
}

// statOpen is stat for a read of pages or a seek to the end. A seek holds the file's
// lock, and a write may follow it, so an error is better than a size that is held back.
func (fs *filesystem) statOpen(r *request, f *openFile) (attr api.Attr, err error) {
	if f.direct {
		attr, err = fs.client.GetAttr(r.ctx, r.inode)
	} else {
		attr, err = f.Attr(r.ctx)
	}
	if err != nil {
		return attr, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, fs.client.Patience())
	defer cancel()
	if fs.sizes.isBeyondChange(&attr) && r.thread().MayBeIn(unix.SYS_LSEEK) {
		fs.sizes.landed(r.inode)
	}
	if err = fs.readySize(ctx, attr); err == nil && f.direct {
		fs.lowerSize(f.Handle) // the kernel ignores this reply if another overtakes it, and seeks by the size that it has
	}
	return attr, err
}

// readySize returns once the kernel holds neither a size nor pages that are older than the attributes.
func (fs *filesystem) readySize(ctx context.Context, attr api.Attr) error {
	for waits := 1; ; waits++ {
		fs.awaitChange(ctx, &attr)
		if err := fs.awaitSize(ctx, attr); err != nil {
			return err
		}
		if err := fs.catchUp(ctx, &attr); err != nil || fs.tellReady(&attr, waits == maxChangeWaits && ctx.Err() == nil) {
			return err
		}
		if ctx.Err() != nil {
			return paddock.ErrUnavailable
		}
	}
}

func (fs *filesystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !isAlias(in.NodeId) {
		fs.sizes.landed(paddock.Inode(in.NodeId))
	}
	if fs.visitors.of(&in.InHeader) != nil {
		fs.client.Between(fs.nodes.inode(in.NodeId), 0)
		return fuse.Status(errLockTaken)
	}
	if fs.refusesTwin(in.NodeId, proc.Thread(in.Pid)) {
		return stale
	}
	r := fs.begin(cancel, &in.InHeader)
	r.noteFsetid(in)
	request := api.SetAttrRequest{Inode: r.inode, Set: fields(in.Valid), Mode: in.Mode, UID: in.Owner.Uid, GID: in.Owner.Gid,
		Size: in.Size, Atime: joinTime(in.Atime, in.Atimensec), Mtime: joinTime(in.Mtime, in.Mtimensec)}
	fs.client.Between(r.inode, 0) // the kernel holds the inode's lock
	defer fs.passTurn(&r, request.Set)
	var newSpace uint64
	if request.Set&api.SetSize != 0 {
		defer fs.sizes.resizing(r.inode)()
		newSpace = fs.newSpace(r.ctx, r.inode, in.Size)
	} else if err := fs.takeStores(&r); err != nil { // or they would later undo the time or the mode
		return r.end(err)
	}
	var attr api.Attr
	var err error
	if f := fs.files.get(in.Fh); f != nil && request.Set&api.SetSize != 0 {
		attr, err = fs.truncate(&r, f, request)
	} else {
		attr, err = fs.client.SetAttr(r.ctx, r.caller, request)
	}
	if err == nil && request.Set&api.SetSize != 0 {
		fs.allocated(r.inode, newSpace, in.Size, r.thread())
		fs.extended(r.inode, in.Size, false)
		attr.Size = min(attr.Size, in.Size) // it may have grown again, but the kernel must discard the pages that were cut off
	} else if err == nil {
		fs.raiseBeforeChange(r.inode)
	}
	if err == nil {
		fs.holds.update(&attr)
	}
	fs.tellChanged(&attr, r.thread(), request.Set&api.SetSize != 0)
	if err == nil && request.Set&api.SetSize == 0 {
		fs.raiseToReply(&attr, fs.insist)
	}
	fillAttr(&out.Attr, &attr)
	return r.endChange(err)
}

func fields(valid uint32) (set api.Field) {
	for _, pair := range []struct {
		bit          uint32
		field, voids api.Field
	}{
		{fuse.FATTR_MODE, api.SetMode, 0},
		{fuse.FATTR_UID, api.SetUID, 0},
		{fuse.FATTR_GID, api.SetGID, 0},
		{fuse.FATTR_SIZE, api.SetSize, 0},
		{fuse.FATTR_ATIME, api.SetAtime, 0},
		{fuse.FATTR_MTIME, api.SetMtime, 0},
		{fuse.FATTR_ATIME_NOW, api.SetAtimeNow, api.SetAtime},
		{fuse.FATTR_MTIME_NOW, api.SetMtimeNow, api.SetMtime},
	} {
		if valid&pair.bit != 0 {
			set = set&^pair.voids | pair.field
		}
	}
	return set
}

func (fs *filesystem) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	r := fs.begin(cancel, in)
	space, err := fs.client.Space(r.ctx)
	if err == nil {
		unit := blockBytes * uint64(max(space.Copies, 1))
		free := (space.CapacityBytes - min(space.UsedBytes, space.CapacityBytes)) / unit
		*out = fuse.StatfsOut{Blocks: space.CapacityBytes / unit, Bfree: free, Bavail: free,
			Files: freeInodes, Ffree: freeInodes, Bsize: blockBytes, Frsize: blockBytes, NameLen: namespace.MaxNameBytes}
	}
	return r.end(err)
}

func fillAttr(out *fuse.Attr, attr *api.Attr) {
	*out = fuse.Attr{Ino: uint64(attr.Inode), Size: attr.Size, Blocks: (attr.Allocated + 511) / 512, Blksize: preferredIOBytes,
		Mode: attr.Mode, Nlink: attr.Links, Owner: fuse.Owner{Uid: attr.UID, Gid: attr.GID}, Rdev: attr.Rdev}
	out.Atime, out.Atimensec = splitTime(attr.Atime)
	out.Mtime, out.Mtimensec = splitTime(attr.Mtime)
	out.Ctime, out.Ctimensec = splitTime(attr.Ctime)
}

// FUSE carries signed seconds in an unsigned field.
func splitTime(nanoseconds int64) (uint64, uint32) {
	t := time.Unix(0, nanoseconds)
	return uint64(t.Unix()), uint32(t.Nanosecond())
}

// joinTime clamps to the years 1678 to 2262.
func joinTime(seconds uint64, nanoseconds uint32) int64 {
	const limit = math.MaxInt64/int64(time.Second) - 1
	return min(max(int64(seconds), -limit), limit)*int64(time.Second) + int64(nanoseconds)
}
