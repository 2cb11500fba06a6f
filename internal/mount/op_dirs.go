package mount

import (
	"cmp"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/vfs"
	"github.com/paddockfs/paddock/internal/wait"
)

// closePatience is how long the open of a directory waits for the close of its other node.
const closePatience = 2 * time.Second

// An openDir takes one request at a time.
type openDir struct {
	*client.Dir
	mu sync.Mutex
	// began is when it was last read from its start.
	began time.Time
	// given has the offsets after the entries of the last reply that had any. The first of those entries has the number givenFrom.
	given     []uint64
	givenFrom uint64
}

func (fs *filesystem) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	fs.noticeNFSServer(&r)
	for second := fs.retries.underWay(r.thread()); !fs.nodes.Open(in.NodeId); {
		// ESTALE has the kernel check the name again, which can bring back the node that is open. A second try can only wait for its close.
		if !second || time.Since(r.ctx.began) > closePatience || !wait.For(r.ctx, lookPause) {
			return r.end(unix.ESTALE)
		}
	}
	dir, err := fs.client.OpenDir(r.ctx, r.caller, r.inode)
	if err == nil {
		open, inode := &openDir{Dir: dir, began: time.Now()}, r.inode
		fs.listings.open(inode)
		fs.forgetAttributes(r.ctx, in.NodeId) // and that it has no ACL; see acls
		dir.Omit = func(name string) bool { return fs.listings.cameAfter(inode, name, open.began) }
		out.Fh = fs.dirs.add(open)
	} else {
		fs.nodes.Close(in.NodeId)
	}
	return r.end(err)
}

func (fs *filesystem) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	dir := fs.dirs.get(in.Fh)
	dir.mu.Lock()
	defer dir.mu.Unlock()
	if in.Offset == 0 {
		dir.began, dir.given = time.Now(), nil
	}
	number, err := dir.seek(r.ctx, in.Offset)
	if err != nil {
		return r.end(err)
	}
	entries, err := dir.Read(r.ctx, number)
	var given []uint64
	for _, entry := range entries {
		offset := offsetAfter(entry.Name)
		if !out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Ino: uint64(entry.Inode), Mode: entry.Type, Off: offset}) {
			break
		}
		listedNames.Add(offset, entry.Name)
		given = append(given, offset)
	}
	if len(given) > 0 {
		dir.given, dir.givenFrom = given, number
	}
	fs.noteListed(&r, entries[:len(given)])
	dir.Gave(number, len(given))
	return r.end(err)
}

// FsyncDir has nothing to do for a directory, as a change to one is durable when it returns.
func (fs *filesystem) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if in.Fh != fusedev.WholeFilesystem && in.Fh != fusedev.Unmounting {
		return fuse.OK
	}
	if in.Fh == fusedev.Unmounting {
		fs.destroyed.Store(true)
	}
	r := fs.begin(cancel, &in.InHeader)
	if in.Fh == fusedev.WholeFilesystem && r.asker().MayBeIn(unix.SYS_SYNCFS) {
		return r.endChange(fs.syncAll(r.ctx))
	}
	answered := fs.forEachWritten(func(file *vfs.File) error { return file.AwaitAnswered(r.ctx) })
	return r.endChange(cmp.Or(answered, fs.client.FlushAll(r.ctx))) // sync(2) and umount(2) tell of no error, so they must not use up the report of a loss
}

func (fs *filesystem) ReleaseDir(in *fuse.ReleaseIn) {
	if dir := fs.dirs.remove(in.Fh); dir != nil {
		fs.nodes.Close(in.NodeId)
		dir.mu.Lock()
		defer dir.mu.Unlock()
		dir.Close()
		fs.listings.close(dir.Inode())
	}
}
