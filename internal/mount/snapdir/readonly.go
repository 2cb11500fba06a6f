package snapdir

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// None of these may answer ENOSYS, after which the kernel would send the live filesystem no more requests of that kind.

func (fs *filesystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.SetAttr(cancel, in, out)
}

func (fs *filesystem) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.SetXAttr(cancel, in, name, value)
}

func (fs *filesystem) RemoveXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.RemoveXAttr(cancel, in, name)
}

func (fs *filesystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.Create(cancel, in, name, out)
}

func (fs *filesystem) Tmpfile(cancel <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.Tmpfile(cancel, in, out)
}

func (fs *filesystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.Mknod(cancel, in, name, out)
}

func (fs *filesystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.Mkdir(cancel, in, name, out)
}

func (fs *filesystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.Symlink(cancel, in, target, name, out)
}

func (fs *filesystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.EROFS
	}
	return fs.live.Unlink(cancel, in, name)
}

func (fs *filesystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	switch {
	case isOurs(in.NodeId):
		return fuse.EROFS
	case isOurs(in.Oldnodeid):
		return fuse.EXDEV
	}
	return fs.live.Link(cancel, in, name, out)
}

// mayChange refuses a change to a name in a snapshot, and to that of .snapshots.
func (fs *filesystem) mayChange(cancel <-chan struct{}, in *fuse.InHeader, dir uint64, name string) fuse.Status {
	isTop, status := fs.isTop(cancel, in, dir, name)
	if isTop || isOurs(dir) {
		return fuse.EROFS
	}
	return status
}

func (fs *filesystem) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if status := fs.mayChange(cancel, in, in.NodeId, name); !status.Ok() {
		return status
	}
	return fs.live.Rmdir(cancel, in, name)
}

func (fs *filesystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	status := fs.mayChange(cancel, &in.InHeader, in.NodeId, from)
	if status.Ok() {
		status = fs.mayChange(cancel, &in.InHeader, in.Newdir, to)
	}
	if !status.Ok() {
		return status
	}
	return fs.live.Rename(cancel, in, from, to)
}

func (fs *filesystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.OK
	}
	return fs.live.Flush(cancel, in)
}

func (fs *filesystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.OK
	}
	return fs.live.Fsync(cancel, in)
}

func (fs *filesystem) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if isOurs(in.NodeId) {
		return fuse.OK
	}
	return fs.live.FsyncDir(cancel, in)
}

// Nobody can have an exclusive lock, so every shared one is granted without being recorded.
func lockStatus(in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == syscall.F_WRLCK {
		return fuse.Status(syscall.ENOLCK)
	}
	return fuse.OK
}

func (fs *filesystem) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if isOurs(in.NodeId) {
		out.Lk.Typ = syscall.F_UNLCK
		return fuse.OK
	}
	return fs.live.GetLk(cancel, in, out)
}

func (fs *filesystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if isOurs(in.NodeId) {
		return lockStatus(in)
	}
	return fs.live.SetLk(cancel, in)
}

func (fs *filesystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if isOurs(in.NodeId) {
		return lockStatus(in)
	}
	return fs.live.SetLkw(cancel, in)
}
