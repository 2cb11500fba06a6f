// Package trash lists, restores and purges whole trees, out of requests that each concern one directory.
// It runs as the user, and is trusted with nothing: the servers check every request.
package trash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock/internal/api"
)

// ErrNotPaddock is what a Filesystem says of a directory on another filesystem.
var ErrNotPaddock = errors.New("it is not on a Paddock mount")

// A Filesystem is a mount. Its paths are clean and absolute, and it fills in each request's Dir and caller.
type Filesystem interface {
	// List returns a page, which is empty only at the end.
	List(dir string, request api.ListTrashRequest) (*api.ListTrashReply, error)
	Restore(dir string, request api.RestoreRequest) error
	IsDir(path string) (bool, error)
	// Inode returns a number that tells what has the path from all else, wherever it is moved.
	Inode(path string) (uint64, error)
	Subdirectories(dir string) ([]string, error)
	Open(dir string) (Dir, error)
}

// A directory is the live one at base, or the deleted one that via leads to from there. One path may have had many.
type directory struct {
	base string
	via  []api.TrashName
}

// An Entry is something in the trash, with the path that it had.
type Entry struct {
	api.TrashEntry
	Path string
	in   directory
}

func (e *Entry) contents() directory {
	return directory{e.in.base, append(slices.Clip(e.in.via), e.TrashName)}
}

type walk struct {
	ctx context.Context
	fs  Filesystem
}

// ErrTooDeep says that a listing has all but the depths of some deleted tree. A restore reaches those too.
var ErrTooDeep = errors.New("some deleted directories lie too deep to be listed")

// List visits all that the user may restore at a path and below it, in no order.
func List(ctx context.Context, fs Filesystem, at string, visit func(Entry)) error {
	w := &tour{walk: walk{ctx, fs}}
	err := w.visitAll(at, visit)
	return cmp.Or(err, w.omission)
}

// Has reports whether the user may restore anything, or any directory, that had just this path.
func Has(ctx context.Context, fs Filesystem, at string, onlyDir bool) (bool, error) {
	versions, err := walk{ctx, fs}.versions(at)
	return slices.ContainsFunc(versions, isDir) || len(versions) > 0 && !onlyDir, err
}

// A tour is the walk of one List.
type tour struct {
	walk
	omission error
}

func (w *tour) visitAll(at string, visit func(Entry)) error {
	versions, err := w.versions(at)
	if err != nil {
		return err
	}
	if err := w.visitDeleted(versions, visit); err != nil {
		return err
	}
	if isDir, err := w.isLiveDir(at); !isDir {
		return err
	}
	return w.visitLive(at, visit)
}

func (w *tour) visitDeleted(entries []Entry, visit func(Entry)) error {
	for _, e := range entries {
		if visit(e); !e.IsDir() {
			continue
		}
		if err := w.visitTrashOf(e.Path, e.contents(), visit); err != nil {
			return err
		}
	}
	return nil
}

func (w *tour) visitTrashOf(at string, dir directory, visit func(Entry)) error {
	found, err := w.list(at, "", dir)
	if errors.Is(err, syscall.ENAMETOOLONG) {
		w.omission = ErrTooDeep
	} else if err != nil {
		return err
	}
	return w.visitDeleted(found.entries, visit)
}

func (w *tour) visitLive(at string, visit func(Entry)) error {
	if err := w.visitTrashOf(at, directory{base: at}, visit); err != nil {
		return err
	}
	names, err := w.fs.Subdirectories(at)
	for _, name := range names {
		if err := w.visitLive(path.Join(at, name), visit); err != nil {
			return err
		}
	}
	return unlessOutOfSight(at, err)
}

// versions returns what has been deleted at a path, from the newest.
func (w walk) versions(at string) ([]Entry, error) {
	dirs, err := w.parents(at)
	if err != nil {
		return nil, err
	}
	found, err := w.list(path.Dir(at), path.Base(at), dirs...)
	return found.entries, err
}

// parents returns the directories, live or deleted, that have had the path above this one.
func (w walk) parents(at string) ([]directory, error) {
	parent := path.Dir(at)
	if parent == at {
		return nil, nil
	}
	deleted, err := w.versions(parent)
	if err != nil {
		return nil, err
	}
	isLive, err := w.isLiveDir(parent)
	if err != nil {
		return nil, err
	}
	var dirs []directory
	if isLive {
		dirs = append(dirs, directory{base: parent})
	}
	for _, e := range deleted {
		if e.IsDir() {
			dirs = append(dirs, e.contents())
		}
	}
	return dirs, nil
}

// A listing is the trash of directories that have had the same path.
type listing struct {
	entries []Entry // from the newest
	mtime   int64   // of the first directory
	// wasAway says that a live directory did not have its path for some request.
	wasAway bool
	// These are the latest of those in the replies. A directory that cannot be read withholds everything.
	thinnedThrough, withheldThrough, expiredThrough, expiredBeside, doubtedThrough int64
}

// list takes only as a request does.
func (w walk) list(at, only string, dirs ...directory) (found listing, _ error) {
	for i, dir := range dirs {
		for request := (api.ListTrashRequest{Via: dir.via, Only: only}); w.ctx.Err() == nil; {
			page, err := w.fs.List(dir.base, request)
			if failure := unlessOutOfSight(at, err); failure != nil {
				return found, failure
			}
			if errors.Is(err, syscall.EACCES) {
				found.withheldThrough = math.MaxInt64
			} else if errors.Is(err, syscall.ENOENT) && len(dir.via) > 0 {
				found.thinnedThrough = max(found.thinnedThrough, dir.via[len(dir.via)-1].Deleted)
			}
			if err != nil {
				found.wasAway = found.wasAway || len(dir.via) == 0 && (errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR))
				break
			}
			if i == 0 {
				found.mtime = page.Mtime
			}
			found.thinnedThrough, found.withheldThrough = max(found.thinnedThrough, page.ThinnedThrough), max(found.withheldThrough, page.WithheldThrough)
			found.expiredThrough, found.expiredBeside = max(found.expiredThrough, page.ExpiredThrough), max(found.expiredBeside, page.ExpiredBeside)
			found.doubtedThrough = max(found.doubtedThrough, page.DoubtedThrough)
			if len(page.Entries) == 0 {
				break
			}
			for _, e := range page.Entries {
				found.entries, request.After = append(found.entries, Entry{e, path.Join(at, e.Name), dir}), e.TrashName
			}
		}
	}
	slices.SortStableFunc(found.entries, func(a, b Entry) int { return cmp.Compare(b.Deleted, a.Deleted) })
	return found, w.ctx.Err()
}

func (w walk) isLiveDir(at string) (bool, error) {
	isDir, err := w.fs.IsDir(at)
	return isDir, unlessOutOfSight(at, err)
}

// unlessOutOfSight drops an error which only says that the user has no trash to see there.
func unlessOutOfSight(at string, err error) error {
	for _, harmless := range []error{nil, syscall.ENOENT, syscall.ENOTDIR, syscall.EACCES, ErrNotPaddock} {
		if errors.Is(err, harmless) {
			return nil
		}
	}
	return fmt.Errorf("%q: %w", at, err)
}
