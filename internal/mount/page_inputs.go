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
//
// A sendfile(2) sees one state only if the mount hears of its steps (page_splices.go). So reads go unheard only where splices do anyway.
// Before Linux 6.6 an input's reads are heard, and it only keeps its pages and its delegation. On other kernels it is read directly.

// largeInputBytes is the size from which a file is worth its delegation at its first open.
const largeInputBytes = 4 << 20

// openInput reports whether the new descriptor is of an input.
func (fs *filesystem) openInput(r *request, f *openFile, flags uint32) bool {
	if flags&(syscall.O_ACCMODE|syscall.O_DIRECT) != syscall.O_RDONLY {
		return false
	}
	if !fs.mapsDirectFiles {
		return f.IsInput() && f.record.OpenInput(r.ctx, nil)
	}
	if !fs.splicesUnasked.Load() || !fs.seesPageReads.Load() || f.LastAttr().Size < largeInputBytes && !f.record.IsWorthCaching() || !f.IsInput() {
		return false
	}
	f.WantRecord()
	f.ringMark.Store(&ringMark{state: f.ReadState(0)})
	return f.record.OpenInput(r.ctx, func() func(context.Context) (map[uint32]vfs.Read, error) {
		state, size := f.ReadState(0), f.LastAttr().Size
		return func(context.Context) (map[uint32]vfs.Read, error) { return fs.findReads(f, state, size) }
	})
}

// statForRead answers the GETATTR with which a read or a seek begins. An input's attributes are lent again, so that the next reads make none.
func (fs *filesystem) statForRead(r *request, f *openFile) (client.Answer, error) {
	if f.input && fs.mapsDirectFiles {
		if answer, _ := fs.client.CachedStat(r.inode); answer.AttrLasts > 0 && f.record.Lend(answer.Size) {
			return answer, nil
		}
	}
	attr, err := fs.statOpen(r, f)
	return client.Answer{Attr: attr}, err
}

// findReads looks at every thread of the machine, since any may have been given a descriptor.
func (fs *filesystem) findReads(f *openFile, state client.ReadState, size uint64) (map[uint32]vfs.Read, error) {
	inode := uint64(f.Inode())
	asleep, settled := fs.pageReaders.Of(proc.File{Device: fs.number, Inode: inode}, fs.client.Patience())
	if !settled {
		return nil, paddock.ErrUnavailable
	}
	found := map[uint32]vfs.Read{}
	for _, thread := range asleep {
		reads, _ := fs.threads.Reads(thread)
		if call, _, _ := thread.BlockedIn(); thread.MayReadPagesOf(call, inode) {
			read := fs.newCachedRead(f, thread, reads, call.IsRead())
			read.state, read.size = state, size
			found[uint32(thread)] = read
		}
	}
	return found, nil
}

// isKeptInput reports whether the kernel should go on caching a file that nobody uses, for the sake of its pages. The mount would hear of its deletion.
func (fs *filesystem) isKeptInput(node uint64) (kept bool) {
	if fs.inodes.Lingers(paddock.Inode(node)) {
		_, kept = fs.client.CachedRecord(paddock.Inode(node))
	}
	return kept
}
