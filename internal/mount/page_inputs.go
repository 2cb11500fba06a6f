package mount

import (
	"context"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/vfs"
)

// Files that lie still are read through the page cache, and stay there from one open to the next. vfs/inputs.go has the rules.

// openInput reports whether the new descriptor is of such a file, and whether the kernel's pages are good.
func (fs *filesystem) openInput(f *openFile, flags uint32) (is, keepPages bool) {
	if flags&(syscall.O_ACCMODE|syscall.O_DIRECT) != syscall.O_RDONLY || !f.IsInput() {
		return false, false
	}
	unheard := &unheardReads{fs: fs, inode: f.Inode(), state: f.ReadState(0), size: f.LastAttr().Size}
	if f.input, keepPages = f.record.OpenInput(unheard); f.input {
		f.ringMark.Store(&ringMark{state: unheard.state})
	}
	return f.input, keepPages
}

// statForRead answers the GETATTR with which a read begins. An input's attributes are lent again, so that the next reads make none.
func (fs *filesystem) statForRead(r *request, f *openFile) (client.Answer, error) {
	if f.input && f.record.Lends(f.LastAttr().Size) {
		if answer, err := fs.client.Stat(r.ctx, r.inode); err == nil && answer.AttrLasts > 0 && f.record.Lends(answer.Size) {
			return answer, nil
		}
	}
	attr, err := fs.statOpen(r, f)
	return client.Answer{Attr: attr}, err
}

// unheardReads implements vfs.Unheard, for the reads of an input in that state.
type unheardReads struct {
	fs    *filesystem
	inode paddock.Inode
	state client.ReadState
	size  uint64
}

func (u *unheardReads) AreOvertaken() bool {
	now, open := u.fs.client.ReadState(u.inode)
	return open && (!u.state.IsOfSameWrites(now) || u.fs.client.Writes(u.inode))
}

func (u *unheardReads) Find(ctx context.Context) (map[uint32]vfs.Read, error) {
	ctx, cancel := context.WithTimeout(ctx, u.fs.client.Patience())
	defer cancel()
	asleep, err := proc.AwaitPageReaders(ctx, proc.PossibleReaders(proc.File{Device: u.fs.number, Inode: uint64(u.inode)}))
	if err != nil {
		return nil, paddock.ErrUnavailable
	}
	found := map[uint32]vfs.Read{}
	for _, f := range u.fs.files.all() {
		if f.Inode() != u.inode || !f.reads {
			continue
		}
		for _, thread := range asleep {
			reads, _ := u.fs.threads.Reads(thread)
			if call, _, _ := thread.BlockedIn(); thread.MayReadPagesOf(call, uint64(u.inode)) {
				read := u.fs.newCachedRead(f, thread, reads, call.IsRead())
				read.state, read.size = u.state, u.size
				found[uint32(thread)] = read
			}
		}
		break
	}
	return found, nil
}
