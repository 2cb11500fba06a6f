package mount

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// covers keeps what is mounted on a file that another mount renames, as submounts does for directories.
//
// No look-up moves a file's name in the kernel. So a thread of the mount, a porter, renames it, and the mount answers that by itself.
// It takes the file to the name under which a look-up has found it, or to the lobby if one has missed it first.
// That look-up is asked to try again, since it may hold a lock that the rename needs.
type covers struct {
	mu sync.Mutex
	// names has where each file that the kernel holds was last found. files is its inverse.
	names map[paddock.Inode]place
	files map[place]paddock.Inode

	// carried has a *carriage under each of its two places, and under its porter's proc.Thread.
	carried sync.Map
	// parked has each file that may be in the lobby.
	parked sync.Map
}

type carriage struct {
	file     paddock.Inode
	from, to place
}

// put notes the file's name, or that it has none if that is the zero place. File 0 empties the place.
func (cs *covers) put(file paddock.Inode, at place) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.names == nil {
		cs.names, cs.files = map[paddock.Inode]place{}, map[place]paddock.Inode{}
	}
	delete(cs.files, cs.names[file])
	delete(cs.names, cs.files[at])
	delete(cs.files, at)
	delete(cs.names, file)
	if file != 0 && at != (place{}) {
		cs.names[file], cs.files[at] = at, file
	}
}

func (cs *covers) fileAt(at place) paddock.Inode {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.files[at]
}

func (cs *covers) nameOf(file paddock.Inode) (at place, known bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	at, known = cs.names[file]
	return at, known
}

// renamed follows a rename through this mount.
func (cs *covers) renamed(from, to place, flags uint32) {
	source, target := cs.fileAt(from), cs.fileAt(to)
	if cs.put(source, to); flags&unix.RENAME_EXCHANGE != 0 {
		cs.put(target, from)
	}
}

// spareCovers returns the failure that must take the place of a look-up's outcome, if any.
func (fs *filesystem) spareCovers(r *request, at place, found paddock.Inode, err error) error {
	if _, busy := fs.submounts.covers.carried.Load(at); busy {
		return errTryAgain
	}
	had := fs.submounts.covers.fileAt(at)
	if had == found || err != nil && !errors.Is(err, syscall.ENOENT) {
		return nil
	}
	if had != 0 && fs.wasCovered(at) && fs.exists(r.ctx, alias{inode: had}) && fs.bears(at) {
		return fs.carry(&carriage{had, at, place{lobbyNode, fmt.Sprint("file", uint64(had))}})
	}
	if from, known := fs.submounts.covers.nameOf(found); known && from != at && fs.hasLeftCover(r, found, from) {
		return fs.carry(&carriage{found, from, at})
	}
	return nil
}

// wasCovered goes by a recent look at the mount tables, since files are replaced too often for a new one.
func (fs *filesystem) wasCovered(at place) bool {
	parent, known := fs.nodes.path(at.parent)
	return known && slices.Contains(fs.submounts.mounts.Lately(fs.number), parent+"/"+at.name)
}

// hasLeftCover asks a server only about a covered name. The names of a hard link may be used in turn, so a recent look must do for those.
func (fs *filesystem) hasLeftCover(r *request, file paddock.Inode, from place) bool {
	if last, _ := fs.acls.recent.Peek(file); last.Links > 1 && !fs.wasCovered(from) || !fs.bears(from) {
		return false
	}
	if from.parent == lobbyNode {
		return true
	}
	there, err := fs.client.Walk(r.ctx, r.caller, fs.nodes.inode(from.parent), from.name)
	return err == nil && there.Inode != file || errors.Is(err, syscall.ENOENT)
}

// carry returns errTryAgain once the porter is done, or waits for a lock. It returns nil if the file cannot be moved.
func (fs *filesystem) carry(c *carriage) error {
	if _, busy := fs.submounts.covers.carried.LoadOrStore(c.from, c); busy {
		return errTryAgain
	}
	fs.submounts.covers.carried.Store(c.to, c)
	end := sync.OnceFunc(func() {
		fs.submounts.covers.carried.Delete(c.to)
		time.AfterFunc(stragglerPause, func() { fs.submounts.covers.carried.CompareAndDelete(c.from, c) })
	})
	err := fs.attempt(lockedLooks, fs.echoing(func() error {
		defer end()
		porter := proc.Self()
		fs.submounts.covers.carried.Store(porter, c)
		defer fs.submounts.covers.carried.Delete(porter)
		err := fs.renameCovered(fs.pathTo(c.from), fs.pathTo(c.to))
		if err != nil {
			fs.log.Warn("a file was renamed, and what is mounted on it cannot follow", "inode", c.file, "error", err)
			fs.submounts.covers.put(0, c.from)
		}
		return err
	}))
	if err == errLocked {
		time.Sleep(stragglerPause) // it may only be waiting for its unmount
	} else if end(); err != nil {
		return nil
	}
	return errTryAgain
}

// renameCovered leaves its thread in an empty mount namespace, since the kernel renames nothing that is covered in the caller's.
func (fs *filesystem) renameCovered(from, to string) error {
	var dirs [2]int
	for i, path := range []string{from, to} {
		fd, err := unix.Open(filepath.Dir(path), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		if held := heldAttr(fd); unix.Mkdev(held.Dev_major, held.Dev_minor) != fs.number {
			return errElsewhere
		}
		dirs[i] = fd
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	if err := unix.Unmount("/", unix.MNT_DETACH); err != nil {
		return err
	}
	return unix.Renameat(dirs[0], filepath.Base(from), dirs[1], filepath.Base(to))
}

// carriageOf returns nil unless the request is a porter's.
func (cs *covers) carriageOf(in *fuse.InHeader) *carriage {
	found, _ := cs.carried.Load(proc.Thread(in.Pid))
	c, _ := found.(*carriage)
	return c
}

// lookUpCarried shows a porter the kernel's own tree.
func (fs *filesystem) lookUpCarried(r *request, c *carriage, at place, out *fuse.EntryOut) error {
	switch at {
	case c.to:
		return syscall.ENOENT
	case place{fuse.FUSE_ROOT_ID, lobbyName}:
		out.NodeId, out.Attr = lobbyNode, lobbyAttr()
		return nil
	case c.from:
		attr, err := fs.client.GetAttr(r.ctx, c.file)
		if err != nil {
			return errTryAgain
		}
		fs.tell(&attr)
		fs.fillEntry(r, out, &attr, at)
		return nil
	}
	return fs.echo(fs.nodes.at(at), out)
}

// arrive answers a porter's rename.
func (cs *covers) arrive(c *carriage) {
	if cs.put(c.file, c.to); c.to.parent == lobbyNode {
		cs.parked.Store(c.file, true)
	}
}

// sweepCovers is sweepLobby's work for files.
func (fs *filesystem) sweepCovers(ctx context.Context) {
	for key := range fs.submounts.covers.parked.Range {
		file := alias{inode: key.(paddock.Inode)}
		file.place, _ = fs.submounts.covers.nameOf(file.inode)
		if file.place.parent != lobbyNode || !fs.exists(ctx, file) && fs.evict(file) {
			fs.submounts.covers.parked.Delete(key)
		}
	}
}
