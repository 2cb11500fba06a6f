package mount

import (
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

const (
	blockBytes = 4 << 10
	// There is no table of inodes to run out of, but programs expect a figure.
	freeInodes = 1 << 40
)

func (fs *filesystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if in.NodeId == dentry.LobbyNode {
		fs.showStack(&in.InHeader)
		out.Attr = lobbyAttr()
		return fuse.OK
	}
	if v := fs.visitors.of(&in.InHeader); v != nil && v.top != nil && !v.ofRoot && uint64(fs.nodes.Inode(in.NodeId)) == v.top.Ino {
		out.Attr = *v.top
		return fuse.OK
	} else if v != nil && (!dentry.IsRoot(in.NodeId) || v.ofRoot) {
		return fs.statVisited(v, &out.Attr)
	}
	r := fs.begin(cancel, &in.InHeader)
	if err := fs.inner.admit(&r); err != nil {
		return r.end(err)
	}
	fs.leases.Heard(r.thread())
	if err := fs.passLeases(&r, in.NodeId); err != nil {
		return r.end(err)
	}
	var answer client.Answer
	var err error
	// The kernel names a handle when it asks for the sake of a read or a seek, and not for fstat(2).
	if f := fs.files.get(in.Fh()); f != nil {
		answer, err = fs.statForRead(&r, f)
		if err == nil {
			err = f.MayRead(r.ctx, r.caller) // the read may find its pages, and ask us nothing more
		}
	} else {
		answer, err = fs.stat(&r, in.NodeId)
		answer.Attr, err = fs.outlastCreate(&r, answer.Attr, err)
		answer.Attr, err = fs.holds.outlast(r.inode, answer.Attr, err)
		answer.Attr, err = fs.nodes.Outlast(in.NodeId, answer.Attr, err)
	}
	if err == nil {
		err = fs.settleMode(&r, in, &answer.Attr)
	}
	if err == nil {
		err = fs.checkSquashedAccess(&r, &answer.Attr)
	}
	if err == nil && dentry.IsDir(in.NodeId) {
		err = fs.keepInPlace(&r, in.NodeId, answer.Attr)
	}
	if err == nil && dentry.IsDir(in.NodeId) {
		fs.step(&r, &in.InHeader, &answer)
		fs.lendDir(in.NodeId, &answer)
	}
	fs.acls.note(&answer.Attr, r.ctx.began)
	fillAttr(&out.Attr, &answer.Attr)
	fs.foldACL(&r, in, &answer.Attr, &out.Attr)
	if fs.linked.looksUnlinked(&answer.Attr) && r.asker().IsIn(unix.SYS_LINKAT) {
		out.Nlink, answer.AttrLasts = out.Nlink+1, 0
	}
	status := r.end(err)
	if r.prompt() && !dentry.IsTwin(in.NodeId) { // a recall would not reach a twin
		out.SetTimeout(fs.attrLasts(&answer))
	}
	return status
}

// stat returns attributes once the kernel has their size.
func (fs *filesystem) stat(r *request, node uint64) (client.Answer, error) {
	if dentry.IsDir(node) {
		return fs.statDir(r)
	}
	defer r.outsideWrites()
	fs.publishForWriter(r)
	answer, err := fs.statUnlessJustCreated(r)
	if err != nil || answer.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return answer, err
	}
	file := fs.inodes.Use(r.inode)
	defer file.Done()
	// The kernel passes on a reply that it ignores. A check of permissions would go by what it held before.
	if size, shrunk := file.HasShrunkUnseen(answer.Size); shrunk && r.asker().IsInStat() {
		kernel{fs}.Expire(r.inode)
		answer.Size, answer.AttrLasts = size, 0
		return answer, nil
	}
	if file.IsChanging(answer.Size) && r.asker().HoldsFileLock() {
		file.Locked()
	}
	size, err := file.Stat(r.ctx, uint32(r.thread()), answer.Size)
	if size != answer.Size || file.HasCachedReads() {
		answer.Size, answer.AttrLasts = size, 0
	}
	if !file.ShunsDrops() {
		return answer, err
	}
	if r.asker().IsInStat() {
		kernel{fs}.Expire(r.inode)
	} else if held := file.HeldMtime(answer.Mtime); held != answer.Mtime && r.asker().Stack().ChecksPermission() {
		answer.Mtime, answer.AttrLasts = held, 0
	}
	return answer, err
}

// publishForWriter publishes a file if the thread that asks about it made its latest write.
// A publication gives the file new times. Git notes those that it sees between its last write and its close.
func (fs *filesystem) publishForWriter(r *request) {
	if !fs.client.Writes(r.inode) {
		return
	}
	file := fs.inodes.Use(r.inode)
	defer file.Done()
	if file.Writer() == uint32(r.thread()) {
		fs.between(r.inode, uint32(r.thread())) // it may hold the file's lock, which a probe would wait for
		fs.client.Publish(r.ctx, r.inode)
	}
}

// statOpen is stat for a read of pages or a seek to the end. Those go by the kernel's size, whatever the reply says.
func (fs *filesystem) statOpen(r *request, f *openFile) (attr api.Attr, err error) {
	defer r.outsideWrites()
	if !f.direct {
		if err := fs.beforeCachedRead(r, f); err != nil {
			return attr, err
		}
		if attr, err = f.Attr(r.ctx); err == nil {
			attr.Size, err = fs.settleFor(r, f)
		}
	} else if attr, err = fs.client.GetAttr(r.ctx, r.inode); err == nil {
		attr.Size, err = f.record.Show(r.ctx, attr.Size, true)
	}
	attr.Mtime = f.record.HeldMtime(attr.Mtime)
	return attr, err
}

func (fs *filesystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if v := fs.visitors.of(&in.InHeader); v != nil {
		v.locked()
		return fuse.Status(errLockTaken)
	}
	fs.between(fs.nodes.Inode(in.NodeId), 0) // the kernel holds the inode's lock
	if fs.refusesTwin(in.NodeId, proc.Thread(in.Pid)) {
		return stale
	}
	r := fs.begin(cancel, &in.InHeader)
	r.noteFsetid(in)
	request := api.SetAttrRequest{Inode: r.inode, Set: fields(in.Valid), Mode: in.Mode, UID: in.Owner.Uid, GID: in.Owner.Gid,
		Size: in.Size, Atime: joinTime(in.Atime, in.Atimensec), Mtime: joinTime(in.Mtime, in.Mtimensec)}
	if err := fs.unfold(&r, &request); err != nil {
		return r.endChange(err)
	}
	var attr api.Attr
	var err error
	if dentry.IsDir(in.NodeId) {
		attr, err = fs.client.SetAttr(r.ctx, r.caller, request)
	} else {
		attr, err = fs.setFileAttr(&r, fs.files.get(in.Fh), request)
	}
	if err == nil {
		fs.holds.update(&attr)
		fs.acls.modes.set(in.NodeId, &attr)
	}
	fillAttr(&out.Attr, &attr)
	return r.endChange(err)
}

// setFileAttr is given the descriptor that the call was made through, if any.
func (fs *filesystem) setFileAttr(r *request, f *openFile, request api.SetAttrRequest) (api.Attr, error) {
	if request.Set&api.SetSize != 0 && request.Size == 0 {
		if err := fs.checkEmptyingForCopy(r, r.inode); err != nil {
			return api.Attr{}, err
		}
	}
	apply := func() (api.Attr, error) { return fs.client.SetAttr(r.ctx, r.caller, request) }
	switch {
	case request.Set&api.SetSize == 0: // earlier stores to a map would later undo the time or the mode
		return fs.change(r, r.inode, vfs.Change{DropTo: math.MaxInt64}, apply)
	case f != nil && fs.mayBeRollback(r, f, request.Size):
		apply = func() (api.Attr, error) { return fs.refuseRollback(r, request.Size) }
	case f != nil:
		apply = func() (api.Attr, error) { return f.SetAttr(r.ctx, r.caller, request) }
	}
	attr, err := fs.change(r, r.inode, vfs.Change{Resizes: true}, apply)
	return attr, f.ownError(err)
}

// change makes one whose reply has the file's attributes.
func (fs *filesystem) change(r *request, inode paddock.Inode, c vfs.Change, apply func() (api.Attr, error)) (attr api.Attr, err error) {
	file := fs.inodes.Use(inode)
	defer file.Done()
	c.Thread = uint32(r.thread())
	err = file.Change(r.ctx, c, func() (_ uint64, err error) {
		attr, err = apply()
		return attr.Size, err
	})
	return attr, err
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
	if fs.visitors.of(in) != nil { // for a watch, which needs none of the numbers
		*out = fuse.StatfsOut{}
		return fuse.OK
	}
	r := fs.begin(cancel, in)
	if by := r.asker(); by.MayBeIn(unix.SYS_MOUNT) || by.IsIn(unix.SYS_FSCONFIG) || by.Stack().IsOverlays() { // which asks this of each layer as it is mounted
		fs.stopLeasing("an overlay")
	}
	space, err := fs.client.Space(r.ctx)
	var limits *api.LimitsReply
	if err == nil {
		limits, err = fs.client.Limits(r.ctx, r.inode)
	}
	if err == nil {
		unit := blockBytes * uint64(max(space.Copies, 1))
		free := (space.CapacityBytes - min(space.UsedBytes, space.CapacityBytes)) / unit
		*out = fuse.StatfsOut{Blocks: space.CapacityBytes / unit, Bfree: free, Bavail: free,
			Files: freeInodes, Ffree: freeInodes, Bsize: blockBytes, Frsize: blockBytes, NameLen: namespace.MaxNameBytes}
		applyLimits(out, limits)
	}
	return r.end(err)
}

func fillAttr(out *fuse.Attr, attr *api.Attr) {
	*out = fuse.Attr{Ino: uint64(attr.Inode), Size: attr.Size, Blocks: (attr.Allocated + attr.Reserved + 511) / 512, Blksize: client.BlockBytes,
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
