package mount

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// stragglerPause lets the look-ups arrive that found a directory just before it was pinned or parked.
	stragglerPause = 10 * time.Millisecond
	// sweepEvery is how often a parked directory is checked for having been removed.
	sweepEvery = time.Second

	// errTryAgain is a failure of a look-up after which every kernel keeps the name.
	errTryAgain = syscall.EINTR
)

// submounts keeps what is mounted on or beneath a directory. Such a directory is a bearer.
//
// The kernel checks a name by looking it up again, under no lock. If that fails or finds another
// node, it detaches those mounts in every namespace, and writes then reach what they covered. So:
//
//   - While this mount renames a bearer, both names are pinned. See pins.
//   - A bearer that another mount has moved is parked in the lobby, mounts and all. If that was not done before
//     a look-up met it, that call is asked to try again. The kernel fetches it from there when a look-up finds it under any name.
//   - Any other failure to find a bearer is given as ENOMEM, on kernels that would drop its name for it.
//
// None of this is done for other directories, since each departs from the truth for a moment.
type submounts struct {
	mounts proc.Mounts
	// parked has each node that may still be in the lobby.
	parked sync.Map

	covers covers
}

// keepsFailedNames reports whether the kernel is known to drop a name only for ENOENT and ESTALE. Older ones keep it only for EINTR and ENOMEM.
var keepsFailedNames = sync.OnceValue(func() bool {
	var system unix.Utsname
	var major, minor int
	unix.Uname(&system)
	fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	return major > 7 || major == 7 && minor >= 3
})

// refuseLobby fails a program's look-up of the lobby, or in it, without detaching what is parked there.
func refuseLobby() fuse.Status {
	if keepsFailedNames() {
		return fuse.Status(syscall.ENAMETOOLONG)
	}
	return fuse.Status(syscall.ENOMEM)
}

// isBearer reports whether any of the directories is one, or is about to be.
func (fs *filesystem) isBearer(dirs ...dentry.Alias) bool {
	return fs.nodes.Search(dirs, fs.bears) || slices.ContainsFunc(dirs, fs.nodes.Expects)
}

// bears reports whether anything is mounted on or beneath any of the places.
func (fs *filesystem) bears(places ...dentry.Place) bool {
	var paths []string
	for _, at := range places {
		if parent, known := fs.nodes.Path(at.Parent); known {
			paths = append(paths, parent+"/"+at.Name)
		}
	}
	return len(paths) > 0 && fs.submounts.mounts.Beneath(fs.number, paths...)
}

func (fs *filesystem) pathTo(at dentry.Place) string {
	parent, _ := fs.nodes.Path(at.Parent)
	return filepath.Join(fs.wayTo(parent), at.Name)
}

// touch has the kernel look up a path.
func touch(path string) error {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// parkMoved parks the bearers that have left a directory. It is for a step into that, when the caller has yet to take its lock or pick a name, and so need not be failed.
// It may miss one that has only just become a bearer, unless its entry has been recalled.
func (fs *filesystem) parkMoved(r *request, node uint64, dir *client.Answer) {
	names := fs.dirLoans.TakeRecalled(r.inode, node)
	if dir.Partial && (dentry.IsRoot(node) || fs.nodes.Get(node).Branched) || !dir.Partial && fs.nodes.MayHaveLostChild(node, dir.Ctime) {
		names = append(names, fs.bearersIn(node)...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		had := fs.nodes.At(dentry.Place{Parent: node, Name: name})
		if had.ID == 0 || had.Pinned {
			continue
		}
		found, err := fs.client.Walk(r.ctx, r.caller, r.inode, name)
		hasLeft := errors.Is(err, syscall.ENOENT) || err == nil && found.Inode != had.Inode
		if hasLeft && !fs.nodes.Get(had.ID).Pinned && fs.isLivingBearer(r.ctx, had) {
			fs.park(had)
		}
	}
}

// bearersIn returns the names in a directory that had something mounted on or beneath them at a recent look.
func (fs *filesystem) bearersIn(node uint64) (names []string) {
	mounts := fs.submounts.mounts.Lately(fs.number)
	if len(mounts) == 0 {
		return nil
	}
	path, _ := fs.nodes.Path(node)
	for _, covered := range mounts {
		if rest, beneath := strings.CutPrefix(covered, path+"/"); beneath {
			name, _, _ := strings.Cut(rest, "/")
			names = append(names, name)
		}
	}
	return names
}

// spareBearers returns the failure that must take the place of a look-up's outcome, if any.
func (fs *filesystem) spareBearers(r *request, at dentry.Place, had dentry.Alias, found paddock.Inode, err error) error {
	if fs.underWay(moveKey{kind: fetching, at: at}) != nil && r.asker().IsIn(unix.SYS_RENAMEAT2) {
		return errTryAgain
	}
	var failure error
	if had.Inode != found && had.ID != 0 {
		failure = fs.spareMissing(r, at, had, err)
	}
	if had.Inode != found && failure == nil && !fs.nodes.IsOutside(at.Parent) {
		failure = fs.spareFound(r, at, found)
	}
	if had.ID == 0 && failure == nil {
		failure = fs.spareStray(r, at, found)
	}
	if fs.isParking(fs.nodes.At(at)) || fs.nodes.LeftSince(at, fs.pickedAfter(r, at)) {
		return errTryAgain // it may be the check of a name that has gone to the lobby, and the answer would follow it there
	}
	return failure
}

// spareStray is for a look-up of a name that a bearer has lately had. Only the mount table can say that it has left.
func (fs *filesystem) spareStray(r *request, at dentry.Place, found paddock.Inode) error {
	dir := fs.nodes.Stray(at)
	if dir.ID == 0 || dir.Inode == found || !dir.Roams {
		return nil
	}
	if fs.bears(at) {
		fs.park(dir)
		return errTryAgain
	}
	if fs.isParking(dir) || fs.nodes.Miss(at).After(fs.pickedAfter(r, at)) {
		return errTryAgain
	}
	return nil
}

// pickedAfter returns a time before which the kernel cannot have picked the name that a look-up checks.
func (fs *filesystem) pickedAfter(r *request, at dentry.Place) time.Time {
	stepped := fs.trails.Of(r.thread()).SteppedAt
	if lent := fs.dirLoans.Of(r.inode, at.Parent).Since; lent.After(stepped) {
		return lent // its last step may not have been heard
	}
	if !stepped.IsZero() {
		return stepped
	}
	return r.ctx.began
}

// spareFound is for a look-up that may have found a bearer in a new place.
func (fs *filesystem) spareFound(r *request, at dentry.Place, found paddock.Inode) error {
	if dir := fs.nodes.LatestOf(found); dir.ID != 0 && dir.Place != at && fs.isRemovedBearer(r.ctx, dir) {
		fs.nodes.Update(dir.ID, fs.nodes.Unlist) // it is back from the trash, and its mounts went with its old name
	}
	switch dir := fs.nodes.Elsewhere(found, at); {
	case dir.ID == 0:
	case fs.isParking(dir) || fs.isBearer(dir):
		fs.park(dir)
		fs.awaitParking(dir, at.Parent)
	default:
		fs.nodes.StopRoaming(dir)
	}
	if dir := fs.nodes.LatestOf(found); dir.Roams && dir.Place != at {
		fs.expectBearer(r, at.Parent)
	}
	if dir := fs.nodes.LatestOf(found); dir.Roams && dir.Place.Parent == dentry.LobbyNode && !fs.isParking(dir) {
		fs.setAside(dir, at.Parent, asideLooks) // if that fails, the caller's own look-up may yet move it
	}
	dir := fs.nodes.LatestOf(found)
	unparked := fs.isParking(dir)
	if (unparked || dir.Roams && dir.Place != at) && r.asker().MayBeIn(unix.SYS_RENAMEAT2) {
		fs.fetch(at)
	}
	if unparked {
		return errTryAgain
	}
	return nil
}

// expectBearer is for a look-up that is about to move a directory that has submounts, and so give its new ancestors submounts too.
//
// If one of those has moved, a look-up may just then be told that it has gone, and the kernel would detach the mounts that have arrived by the time that it acts.
// So one side marks the directories and then looks for such look-ups, and the other notes its look-up and then looks for the mark.
func (fs *filesystem) expectBearer(r *request, parent uint64) {
	above := fs.nodes.Expect(parent)
	deadline := time.Now().Add(asidePatience)
	for _, walker := range fs.trails.Threads() {
		seen := fs.trails.Of(walker).Latest
		missed := func(dir dentry.Alias) bool {
			return seen.Inode != dir.Inode && (seen.At == dir.Place || seen.At == dir.Former)
		}
		if walker != r.thread() && time.Since(seen.When) < dentry.StepLasts && slices.ContainsFunc(above, missed) {
			fs.awaitThread(walker, deadline, func() bool { return fs.trails.Of(walker).Latest != seen })
		}
	}
}

// fetch starts to bring a bearer to its new place. A rename between directories cannot, since it holds the lock that the kernel needs for that.
func (fs *filesystem) fetch(at dentry.Place) {
	walk := func() error { return touch(fs.pathTo(at)) }
	fs.relocate(&move{try: func() error { return fs.device.AsOutsider(walk) }}, moveKey{kind: fetching, at: at})
}

// spareMissing is for a look-up that has not found the directory which the kernel had there.
func (fs *filesystem) spareMissing(r *request, at dentry.Place, had dentry.Alias, err error) error {
	switch now := fs.nodes.Get(had.ID); {
	case err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE):
		if !keepsFailedNames() && r.ctx.Err() == nil && fs.isBearer(had) {
			fs.log.Warn("a directory that has mounts beneath it could not be looked up", "inode", had.Inode, "error", err)
			return syscall.ENOMEM
		}
	case now.Roams && now.Place != at: // it was parked meanwhile
		return errTryAgain
	case fs.isParking(had) || fs.isLivingBearer(r.ctx, had):
		fs.park(had)
		return errTryAgain
	default:
		fs.nodes.Vacate(at, had.ID)
	}
	return nil
}

// isLivingBearer reports whether the directory is a bearer that has not been removed, or the kernel has one beneath it that was moved out in time.
func (fs *filesystem) isLivingBearer(ctx context.Context, dir dentry.Alias) bool {
	if fs.exists(ctx, dir) {
		return fs.isBearer(dir)
	}
	return dir.Branched && fs.isBearer(dir) &&
		slices.ContainsFunc(fs.nodes.Children(dir.ID), func(child dentry.Alias) bool { return fs.isLivingBearer(ctx, child) })
}

func (fs *filesystem) isRemovedBearer(ctx context.Context, dir dentry.Alias) bool {
	return !dir.HasNoName() && !dir.Pinned && !fs.isParking(dir) && !fs.exists(ctx, dir) && fs.isBearer(dir) && !fs.isLivingBearer(ctx, dir)
}

// exists is true in doubt, and false of a directory that has been in the trash since it was last found.
func (fs *filesystem) exists(ctx context.Context, dir dentry.Alias) bool {
	attr, err := fs.client.GetAttr(ctx, dir.Inode)
	return err == nil && attr.Links > 0 && attr.Serial == dir.Attr.Serial || err != nil && !errors.Is(err, syscall.ESTALE)
}

func (fs *filesystem) isParking(dir dentry.Alias) bool {
	return fs.underWay(moveKey{kind: parking, node: dir.ID}) != nil
}

// park has a visitor find the directory's node in the lobby, which the kernel takes for a move.
// It returns after the first try, since the lock that stopped it may be the caller's own.
func (fs *filesystem) park(dir dentry.Alias) {
	spot := dentry.SpotOf(dir.ID)
	seenTo := sync.OnceValue(func() bool { return fs.nodes.Get(dir.ID).Place != dir.Place }) // by another look-up
	m := &move{try: func() error {
		if seenTo() {
			return nil
		}
		fs.hearSteps(dir.Place.Parent)
		defer time.Sleep(stragglerPause)
		return fs.asVisitor(&visit{attr: func() (api.Attr, error) { return dir.Attr, nil }}, func() error { return touch(filepath.Join(fs.lobby(), spot.Name)) })
	}, end: func(err error) {
		if err != nil {
			fs.log.Warn("a directory has moved, and what is mounted beneath it cannot follow", "inode", dir.Inode, "error", err)
			fs.nodes.Vacate(dir.Place, dir.ID)
		} else if !seenTo() {
			fs.nodes.Parked(dir.ID, spot)
			fs.submounts.parked.Store(dir.ID, true)
		}
	}}
	select {
	case <-fs.relocate(m, moveKey{kind: parking, node: dir.ID}).tried:
	case <-time.After(lobbyPatience):
	}
}

// awaitParking waits for the further tries, unless the caller may hold the lock of its parent, and so those that they need.
func (fs *filesystem) awaitParking(dir dentry.Alias, parent uint64) {
	if !fs.isParking(dir) || fs.isLocked(parent) {
		return
	}
	for began := time.Now(); fs.isParking(dir) && time.Since(began) < lobbyPatience; {
		time.Sleep(lookPause)
	}
}

// sweepLobby detaches what is mounted beneath parked directories that have been removed.
// No name would ever fetch them, so neither they nor the filesystem could be unmounted.
func (fs *filesystem) sweepLobby(ctx context.Context) {
	for wait.For(ctx, sweepEvery) {
		fs.sweepCovers(ctx)
		for node := range fs.submounts.parked.Range {
			switch dir := fs.nodes.Get(node.(uint64)); {
			case dir.ID == 0:
				fs.submounts.parked.Delete(node)
			case dir.Place.Parent == dentry.LobbyNode && !fs.exists(ctx, dir) && !fs.isLivingBearer(ctx, dir) && fs.evict(dir.Place):
				fs.submounts.parked.Delete(node)
			}
		}
	}
}

// evict has a visitor find a name in the lobby gone, and reports whether it did.
func (fs *filesystem) evict(at dentry.Place) bool {
	gone := func() (api.Attr, error) { return api.Attr{}, syscall.ENOENT }
	return errors.Is(fs.asVisitor(&visit{attr: gone}, func() error { return touch(fs.pathTo(at)) }), syscall.ENOENT)
}
