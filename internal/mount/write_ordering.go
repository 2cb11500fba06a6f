package mount

import (
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A new name must not overtake the bytes that were written before it. Otherwise a file that is renamed
// into place before it is closed would read as empty on other nodes, and a crash would lose both versions.

// parallelPublications bounds the files that the rename of a directory publishes at once.
const parallelPublications = 32

// publishRenamed publishes whatever the rename will move, and returns the inode of its source.
func (fs *filesystem) publishRenamed(r *request, request *api.RenameRequest) (paddock.Inode, error) {
	source, isDir, err := fs.lookedUp(r, schema.Link{Dir: request.FromDir, Name: request.FromName})
	if err == nil {
		err = fs.publishMoved(r, source, isDir)
	}
	if err != nil || request.Flags&unix.RENAME_EXCHANGE == 0 {
		return source, err
	}
	target, isDir, err := fs.lookedUp(r, schema.Link{Dir: request.ToDir, Name: request.ToName})
	if err == nil {
		err = fs.publishMoved(r, target, isDir)
	}
	return source, err
}

func (fs *filesystem) publishMoved(r *request, inode paddock.Inode, isDir bool) error {
	if !isDir {
		return fs.publishLocked(r, inode)
	}
	files, err := fs.client.WrittenBeneath(r.ctx, inode)
	if err != nil {
		return err
	}
	var publications errgroup.Group
	publications.SetLimit(parallelPublications)
	for _, file := range files {
		publications.Go(func() error { return fs.publishFile(*r, file) })
	}
	return publications.Wait()
}

// lookedUp returns what has the name. The kernel has just asked that for the same thread, so it seldom takes a call.
func (fs *filesystem) lookedUp(r *request, name schema.Link) (_ paddock.Inode, isDir bool, _ error) {
	trail := fs.trails.Of(r.thread())
	for _, seen := range []dentry.Sighting{trail.Latest, trail.Source} {
		if seen.Name == name && seen.Inode != 0 && !fs.leases.Contradicts(name, seen.Inode) {
			return seen.Inode, seen.Kind == syscall.S_IFDIR, nil
		}
	}
	found, err := fs.client.Walk(r.ctx, r.caller, name.Dir, name.Name)
	return found.Inode, found.IsDir(), err
}

// publishLocked is for a file whose lock the kernel holds, so that no write is under way. It is about to get a name.
func (fs *filesystem) publishLocked(r *request, file paddock.Inode) error {
	fs.between(file, 0)
	return fs.publishFile(*r, file)
}

func (fs *filesystem) publishFile(r request, file paddock.Inode) error {
	r.inode = file
	if err := fs.takeStores(&r); err != nil {
		return err
	}
	if err := fs.client.Settle(r.ctx, file); err != nil || !fs.hasDoubted.Load() {
		return err
	}
	fs.settleDoubt(file) // which that publication may have raised
	return fs.client.Settle(r.ctx, file)
}

// closer is for a close that fails. An exit, an exec and dup2(2) also close descriptors, and return no error for that.
func (r *request) closer(f *openFile) client.Closer {
	if r.ctx.Err() != nil && areOutside(r.thread().Leader(), f.Authors()) {
		return client.StandsBy
	}
	if c := r.asker(); !c.IsExecuting() && c.IsIn(unix.SYS_CLOSE) {
		return client.Listens
	}
	return client.GoesOn
}

// areOutside reports whether there are threads, and each is known to live in another process.
func areOutside(process proc.Thread, threads []uint32) bool {
	return process != 0 && len(threads) > 0 && !slices.ContainsFunc(threads, func(number uint32) bool {
		thread := proc.Thread(number)
		its := thread.Leader()
		return number == 0 || its == 0 || its == process || thread.HasEnded()
	})
}
