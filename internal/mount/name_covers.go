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
	"github.com/paddockfs/paddock/internal/api"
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
	// restores has each of those files' api.Attr.Restores, as of then.
	restores map[paddock.Inode]uint32

	// carried has a *carriage under each of its two places, and under its porter's proc.Thread.
	carried sync.Map
	// delivered has each file that has been carried, and may still be covered.
	delivered sync.Map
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
		cs.names, cs.files, cs.restores = map[paddock.Inode]place{}, map[place]paddock.Inode{}, map[paddock.Inode]uint32{}
	}
	restores := cs.restores[file]
	delete(cs.restores, file)
	delete(cs.restores, cs.files[at])
	delete(cs.files, cs.names[file])
	delete(cs.names, cs.files[at])
	delete(cs.files, at)
	delete(cs.names, file)
	if file != 0 && at != (place{}) {
		cs.names[file], cs.files[at], cs.restores[file] = at, file, restores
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

// found is for a look-up's reply. A file that has been carried stays under its covered name.
func (cs *covers) found(file *api.Attr, at place) {
	if _, known := cs.nameOf(file.Inode); !known || !cs.wasCarried(file.Inode) || cs.wasRestored(file) {
		cs.put(file.Inode, at)
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.files[at] == file.Inode {
		cs.restores[file.Inode] = file.Restores
	}
}

// wasRestored reports whether the file has been in the trash since it was last found.
func (cs *covers) wasRestored(file *api.Attr) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return file.Restores > cs.restores[file.Inode]
}

func (cs *covers) wasCarried(file paddock.Inode) bool {
	_, was := cs.delivered.Load(file)
	return was
}

func (cs *covers) isBusy(at place) bool {
	_, busy := cs.carried.Load(at)
	return busy
}

// spareCovers returns the failure that must take the place of a look-up's outcome, if any.
func (fs *filesystem) spareCovers(r *request, at place, attr *api.Attr, err error) error {
	cs, found := &fs.submounts.covers, attr.Inode
	had := cs.fileAt(at)
	from, known := cs.nameOf(found)
	switch {
	case cs.isBusy(at):
		return errTryAgain
	case had == found || err != nil && !errors.Is(err, syscall.ENOENT):
	case had != 0 && fs.wasCovered(had, at) && fs.canFollow(r.ctx, had) && fs.bears(at):
		return fs.carry(&carriage{had, at, place{lobbyNode, fmt.Sprint("file", uint64(had))}})
	case known && fs.hasLeftCover(r, attr, from):
		return fs.carry(&carriage{found, from, at})
	case known && (cs.isBusy(from) || fs.nodes.leftSince(from, r.ctx.began)), cs.isBusy(at):
		return errTryAgain
	}
	return nil
}

// wasCovered goes by a recent look at the mount tables, since files are replaced too often for a new one.
func (fs *filesystem) wasCovered(file paddock.Inode, at place) bool {
	parent, known := fs.nodes.path(at.parent)
	return fs.submounts.covers.wasCarried(file) || known && slices.Contains(fs.submounts.mounts.Lately(fs.number), parent+"/"+at.name)
}

// hasSoleName reports whether only a rename can have changed the file's name. A mount must never go to another hard link.
func (cs *covers) hasSoleName(file *api.Attr) bool {
	return file.Links == 1 && !file.WasLinked && !cs.wasRestored(file)
}

// canFollow reports whether a look-up may yet fetch the file from the lobby. In doubt it may.
func (fs *filesystem) canFollow(ctx context.Context, file paddock.Inode) bool {
	attr, err := fs.client.GetAttr(ctx, file)
	if err != nil {
		return !errors.Is(err, syscall.ESTALE)
	}
	return fs.submounts.covers.hasSoleName(&attr)
}

// hasLeftCover is for a file that has been found under another name than from.
func (fs *filesystem) hasLeftCover(r *request, file *api.Attr, from place) bool {
	if !fs.submounts.covers.hasSoleName(file) {
		return false
	}
	if cs := &fs.submounts.covers; !fs.bears(from) {
		if !cs.isBusy(from) && !fs.nodes.leftSince(from, r.ctx.began) {
			cs.delivered.Delete(file.Inode)
		}
		return false
	}
	return true
}

// carry returns errTryAgain once the porter is done, or waits for a lock. It returns nil if the file cannot be moved.
func (fs *filesystem) carry(c *carriage) error {
	cs := &fs.submounts.covers
	if _, busy := cs.carried.LoadOrStore(c.from, c); busy {
		return errTryAgain
	}
	cs.carried.Store(c.to, c)
	end := sync.OnceFunc(func() {
		cs.carried.CompareAndDelete(c.to, c)
		cs.carried.CompareAndDelete(c.from, c)
	})
	err := fs.attempt(asideLooks, fs.echoing(func() error {
		defer end()
		if cs.fileAt(c.from) != c.file {
			return nil // another look-up has seen to it
		}
		porter := proc.Self()
		cs.carried.Store(porter, c)
		defer cs.carried.Delete(porter)
		if err := fs.renameCovered(fs.pathTo(c.from), fs.pathTo(c.to)); err != nil {
			fs.log.Warn("a file was renamed, and what is mounted on it cannot follow", "inode", c.file, "error", err)
			cs.put(0, c.from)
			return err
		}
		fs.nodes.left.Add(c.from, time.Now()) // for spareBearers, since a late check of that name would follow the file
		return nil
	}))
	if err != errLocked {
		if end(); err != nil {
			return nil
		}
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
	cs.delivered.Store(c.file, true)
	cs.put(c.file, c.to)
}

// sweepCovers is sweepLobby's work for files.
func (fs *filesystem) sweepCovers(ctx context.Context) {
	cs := &fs.submounts.covers
	for key := range cs.delivered.Range {
		at, known := cs.nameOf(key.(paddock.Inode))
		if file := (alias{inode: key.(paddock.Inode), place: at}); !known || at.parent == lobbyNode && !fs.canFollow(ctx, file.inode) && fs.evict(file) {
			cs.delivered.Delete(key)
		}
	}
}
