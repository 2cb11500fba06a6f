package trash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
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
	ErrOtherPermissions = errors.New("a directory above it has been made again, with other owners or permissions, or is no longer scratch")
	ErrThinned          = errors.New("the trash no longer has all that was deleted from it")
	ErrWithheld         = errors.New("you may not restore all that was deleted from it")
	ErrMoving           = errors.New("directories keep being renamed there, and one may have been missed; run this again")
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
	// Left has the paths that are not back whole, and why.
	Left map[string]error
	// Unknown has the other directories that may have lost files with their trash off, under a format that did not record that.
	Unknown []string
}

type restoration struct {
	walk
	target  string // the path that was asked for
	since   int64
	filling *errgroup.Group
	mu      sync.Mutex
	result  Result
	// oldest is when the first of the restored entries was deleted. Expired has the ExpiredBeside of directories.
	oldest  int64
	expired map[string]int64
	// oldestUnrecorded is the same for the entries that an older format deleted. Doubted has the DoubtedThrough of directories.
	oldestUnrecorded int64
	doubted          map[string]int64
	// filled has the inodes of the directories that kept their paths while they were filled.
	filled map[uint64]bool
	// top is the inode of the target, if that is a directory.
	top uint64
	// slipped has the paths of those that were restored, and were gone from there before they were filled.
	slipped []string
}

// Restore puts back the newest version of a path, and of every name that is missing below it. It replaces nothing.
// Each entry comes back by itself, a directory before its contents, so a second call finishes what a first has left.
func Restore(ctx context.Context, fs Filesystem, at string, options Options) (Result, error) {
	r := &restoration{walk: walk{fs: fs}, since: options.Since, result: Result{Left: map[string]error{}},
		oldest: math.MaxInt64, expired: map[string]int64{}, oldestUnrecorded: math.MaxInt64, doubted: map[string]int64{}, filled: map[uint64]bool{}}
	err := r.run(ctx, func() error { return r.begin(at, options) })
	if err == nil && (r.top != 0 || len(r.slipped) > 0) {
		err = r.fillMissed(ctx)
	}
	for dir, beside := range r.expired {
		if r.oldest <= beside {
			r.leave(dir, ErrThinned)
		}
	}
	for dir, through := range r.doubted {
		if r.oldestUnrecorded <= through && r.result.Left[dir] == nil {
			r.result.Unknown = append(r.result.Unknown, dir)
		}
	}
	slices.Sort(r.result.Unknown)
	if err == nil && r.result.Restored == 0 && len(r.result.Left) == 0 {
		err = fmt.Errorf("%q: %w", at, ErrNotInTrash)
	}
	return r.result, err
}

// run returns once the work, and all the filling that it has begun, has ended.
func (r *restoration) run(ctx context.Context, work func() error) error {
	r.filling, r.ctx = errgroup.WithContext(ctx)
	r.filling.SetLimit(directoriesAtOnce)
	r.filling.Go(work)
	return r.filling.Wait()
}

// mostCensuses is reached only while directories that have trash, or subdirectories, keep being renamed.
const mostCensuses = 6

// fillMissed fills the directories that were renamed past the first walk. It owes that to all that one complete census finds, and not
// to those that come later, since a tree that is in use always has new ones. If it cannot be sure of them, it names where.
func (r *restoration) fillMissed(ctx context.Context) error {
	var owed map[uint64]counted
	var unsure []string
	known := departures{}
	for range mostCensuses {
		r.slipped = nil
		found, err := walk{ctx, r.fs}.takeCensus(r.target)
		if err != nil {
			return err
		}
		if _, isThere := found[r.top]; !isThere {
			unsure = []string{r.target}
			break
		}
		unsure = known.update(found)
		r.dropSettled(found)
		if owed != nil {
			maps.DeleteFunc(found, func(inode uint64, _ counted) bool { return owed[inode].path == "" })
		}
		if err := r.run(ctx, func() error { return r.fillEach(found) }); err != nil {
			return err
		}
		if len(unsure) == 0 {
			owed = found
		}
		r.dropSettled(owed)
		for _, dir := range owed {
			unsure = append(unsure, dir.path)
		}
		if len(r.slipped) > 0 {
			owed, unsure = nil, append(unsure, r.slipped...)
		} else if owed != nil && len(owed) == 0 {
			return nil
		}
	}
	for _, at := range unsure {
		r.leave(at, ErrMoving)
	}
	return nil
}

// dropSettled takes out the directories that have been filled, and the others that lie at or below one that has been given up.
func (r *restoration) dropSettled(dirs map[uint64]counted) {
	maps.DeleteFunc(dirs, func(inode uint64, _ counted) bool { return r.filled[inode] })
	var givenUp []uint64
	for inode, dir := range dirs {
		for steps := len(dirs); steps > 0 && dir.path != ""; steps, dir = steps-1, dirs[dir.parent] {
			if r.result.Left[dir.path] != nil {
				givenUp = append(givenUp, inode)
				break
			}
		}
	}
	for _, inode := range givenUp {
		delete(dirs, inode)
	}
}

// fillEach begins at those of the directories that lie below none of the others.
func (r *restoration) fillEach(dirs map[uint64]counted) error {
	paths := map[string]bool{}
	for _, dir := range dirs {
		paths[dir.path] = true
	}
	for at := range paths {
		above := path.Dir(at)
		for len(above) > len(r.target) && !paths[above] {
			above = path.Dir(above)
		}
		if above != at && paths[above] {
			continue
		}
		if err := r.put(at, nil, false); err != nil {
			return err
		}
	}
	return nil
}

// beside does the work at once, if enough is under way already.
func (r *restoration) beside(work func() error) error {
	if r.filling.TryGo(work) {
		return nil
	}
	return work()
}

func (r *restoration) begin(at string, options Options) error {
	versions, err := r.chosen(at, options)
	if err == nil && len(versions) > 0 && len(versions[0].in.via) > 0 {
		if err = r.revive(versions[0].in); err == nil {
			versions, err = r.chosen(at, options) // they are reached in another way now
		}
	}
	if err != nil {
		return err
	}
	target := path.Join(path.Dir(at), cmp.Or(options.As, path.Base(at)))
	if target != at || options.Deleted != 0 && len(versions) == 0 {
		// Only a directory that an earlier call has brought back is filled.
		isDir, err := r.isLiveDir(target)
		if err != nil {
			return err
		}
		if isDir && !r.isBegun(target, api.TrashName{Name: path.Base(at), Deleted: options.Deleted}, versions) {
			if len(versions) > 0 {
				r.leave(target, ErrNameTaken)
			}
			return nil
		}
	}
	r.target = target
	return r.put(target, versions, false)
}

// chosen returns the versions of a path that the options ask for.
func (r *restoration) chosen(at string, options Options) ([]Entry, error) {
	versions, err := r.versions(at)
	return slices.DeleteFunc(versions, func(e Entry) bool {
		return e.Deleted < r.since || options.Deleted != 0 && e.Deleted != options.Deleted
	}), err
}

// isBegun reports whether the directory came back as the wanted version, which with no time is any that is newer than the rest.
func (r *restoration) isBegun(dir string, wanted api.TrashName, rest []Entry) bool {
	page, err := r.fs.List(dir, api.ListTrashRequest{})
	if err != nil || page.RestoredFrom.Name != wanted.Name {
		return false
	}
	return page.RestoredFrom == wanted || wanted.Deleted == 0 && (len(rest) == 0 || rest[0].Deleted < page.RestoredFrom.Deleted)
}

// revive restores the missing directories on the way to a deleted one, and nothing else in them.
func (r *restoration) revive(dir directory) error {
	at, now := dir.base, directory{base: dir.base}
	for _, step := range dir.via {
		at = path.Join(at, step.Name)
		e := Entry{api.TrashEntry{TrashName: step, Mode: syscall.S_IFDIR, RecordsUnkept: true}, at, now}
		switch err := r.restore(e, false); err {
		case nil:
			now = directory{base: at}
		case ErrNameTaken:
			now = e.contents()
			if isDir, err := r.isLiveDir(at); !isDir {
				return cmp.Or(err, fmt.Errorf("%q: %w", at, ErrNameTaken))
			}
		default:
			return fmt.Errorf("%q: %w", at, err)
		}
	}
	return nil
}

// restore makes one request.
func (r *restoration) restore(e Entry, rewind bool) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	err := r.fs.Restore(path.Dir(e.Path), api.RestoreRequest{Via: e.in.via, Entry: e.TrashName, As: path.Base(e.Path), Rewind: rewind, Type: e.Mode & syscall.S_IFMT})
	switch {
	case errors.Is(err, api.ErrSuperseded) && e.Path != r.target:
		return nil // an earlier call has brought back the newest
	case errors.Is(err, syscall.EEXIST), errors.Is(err, api.ErrSuperseded):
		return ErrNameTaken
	case errors.Is(err, syscall.ENOENT):
		return ErrNotInTrash
	case errors.Is(err, api.ErrOtherPermissions):
		return ErrOtherPermissions
	case err == nil:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.Restored, r.oldest = r.result.Restored+1, min(r.oldest, e.Deleted)
		if !e.RecordsUnkept {
			r.oldestUnrecorded = min(r.oldestUnrecorded, e.Deleted)
		}
	}
	return err
}

func (r *restoration) leave(at string, why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Left[at] = why
}

// unlessLeft notes a failure that is about the one path, and returns any other.
func (r *restoration) unlessLeft(at string, failure error) error {
	for _, ownFault := range []error{ErrNameTaken, ErrNotInTrash, ErrOtherPermissions, syscall.EACCES, syscall.EPERM, syscall.EMLINK, syscall.ENAMETOOLONG} {
		if errors.Is(failure, ownFault) {
			r.leave(at, ownFault)
			return nil
		}
	}
	return failure
}

// put gives a path the newest of its versions, if there is any. A directory that is then there is filled from all that have had its path.
func (r *restoration) put(at string, versions []Entry, rewind bool) error {
	var refusal error
	isBack := false
	if len(versions) > 0 {
		newest := versions[0]
		newest.Path = at
		if refusal = r.restore(newest, rewind); refusal == nil {
			if versions, isBack = versions[1:], newest.IsDir(); !isBack && !slices.ContainsFunc(versions, isDir) {
				return nil
			}
		}
	}
	isLive, err := r.isLiveDir(at)
	switch {
	case err != nil:
		return r.unlessLeft(at, err)
	case refusal != nil && !(isLive && versions[0].IsDir() && (refusal == ErrNameTaken || refusal == ErrOtherPermissions)):
		err = r.unlessLeft(at, fmt.Errorf("%q: %w", at, refusal))
	case !isLive && len(versions) > 0:
		r.leave(at, ErrNameTaken)
	case !isLive && isBack:
		r.noteSlipped(at)
	}
	if err != nil || !isLive {
		return err
	}
	from := []directory{{base: at}}
	for _, e := range versions {
		if e.IsDir() {
			from = append(from, e.contents())
		}
	}
	return r.beside(func() error { return r.unlessLeft(at, r.fillAndNote(at, from, isBack)) })
}

// fillAndNote is told whether the directory has just been restored, so that no census can have had it.
func (r *restoration) fillAndNote(at string, from []directory, isBack bool) error {
	before, failure := r.fs.Inode(at)
	if at == r.target && r.top == 0 {
		r.top = before
	}
	found, err := r.list(at, "", from...)
	if err == nil {
		err = r.fill(at, found)
	}
	if err != nil {
		return err
	}
	after, err := r.fs.Inode(at)
	if err = cmp.Or(failure, err); err == nil && after == before && !found.wasAway {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.filled[after] = true
	} else if isBack {
		r.noteSlipped(at)
	}
	return unlessOutOfSight(at, err)
}

func (r *restoration) noteSlipped(at string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.slipped = append(r.slipped, at)
}

func isDir(e Entry) bool { return e.IsDir() }

// fill restores what is missing in the live directory at a path, and below it.
func (r *restoration) fill(at string, found listing) error {
	if found.thinnedThrough >= max(r.since, 1) {
		r.leave(at, ErrThinned)
	} else if found.withheldThrough >= max(r.since, 1) {
		r.leave(at, ErrWithheld)
	}
	r.mu.Lock()
	if found.expiredThrough >= max(r.since, 1) {
		r.expired[at] = found.expiredBeside
	}
	r.doubted[at] = found.doubtedThrough
	r.mu.Unlock()
	subdirectories, err := r.fs.Subdirectories(at)
	if err := unlessOutOfSight(at, err); err != nil {
		return err
	}
	entries := slices.DeleteFunc(found.entries, func(e Entry) bool { return e.Deleted < r.since })
	versions := map[string][]Entry{}
	for _, name := range subdirectories {
		versions[name] = nil
	}
	for _, e := range entries {
		versions[e.Name] = append(versions[e.Name], e)
	}
	// The one that knows the directory's old mtime must come back last.
	names, first := slices.Sorted(maps.Keys(versions)), firstRemoved(entries, found.mtime)
	if i, isFound := slices.BinarySearch(names, first); isFound {
		names = append(slices.Delete(names, i, i+1), first)
	}
	for _, name := range names {
		below := path.Join(at, name)
		if err := r.put(below, r.unsucceeded(below, versions[name]), name == first); err != nil {
			return err
		}
	}
	return nil
}

// unsucceeded leaves out files that were saved over, if their name is still in use. The tree has not lost those.
func (r *restoration) unsucceeded(at string, versions []Entry) []Entry {
	if len(versions) > 0 && versions[0].Cause != schema.Removed {
		if _, err := r.fs.IsDir(at); err == nil {
			return slices.DeleteFunc(versions, func(e Entry) bool { return !e.IsDir() && e.Cause != schema.Removed })
		}
	}
	return versions
}

// firstRemoved returns the name that began the removals which were the last changes to a directory, or "" if another change came last.
// Each removal leaves its own time as the mtime, and records the one before.
func firstRemoved(entries []Entry, mtime int64) (name string) {
	const slack = 1000 // each change that commits out of turn adds a nanosecond
	for _, e := range entries {
		if e.Cause == schema.Removed && e.Deleted <= mtime && mtime <= e.Deleted+slack {
			name, mtime = e.Name, e.DirMtime
		}
	}
	return name
}
