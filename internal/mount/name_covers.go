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
	// delivered has each dentry.HardLink that has been carried, and may still be covered.
	delivered sync.Map
	// readOnly orders the start and the end of the refusals in name_covers_readonly.go.
	readOnly sync.Mutex
}

// foundLink is for a reply that puts a file at a name. A link that has been carried stays under its covered name.
func (fs *filesystem) foundLink(file *api.Attr, at dentry.Place) {
	link := dentry.LinkFound(file)
	if link.Serial == 0 && fs.nodes.LinkAt(at).File == link.File {
		return // the kernel keeps the name that it had
	}
	if _, carried := fs.submounts.covers.delivered.Load(link); carried {
		if _, known := fs.nodes.PlaceOf(link); known {
			return
		}
	}
	fs.nodes.PutLink(link, at)
}

// isCarried reports whether a link is on its way to or from the place.
func (fs *filesystem) isCarried(at dentry.Place) bool {
	return fs.underWay(moveKey{kind: carrying, at: at}) != nil
}

// spareCovers returns the failure that must take the place of a look-up's outcome, if any.
func (fs *filesystem) spareCovers(r *request, at dentry.Place, attr *api.Attr, err error) error {
	cs, found := &fs.submounts.covers, dentry.LinkFound(attr)
	had := fs.nodes.LinkAt(at)
	switch {
	case fs.isCarried(at):
		return errTryAgain
	case err != nil && !errors.Is(err, syscall.ENOENT):
		return nil
	case found.File != 0 && found.Serial == 0 && fs.bears(fs.nodes.OtherPlaces(found.File, at)...):
		return errTryAgain // the link has moved on since, and may be the one that is covered
	case had == found, had.File == found.File && found.Serial == 0:
		return nil
	}
	if had.File != 0 {
		// The kernel detaches the mount on a link that has been removed, unless the name still leads to the same file.
		if had.Serial != 0 && (had.File == found.File || fs.linkExists(r.ctx, had)) && fs.bears(at) {
			return fs.carry(had, at, dentry.Place{Parent: dentry.LobbyNode, Name: fmt.Sprintf("file%d.%d", had.File, had.Serial)})
		}
		if !fs.isCarried(at) {
			fs.nodes.DropLink(had, at)
		}
	}
	from, known := fs.nodes.PlaceOf(found)
	switch {
	case known && from != at && fs.bears(from):
		return fs.carry(found, from, at)
	case known && (fs.isCarried(from) || fs.nodes.LeftSince(from, r.ctx.began)), fs.isCarried(at), had.File != 0 && fs.nodes.LeftSince(at, r.ctx.began):
		return errTryAgain
	}
	cs.delivered.Delete(found)
	return nil
}

// linkExists is true in doubt.
func (fs *filesystem) linkExists(ctx context.Context, link dentry.HardLink) bool {
	exists, err := fs.client.HasLink(ctx, link.File, link.Serial)
	return exists || err != nil
}

// carry returns errTryAgain once the porter is done, or waits for a lock. It returns nil if the file cannot be moved.
func (fs *filesystem) carry(link dentry.HardLink, from, to dentry.Place) error {
	m, ended := &move{link: link, from: from, to: to}, make(chan error, 1)
	rename := func() (err error) {
		defer func() { ended <- err }()
		if fs.nodes.LinkAt(from) != link {
			return nil // another look-up has seen to it
		}
		if err := fs.renameCovered(fs.pathTo(from), fs.pathTo(to)); err != nil {
			fs.log.Warn("a file was renamed, and what is mounted on it cannot follow", "inode", link.File, "error", err)
			fs.nodes.DropLink(link, from)
			return err
		}
		fs.nodes.Left.Add(from, time.Now()) // for spareBearers, since a late check of that name would follow the file
		return nil
	}
	m.try = func() error {
		lift, err := fs.withdraw(context.Background(), 0, dentry.RecordOf(link.File))
		defer lift()
		if err != nil {
			return err
		}
		if err := fs.attempt(asideLooks, fs.helping(&helper{carriage: m}, rename)); err != errLocked {
			return err
		}
		m.hasTried()
		return <-ended
	}
	if fs.relocate(m, moveKey{kind: carrying, at: from}, moveKey{kind: carrying, at: to}) != m {
		return errTryAgain
	}
	<-m.tried
	select {
	case <-m.done:
		if m.err != nil {
			return nil
		}
	default:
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
func (fs *filesystem) carriageOf(in *fuse.InHeader) *move {
	if h := fs.helperOf(proc.Thread(in.Pid)); h != nil {
		return h.carriage
	}
	return nil
}

// lookUpCarried shows a porter the kernel's own tree.
func (fs *filesystem) lookUpCarried(r *request, c *move, at dentry.Place, out *fuse.EntryOut) error {
	switch at {
	case c.to:
		return syscall.ENOENT
	case dentry.Place{Parent: dentry.TopNode, Name: dentry.LobbyName}:
		out.NodeId, out.Attr = dentry.LobbyNode, lobbyAttr()
		return nil
	case c.from:
		attr, err := fs.client.GetAttr(r.ctx, c.link.File)
		if err != nil {
			return errTryAgain
		}
		attr.Serial = c.link.Serial
		fs.tell(&attr)
		fs.fillEntry(r, out, &attr, at)
		return nil
	}
	return fs.echo(fs.nodes.At(at), out)
}

// arrive answers a porter's rename.
func (fs *filesystem) arrive(c *move) {
	fs.submounts.covers.delivered.Store(c.link, true)
	fs.nodes.PutLink(c.link, c.to)
}

// sweepCovers is sweepLobby's work for files.
func (fs *filesystem) sweepCovers(ctx context.Context) {
	cs := &fs.submounts.covers
	for key := range cs.delivered.Range {
		link := key.(dentry.HardLink)
		if at, known := fs.nodes.PlaceOf(link); !known || at.Parent == dentry.LobbyNode && !fs.linkExists(ctx, link) && fs.evict(at) {
			fs.nodes.DropLink(link, at)
			cs.delivered.Delete(key)
		}
	}
}
