package mount

import (
	"cmp"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

func lockOf(in *fuse.LkIn) schema.Lock {
	return schema.Lock{Owner: in.Owner, Flock: in.LkFlags&fuse.LK_FLOCK != 0, Exclusive: in.Lk.Typ == syscall.F_WRLCK,
		First: in.Lk.Start, Last: in.Lk.End, PID: in.Lk.Pid}
}

func (fs *filesystem) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if v := fs.visitors.of(&in.InHeader); v != nil {
		if f := fs.files.get(in.Fh); f != nil {
			v.tested(f.Handle)
		}
		return fuse.EAGAIN
	}
	r := fs.begin(cancel, &in.InHeader)
	obstacle, err := fs.files.get(in.Fh).TestLock(r.ctx, lockOf(in))
	switch {
	case obstacle == nil:
		out.Lk = fuse.FileLock{Typ: syscall.F_UNLCK}
	case obstacle.Exclusive:
		out.Lk = fuse.FileLock{Typ: syscall.F_WRLCK, Start: obstacle.First, End: obstacle.Last, Pid: obstacle.PID}
	default:
		out.Lk = fuse.FileLock{Typ: syscall.F_RDLCK, Start: obstacle.First, End: obstacle.Last, Pid: obstacle.PID}
	}
	return r.end(err)
}

func (fs *filesystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.setLock(cancel, in, false)
}

// SetLkw stops waiting at any signal, as it would on a local disk. The kernel starts it again if the signal allows.
func (fs *filesystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.setLock(cancel, in, true)
}

func (fs *filesystem) setLock(cancel <-chan struct{}, in *fuse.LkIn, wait bool) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	if in.Pid != 0 {
		fs.between(r.inode, in.Pid)
	}
	f := fs.files.get(in.Fh)
	f.record.Heard(in.Pid)
	defer r.outsideWrites()
	if in.Lk.Typ != syscall.F_WRLCK { // a shared lock may take the place of an exclusive one
		f.NoteStores(f.record.TakeAllStores(r.ctx) == nil)
	}
	if in.Lk.Typ == syscall.F_UNLCK {
		fs.handBack(&r, f, false)
		f.record.NoteUnlock()
		return r.endChange(f.Unlock(r.ctx, lockOf(in)))
	}
	if in.LkFlags&fuse.LK_FLOCK == 0 {
		if call, _ := fs.callIn(&r); call.TakesOpenFileLock() || call.Number < 0 { // a wrong guess only makes rivals wait a moment
			f.ActsAs(in.Owner)
		}
	}
	var err error
	if wait {
		err = f.Lock(r.ctx, lockOf(in), cancel)
	} else {
		err = f.TryLock(r.ctx, lockOf(in))
	}
	if err == nil && in.LkFlags&fuse.LK_FLOCK == 0 && fs.lostItsDescriptor(&r, f, in.Owner) {
		err = cmp.Or[error](f.DropLocks(r.ctx, in.Owner), syscall.EBADF)
	}
	if err == nil {
		// The last holder's bytes must not hide behind the kernel's pages, or its size.
		_, _ = f.record.Show(r.ctx, 0, true) // the lock is taken, so the call can no longer fail
	}
	return r.endChange(err)
}

// lostItsDescriptor reports whether the descriptor of an fcntl(2) has ceased to be one of this open file during the call. The kernel then says EBADF,
// and drops the process's locks without telling us. Ask once the lock is taken: a later close will drop it by its FLUSH.
//
// So only an owner that has already closed some descriptor of the open file is in doubt. If its descriptor cannot be examined,
// the call is refused, which is at least true to what is held.
func (fs *filesystem) lostItsDescriptor(r *request, f *openFile, owner uint64) bool {
	if !f.lockCalls.mayHaveClosed(owner) {
		return false
	}
	call, _ := fs.callIn(r)
	if call.TakesOpenFileLock() {
		return false
	}
	d, open := r.thread().Descriptor(uint32(call.Args[0]))
	return call.Number < 0 || !open || d.File != (proc.File{Device: fs.number, Inode: uint64(r.inode)}) || fs.handleBehind(d) != f.Handle
}

// maxClosers bounds the owners that are remembered for one open file. Each child that inherits it is one.
const maxClosers = 1024

// lockCalls are the owners of locks that have closed a descriptor of one open file.
type lockCalls struct {
	mu     sync.Mutex
	owners []uint64
}

// closed must come before the owner's locks are dropped.
func (cs *lockCalls) closed(owner uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if len(cs.owners) < maxClosers && !slices.Contains(cs.owners, owner) {
		cs.owners = append(cs.owners, owner)
	}
}

func (cs *lockCalls) mayHaveClosed(owner uint64) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.owners) == maxClosers || slices.Contains(cs.owners, owner)
}
