package trash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// directoriesAtOnce are filled side by side. Within one, the kernel lets one change through at a time.
const directoriesAtOnce = 16

// These say why something was not restored.
var (
	ErrNotInTrash       = errors.New("the trash has nothing there that you may restore")
	ErrNameTaken        = errors.New("something newer has its name")
	ErrOtherPermissions = errors.New("a directory above it has been made again, with other owners or permissions")
)

// Options narrow what Restore puts back.
type Options struct {
	// Deleted, unless it is zero, picks the version of the path that was deleted then, and not the newest.
	Deleted int64
	// Since leaves out whatever was deleted before it.
	Since int64
	// As, unless it is empty, is another name in the same directory.
	As string
}

// A Result says what Restore did.
type Result struct {
	Restored int
	// Left has the paths that stay in the trash, and why.
	Left map[string]error
}

type restoration struct {
	walk
	since   int64
	filling *errgroup.Group
	mu      sync.Mutex
	result  Result
}

// Restore puts back the newest version of a path, and of every name that is missing below it. It replaces nothing.
// Each entry comes back by itself, a directory before its contents, so a second call finishes what a first has left.
func Restore(ctx context.Context, fs Filesystem, at string, options Options) (Result, error) {
	filling, ctx := errgroup.WithContext(ctx)
	filling.SetLimit(directoriesAtOnce)
	r := &restoration{walk: walk{ctx, fs}, since: options.Since, filling: filling, result: Result{Left: map[string]error{}}}
	filling.Go(func() error { return r.begin(at, options) })
	err := filling.Wait()
	if err == nil && r.result.Restored == 0 && len(r.result.Left) == 0 {
		err = fmt.Errorf("%q: %w", at, ErrNotInTrash)
	}
	return r.result, err
}

func (r *restoration) begin(at string, options Options) error {
	versions, err := r.versions(at)
	if err != nil {
		return err
	}
	chosen := slices.IndexFunc(versions, func(e Entry) bool {
		return e.Deleted >= r.since && (options.Deleted == 0 || e.Deleted == options.Deleted)
	})
	if chosen < 0 {
		if isDir, err := r.isLiveDir(at); !isDir || options.Deleted != 0 || options.As != "" {
			return err
		}
		return r.fill(at, false, directory{base: at})
	}
	e := versions[chosen]
	if e.in, err = r.revive(e.in); err != nil {
		return err
	}
	e.Path = path.Join(path.Dir(at), cmp.Or(options.As, e.Name))
	return r.put(e, false)
}

// revive restores the missing directories on the way to a deleted one, and nothing else in them. It returns where that one then is.
func (r *restoration) revive(dir directory) (directory, error) {
	at, now := dir.base, directory{base: dir.base}
	for _, step := range dir.via {
		at = path.Join(at, step.Name)
		e := Entry{api.TrashEntry{TrashName: step}, at, now}
		switch err := r.restore(e, false); err {
		case nil:
			now = directory{base: at}
		case ErrNameTaken:
			now = e.contents()
			if isDir, err := r.isLiveDir(at); !isDir {
				return now, cmp.Or(err, fmt.Errorf("%q: %w", at, ErrNameTaken))
			}
		default:
			return now, fmt.Errorf("%q: %w", at, err)
		}
	}
	return now, nil
}

// restore makes one request.
func (r *restoration) restore(e Entry, rewind bool) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	err := r.fs.Restore(path.Dir(e.Path), api.RestoreRequest{Via: e.in.via, Entry: e.TrashName, As: path.Base(e.Path), Rewind: rewind})
	switch {
	case errors.Is(err, syscall.EEXIST):
		return ErrNameTaken
	case errors.Is(err, syscall.ENOENT):
		return ErrNotInTrash
	case errors.Is(err, api.ErrOtherPermissions):
		return ErrOtherPermissions
	case err == nil:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.Restored++
	}
	return err
}

// put restores an entry with its contents. A directory whose name a newer one has is merged into that.
func (r *restoration) put(e Entry, rewind bool) error {
	refusal, live := r.restore(e, rewind), directory{base: e.Path}
	switch {
	case refusal == nil && e.IsDir():
		return r.fillSoon(e.Path, true, live)
	case refusal == nil:
		return nil
	case refusal == ErrNameTaken && e.IsDir():
		isDir, err := r.isLiveDir(e.Path)
		if err != nil {
			return err
		}
		if isDir {
			return r.fillSoon(e.Path, false, live, e.contents())
		}
	}
	for _, ownFault := range []error{ErrNameTaken, ErrNotInTrash, ErrOtherPermissions, syscall.EACCES, syscall.EMLINK} {
		if errors.Is(refusal, ownFault) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.result.Left[e.Path] = refusal
			return nil
		}
	}
	return fmt.Errorf("%q: %w", e.Path, refusal)
}

func (r *restoration) fillSoon(at string, isRestored bool, from ...directory) error {
	fill := func() error { return r.fill(at, isRestored, from...) }
	if r.filling.TryGo(fill) {
		return nil
	}
	return fill()
}

// fill restores what is missing in the live directory at a path, and below it.
func (r *restoration) fill(at string, isRestored bool, from ...directory) error {
	entries, err := r.entries(at, "", from...)
	if err != nil {
		return err
	}
	subdirectories, err := r.fs.Subdirectories(at)
	if err := unlessOutOfSight(at, err); err != nil {
		return err
	}
	// What was replaced or truncated had a successor under its name, and so is not what the tree has lost.
	isDir := map[string]bool{}
	entries = slices.DeleteFunc(entries, func(e Entry) bool {
		if _, hasNewer := isDir[e.Name]; hasNewer || e.Cause != schema.Removed || e.Deleted < r.since {
			return true
		}
		isDir[e.Name] = e.IsDir()
		return false
	})
	for i, e := range entries {
		// The last is the first that was deleted, and knows the directory's mtime from before.
		if err := r.put(e, isRestored && i == len(entries)-1); err != nil {
			return err
		}
	}
	for _, name := range subdirectories {
		if below := path.Join(at, name); !isDir[name] {
			if err := r.fillSoon(below, false, directory{base: below}); err != nil {
				return err
			}
		}
	}
	return nil
}
