package mount

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// covers keeps what is mounted on a file that another mount renames, as submounts does for directories.
// A mount follows the very link that it is on, by that link's serial. It never goes to another link of the file, nor to one that a restore has made.
//
// No look-up moves a file's name in the kernel. So a thread of the mount, a porter, renames it, and the mount answers that by itself.
// It takes the link to the name under which a look-up has found it, or to the lobby if one has missed it first.
// That look-up is asked to try again, since it may hold a lock that the rename needs.
type covers struct {
	linkPlaces
	// carried has a *carriage under each of its two places, and under its porter's proc.Thread.
	carried sync.Map
	// delivered has each hardLink that has been carried, and may still be covered.
	delivered sync.Map
	// readOnly orders the start and the end of the refusals in name_covers_readonly.go.
	readOnly sync.Mutex
}

type carriage struct {
	link     hardLink
	from, to dentry.Place
}

// found is for a reply that puts a file at a name. A link that has been carried stays under its covered name.
func (cs *covers) found(file *api.Attr, at dentry.Place) {
	link := linkFound(file)
	if link.serial == 0 && cs.linkAt(at).file == link.file {
		return // the kernel keeps the name that it had
	}
	if _, carried := cs.delivered.Load(link); carried {
		if _, known := cs.placeOf(link); known {
			return
		}
	}
	cs.put(link, at)
}

func (cs *covers) isBusy(at dentry.Place) bool {
	_, busy := cs.carried.Load(at)
	return busy
}

// spareCovers returns the failure that must take the place of a look-up's outcome, if any.
func (fs *filesystem) spareCovers(r *request, at dentry.Place, attr *api.Attr, err error) error {
	cs, found := &fs.submounts.covers, linkFound(attr)
	had := cs.linkAt(at)
	switch {
	case cs.isBusy(at):
		return errTryAgain
	case err != nil && !errors.Is(err, syscall.ENOENT):
		return nil
	case found.file != 0 && found.serial == 0 && fs.bears(cs.otherPlaces(found.file, at)...):
		return errTryAgain // the link has moved on since, and may be the one that is covered
	case had == found, had.file == found.file && found.serial == 0:
		return nil
	}
	if had.file != 0 {
		// The kernel detaches the mount on a link that has been removed, unless the name still leads to the same file.
		if had.serial != 0 && (had.file == found.file || fs.linkExists(r.ctx, had)) && fs.bears(at) {
			return fs.carry(&carriage{had, at, dentry.Place{Parent: dentry.LobbyNode, Name: fmt.Sprintf("file%d.%d", had.file, had.serial)}})
		}
		if !cs.isBusy(at) {
			cs.drop(had, at)
		}
	}
	from, known := cs.placeOf(found)
	switch {
	case known && from != at && fs.bears(from):
		return fs.carry(&carriage{found, from, at})
	case known && (cs.isBusy(from) || fs.nodes.LeftSince(from, r.ctx.began)), cs.isBusy(at), had.file != 0 && fs.nodes.LeftSince(at, r.ctx.began):
		return errTryAgain
	}
	cs.delivered.Delete(found)
	return nil
}

// linkExists is true in doubt.
func (fs *filesystem) linkExists(ctx context.Context, link hardLink) bool {
	exists, err := fs.client.HasLink(ctx, link.file, link.serial)
	return exists || err != nil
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
		if cs.linkAt(c.from) != c.link {
			return nil // another look-up has seen to it
		}
		porter := proc.Self()
		cs.carried.Store(porter, c)
		defer cs.carried.Delete(porter)
		if err := fs.renameCovered(fs.pathTo(c.from), fs.pathTo(c.to)); err != nil {
			fs.log.Warn("a file was renamed, and what is mounted on it cannot follow", "inode", c.link.file, "error", err)
			cs.drop(c.link, c.from)
			return err
		}
		fs.nodes.Left.Add(c.from, time.Now()) // for spareBearers, since a late check of that name would follow the file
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
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	if err := fs.makeCopyWritable(); err != nil {
		return err
	}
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
func (fs *filesystem) lookUpCarried(r *request, c *carriage, at dentry.Place, out *fuse.EntryOut) error {
	switch at {
	case c.to:
		return syscall.ENOENT
	case dentry.Place{Parent: fuse.FUSE_ROOT_ID, Name: dentry.LobbyName}:
		out.NodeId, out.Attr = dentry.LobbyNode, lobbyAttr()
		return nil
	case c.from:
		attr, err := fs.client.GetAttr(r.ctx, c.link.file)
		if err != nil {
			return errTryAgain
		}
		attr.Serial = c.link.serial
		fs.tell(&attr)
		fs.fillEntry(r, out, &attr, at)
		return nil
	}
	return fs.echo(fs.nodes.At(at), out)
}

// arrive answers a porter's rename.
func (cs *covers) arrive(c *carriage) {
	cs.delivered.Store(c.link, true)
	cs.put(c.link, c.to)
}

// sweepCovers is sweepLobby's work for files.
func (fs *filesystem) sweepCovers(ctx context.Context) {
	cs := &fs.submounts.covers
	for key := range cs.delivered.Range {
		link := key.(hardLink)
		if at, known := cs.placeOf(link); !known || at.Parent == dentry.LobbyNode && !fs.linkExists(ctx, link) && fs.evict(at) {
			cs.drop(link, at)
			cs.delivered.Delete(key)
		}
	}
}
