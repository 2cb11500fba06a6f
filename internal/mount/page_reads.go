package mount

import (
	"cmp"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
)

func (fs *filesystem) readPages(r *request, f *openFile, into []byte, offset uint64) (int, error) {
	if f.retired.Load() {
		return 0, errRetired
	}
	if fs.ending.Load() {
		return 0, syscall.ENOTCONN
	}
	defer fs.loads.Add(-1)
	if fs.loads.Add(1) > maxLoads && len(into) > syscall.Getpagesize() && !r.thread().AwaitsAnswer() {
		return 0, syscall.EAGAIN
	}
	defer fs.follow(f.record)
	if f.stores && r.thread().IsSending() {
		fs.noteSender(r.inode, r.thread())
	}
	mayBeForMap := func() bool { return !f.record.IsReadBy(uint32(r.thread())) || r.thread().IsFaulting() }
	read := func() (int, error) {
		mayBeStoredTo := sync.OnceValue(func() bool { return fs.mayBeStoredTo(f) })
		if err := f.AdmitPages(r.ctx, mayBeForMap, mayBeStoredTo); err != nil {
			return 0, err
		}
		if err := f.IntendStores(r.ctx, mayBeStoredTo); err != nil {
			return 0, err
		}
		if attr := f.LastAttr(); attr.Mapped && mayBeForMap() {
			f.record.NoteOthersStores()
			fs.noteMapper(r.thread())
			f.noteLoader(r.thread())
		}
		return f.ReadPages(r.ctx, into, offset)
	}
	n, err := r.outlastOutage(func() (int, error) { return f.record.Load(r.ctx, uint32(r.thread()), offset, into, read) })
	if err != nil {
		return 0, err
	}
	fs.catchUpWith(r.ctx, f)
	return n, cmp.Or(f.MayRead(r.ctx, r.caller), f.MayLoad(), fs.checkLoadForCopy(r, f, offset))
}

// outlastOutage repeats the load of a page fault. An outage takes the pages of running programs, and must not kill them with SIGBUS, however long it lasts.
func (r *request) outlastOutage(load func() (int, error)) (int, error) {
	for {
		began := time.Now()
		n, err := load()
		if !paddock.Transient(err) || time.Since(began) < r.fs.client.Patience() || r.ctx.Err() != nil || !r.thread().IsFaulting() {
			return n, err
		}
	}
}

// beforeCachedRead publishes the appends that a read(2) of pages would get. It has locked none when it asks for the size.
func (fs *filesystem) beforeCachedRead(r *request, f *openFile) error {
	if !f.HasAppends() {
		return nil
	}
	call, err := fs.callIn(r)
	if err != nil {
		return err
	}
	if read, seen := r.thread().Read(call, uint64(r.inode)); seen {
		return f.PublishAppends(r.ctx, read.Start+read.Length())
	}
	return nil
}

// readsUnderDelegation reports whether a direct read must wait for the unpublished writes of other nodes.
//
// A database tells them through a map of one file, and with no call, that it has written a second. So while a
// mount has a map that can be stored to, its writes through O_RDWR take the delegation, and its reads do not lag.
// Nor do they while it has a map that another node stores to.
func (fs *filesystem) readsUnderDelegation(r *request, f *openFile) (bool, error) {
	if ordered := fs.inodes.SharesMemory() && !f.scans; !ordered || f.stores {
		return ordered, nil
	}
	attr, err := fs.client.GetAttr(r.ctx, r.inode)
	return attr.Writer != 0, err
}

// isScanners reports whether fanotify is opening the file for a listener, such as an on-access scanner.
//
// No map tells a scanner what to read. And it must not wait for a delegation, since a recall's own opens of the file wait for its verdict.
func isScanners(r *request) bool {
	return r.asker().Call().IsRead() && r.asker().Stack().ReadsFanotify()
}

// readDirect leaves no memory map of the file behind what it has read.
func (fs *filesystem) readDirect(r *request, f *openFile, into []byte, offset uint64) (n int, err error) {
	defer r.outsideWrites()
	f.record.NoteDirectRead()
	if err := cmp.Or(f.Err(), f.record.TakeStores(r.ctx, offset, offset+uint64(len(into)))); err != nil {
		return 0, err
	}
	delegated, err := fs.readsUnderDelegation(r, f)
	if err != nil {
		return 0, err
	}
	if delegated {
		if err := f.PublishAppends(r.ctx, offset+uint64(len(into))); err != nil {
			return 0, err
		}
		err = f.record.Hold(r.ctx, func() (err error) {
			n, err = f.ReadDelegated(r.ctx, into, offset)
			return err
		})
	} else {
		n, err = f.ReadAt(r.ctx, into, offset)
	}
	if err == nil {
		err = cmp.Or(f.record.Extend(r.ctx), f.MayRead(r.ctx, r.caller))
	}
	return n, err
}
