package mount

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// stragglerPause lets the look-ups arrive that found a directory just before it was pinned or parked.
	stragglerPause = 10 * time.Millisecond
	// parkingPatience bounds the tries, each of which fails if a lock that it needs is taken.
	parkingPatience = 30 * time.Second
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
	// parking has a channel for each node that is on its way to the lobby. It is closed after the first try.
	parking sync.Map
	// fetching has each place to which the mount is itself bringing a parked node.
	fetching sync.Map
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
func (fs *filesystem) isBearer(dirs ...alias) bool {
	return fs.nodes.search(dirs, fs.bears) || slices.ContainsFunc(dirs, fs.nodes.expects)
}

// bears reports whether anything is mounted on or beneath any of the places.
func (fs *filesystem) bears(places ...place) bool {
	var paths []string
	for _, at := range places {
		if parent, known := fs.nodes.path(at.parent); known {
			paths = append(paths, parent+"/"+at.name)
		}
	}
	return len(paths) > 0 && fs.submounts.mounts.Beneath(fs.number, paths...)
}

func (fs *filesystem) pathTo(at place) string {
	parent, _ := fs.nodes.path(at.parent)
	return filepath.Join(fs.wayTo(parent), at.name)
}

// touch has the kernel look up a path.
func touch(path string) error {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// parkMoved parks the bearers that have left a directory which has changed. It is for a step into that, when the
// caller has yet to take its lock or pick a name, and so need not be failed. It may miss one that has only just become a bearer.
func (fs *filesystem) parkMoved(r *request, node uint64, dir *client.Answer) {
	if dir.Partial || !fs.nodes.mayHaveLostChild(node, dir.Ctime) {
		return
	}
	path, _ := fs.nodes.path(node)
	checked := map[string]bool{}
	for _, covered := range fs.submounts.mounts.Lately(fs.number) {
		rest, beneath := strings.CutPrefix(covered, path+"/")
		name, _, _ := strings.Cut(rest, "/")
		had := fs.nodes.at(place{node, name})
		if !beneath || had.id == 0 || had.pinned || checked[name] {
			continue
		}
		checked[name] = true
		found, err := fs.client.Walk(r.ctx, r.caller, r.inode, name)
		hasLeft := errors.Is(err, syscall.ENOENT) || err == nil && found.Inode != had.inode
		if hasLeft && !fs.nodes.get(had.id).pinned && fs.isLivingBearer(r.ctx, had) {
			fs.park(had)
		}
	}
}

// spareBearers returns the failure that must take the place of a look-up's outcome, if any.
func (fs *filesystem) spareBearers(r *request, at place, had alias, found paddock.Inode, err error) error {
	if _, fetching := fs.submounts.fetching.Load(at); fetching && r.thread().IsIn(unix.SYS_RENAMEAT2) {
		return errTryAgain
	}
	var failure error
	if had.inode != found && had.id != 0 {
		failure = fs.spareMissing(r, at, had, err)
	}
	if had.inode != found && failure == nil {
		failure = fs.spareFound(r, at, found)
	}
	if had.id == 0 && failure == nil {
		failure = fs.spareStray(r, at, found)
	}
	if fs.isParking(fs.nodes.at(at)) || fs.nodes.leftSince(at, fs.pickedAfter(r, at)) {
		return errTryAgain // it may be the check of a name that has gone to the lobby, and the answer would follow it there
	}
	return failure
}

// spareStray is for a look-up of a name that a bearer has lately had. Only the mount table can say that it has left.
func (fs *filesystem) spareStray(r *request, at place, found paddock.Inode) error {
	dir := fs.nodes.stray(at)
	if dir.id == 0 || dir.inode == found || !dir.roams {
		return nil
	}
	if fs.bears(at) {
		fs.park(dir)
		return errTryAgain
	}
	if fs.isParking(dir) || fs.nodes.miss(at).After(fs.pickedAfter(r, at)) {
		return errTryAgain
	}
	return nil
}

// pickedAfter returns a time before which the kernel cannot have picked the name that a look-up checks.
func (fs *filesystem) pickedAfter(r *request, at place) time.Time {
	stepped := fs.trails.of(r.thread()).steppedAt
	if lent := fs.dirLoans.of(r.inode, at.parent).since; lent.After(stepped) {
		return lent // its last step may not have been heard
	}
	if !stepped.IsZero() {
		return stepped
	}
	return r.ctx.began
}

// spareFound is for a look-up that may have found a bearer in a new place.
func (fs *filesystem) spareFound(r *request, at place, found paddock.Inode) error {
	if dir := fs.nodes.latestOf(found); dir.id != 0 && dir.place != at && fs.isRemovedBearer(r.ctx, dir) {
		fs.nodes.update(dir.id, fs.nodes.unlist) // it is back from the trash, and its mounts went with its old name
	}
	switch dir := fs.nodes.elsewhere(found, at); {
	case dir.id == 0:
	case fs.isParking(dir) || fs.isBearer(dir):
		fs.park(dir)
		fs.awaitParking(dir, at.parent)
	default:
		fs.nodes.stopRoaming(dir)
	}
	if dir := fs.nodes.latestOf(found); dir.roams && dir.place != at {
		fs.expectBearer(r, at.parent)
	}
	if dir := fs.nodes.latestOf(found); dir.roams && dir.place.parent == lobbyNode && !fs.isParking(dir) {
		fs.setAside(dir, at.parent, asideLooks) // if that fails, the caller's own look-up may yet move it
	}
	dir := fs.nodes.latestOf(found)
	parking := fs.isParking(dir)
	if (parking || dir.roams && dir.place != at) && r.thread().MayBeIn(unix.SYS_RENAMEAT2) {
		fs.fetch(at)
	}
	if parking {
		return errTryAgain
	}
	return nil
}

// fetch starts to bring a bearer to its new place. A rename between directories cannot, since it holds the lock that the kernel needs for that.
func (fs *filesystem) fetch(at place) {
	if _, begun := fs.submounts.fetching.LoadOrStore(at, true); begun {
		return
	}
	go func() {
		defer fs.submounts.fetching.Delete(at)
		for began := time.Now(); time.Since(began) < parkingPatience; time.Sleep(stragglerPause) {
			err := fs.device.AsOutsider(func() error { return touch(fs.pathTo(at)) })
			if !errors.Is(err, syscall.ESTALE) && !errors.Is(err, errTryAgain) {
				return
			}
		}
	}()
}

// spareMissing is for a look-up that has not found the directory which the kernel had there.
func (fs *filesystem) spareMissing(r *request, at place, had alias, err error) error {
	switch now := fs.nodes.get(had.id); {
	case err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE):
		if !keepsFailedNames() && r.ctx.Err() == nil && fs.isBearer(had) {
			fs.log.Warn("a directory that has mounts beneath it could not be looked up", "inode", had.inode, "error", err)
			return syscall.ENOMEM
		}
	case now.roams && now.place != at: // it was parked meanwhile
		return errTryAgain
	case fs.isParking(had) || fs.isLivingBearer(r.ctx, had):
		fs.park(had)
		return errTryAgain
	default:
		fs.nodes.vacate(at, had.id)
	}
	return nil
}

// isLivingBearer reports whether the directory is a bearer that has not been removed, or the kernel has one beneath it that was moved out in time.
func (fs *filesystem) isLivingBearer(ctx context.Context, dir alias) bool {
	if fs.exists(ctx, dir) {
		return fs.isBearer(dir)
	}
	return dir.branched && fs.isBearer(dir) &&
		slices.ContainsFunc(fs.nodes.children(dir.id), func(child alias) bool { return fs.isLivingBearer(ctx, child) })
}

func (fs *filesystem) isRemovedBearer(ctx context.Context, dir alias) bool {
	return !dir.vacated && !dir.pinned && !fs.isParking(dir) && !fs.exists(ctx, dir) && fs.isBearer(dir) && !fs.isLivingBearer(ctx, dir)
}

// exists is true in doubt, and false of a directory that has been in the trash since it was last found.
func (fs *filesystem) exists(ctx context.Context, dir alias) bool {
	attr, err := fs.client.GetAttr(ctx, dir.inode)
	return err == nil && attr.Links > 0 && attr.Serial == dir.attr.Serial || err != nil && !errors.Is(err, syscall.ESTALE)
}

func (fs *filesystem) isParking(dir alias) bool {
	_, parking := fs.submounts.parking.Load(dir.id)
	return parking
}

// park returns after the first try, since the lock that stopped it may be the caller's own.
func (fs *filesystem) park(dir alias) {
	tried, begun := fs.submounts.parking.LoadOrStore(dir.id, make(chan struct{}))
	if !begun {
		go fs.moveToLobby(dir, sync.OnceFunc(func() { close(tried.(chan struct{})) }))
	}
	select {
	case <-tried.(chan struct{}):
	case <-time.After(lobbyPatience):
	}
}

// awaitParking waits for the further tries, unless the caller may hold the lock of its parent, and so those that they need.
func (fs *filesystem) awaitParking(dir alias, parent uint64) {
	if !fs.isParking(dir) || fs.isLocked(parent) {
		return
	}
	for began := time.Now(); fs.isParking(dir) && time.Since(began) < lobbyPatience; {
		time.Sleep(lookPause)
	}
}

// moveToLobby has a visitor find the directory's node in the lobby, which the kernel takes for a move.
func (fs *filesystem) moveToLobby(dir alias, tried func()) {
	defer tried()
	defer fs.submounts.parking.Delete(dir.id)
	if fs.nodes.get(dir.id).place != dir.place {
		return // another look-up has seen to it
	}
	fs.hearSteps(dir.place.parent)
	spot := spotOf(dir.id)
	for began := time.Now(); ; tried() {
		err := fs.asVisitor(&visit{attr: func() (api.Attr, error) { return dir.attr, nil }},
			func() error { return touch(filepath.Join(fs.lobby(), spot.name)) })
		time.Sleep(stragglerPause)
		switch {
		case err == nil:
			fs.nodes.parked(dir.id, spot)
			fs.submounts.parked.Store(dir.id, true)
			return
		case !errors.Is(err, syscall.ESTALE) || time.Since(began) > parkingPatience:
			fs.log.Warn("a directory has moved, and what is mounted beneath it cannot follow", "inode", dir.inode, "error", err)
			fs.nodes.vacate(dir.place, dir.id)
			return
		}
	}
}

// sweepLobby detaches what is mounted beneath parked directories that have been removed.
// No name would ever fetch them, so neither they nor the filesystem could be unmounted.
func (fs *filesystem) sweepLobby(ctx context.Context) {
	for wait.For(ctx, sweepEvery) {
		fs.sweepCovers(ctx)
		for node := range fs.submounts.parked.Range {
			switch dir := fs.nodes.get(node.(uint64)); {
			case dir.id == 0:
				fs.submounts.parked.Delete(node)
			case dir.place.parent == lobbyNode && !fs.exists(ctx, dir) && !fs.isLivingBearer(ctx, dir) && fs.evict(dir.place):
				fs.submounts.parked.Delete(node)
			}
		}
	}
}

// evict has a visitor find a name in the lobby gone, and reports whether it did.
func (fs *filesystem) evict(at place) bool {
	gone := func() (api.Attr, error) { return api.Attr{}, syscall.ENOENT }
	return errors.Is(fs.asVisitor(&visit{attr: gone}, func() error { return touch(fs.pathTo(at)) }), syscall.ENOENT)
}

func spotOf(node uint64) place { return place{lobbyNode, strconv.FormatUint(node, 10)} }

// parkedNode returns the node that a name in the lobby stands for, or 0.
func parkedNode(name string) uint64 {
	if node, _ := strconv.ParseUint(name, 10, 64); isAlias(node) {
		return node
	}
	return 0
}
