package mount

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// The kernel answers access(2) and chdir(2) by itself, and allows root everything. It first asks for the attributes,
// so where root is squashed that request fails if the servers would refuse what the call asks about.
//
// The same request comes for each directory on the way, and from an overlay for its lower file.
// The mount tells these apart by following the caller's path itself.
//
// An older kernel drops a name whose look-up is refused, with whatever is mounted on it. So there the step before that look-up is refused.

// checkSquashedAccess leaves alone a request that an overlay makes as its mounter, for another user's call.
func (fs *filesystem) checkSquashedAccess(r *request, attr *api.Attr) error {
	if !fs.client.SquashesRoot() || r.caller.UID != 0 && r.caller.GID != 0 || fs.isOwn(r.thread()) ||
		fs.client.May(r.caller, attr, access.Read|access.Write|access.Execute) == nil {
		return nil
	}
	call := r.asker().CallThatChecks()
	want := call.AsksAccess()
	steps := attr.IsDir() && (call.ChangesDirectory() || !keepsFailedNames() && r.asker().Stack().Steps())
	if steps {
		want = access.Search
	}
	refusal := fs.client.May(r.caller, attr, want)
	if refusal == nil || !r.asker().HasUser(r.caller.UID) {
		return nil
	}
	if steps {
		return refusal // each step needs the same permission as the last
	}
	switch err := fs.attempt(lockedLooks, func() error { return fs.leadsTo(r.thread(), call, attr.Inode) }); {
	case err == errLocked, err != nil && attr.IsDir(): // the lock is the caller's, within an overlay's look-up
		return nil
	case err == errElsewhere && want&access.Write != 0: // an overlay writes to a copy
		return fs.client.May(r.caller, attr, want&^access.Write|access.Read)
	}
	return refusal
}

var errElsewhere = errors.New("the path leads to another filesystem")

// leadsTo returns nil if the path of the caller's access(2) ends at the inode.
func (fs *filesystem) leadsTo(caller proc.Thread, call proc.Call, inode paddock.Inode) error {
	end, err := fs.inodeOf(caller.AccessTarget(call))
	if err == nil && end != inode {
		return unix.ESTALE
	}
	return err
}

// inodeOf is for the outcome of an open, whose descriptor it closes.
func (fs *filesystem) inodeOf(fd int, err error) (paddock.Inode, error) {
	end, err := fs.statOf(fd, err)
	return paddock.Inode(end.Ino), err
}

// statOf is inodeOf, and also gives the number of the mount, from Linux 5.8.
func (fs *filesystem) statOf(fd int, err error) (end unix.Statx_t, _ error) {
	if err != nil {
		return end, err
	}
	defer unix.Close(fd)
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_MNT_ID, &end); err != nil {
		return unix.Statx_t{}, err
	}
	if unix.Mkdev(end.Dev_major, end.Dev_minor) != fs.number {
		return unix.Statx_t{}, errElsewhere
	}
	return end, nil
}
