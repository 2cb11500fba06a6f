package trash

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/api"
)

// These say why something was not purged.
var (
	ErrNothingToPurge = errors.New("there is no such file, and the trash has nothing there that you may purge")
	ErrNotYours       = errors.New("you may not purge all that was deleted there")
	ErrDamaged        = errors.New(`something that was deleted there is damaged; "paddock fsck --repair" mends it`)
	ErrMountPoint     = errors.New("it is a mount point")
)

// A Dir is an open directory. A purge goes by those, so nobody can lead it elsewhere by putting a symbolic link in a directory's place.
type Dir interface {
	// Purge carries out an order until it is done or pauses. The report counts what was freed even if there is an error.
	Purge(order api.PurgeOrder) (api.PurgeReport, error)
	List(request api.ListTrashRequest) (*api.ListTrashReply, error)
	Inode() (uint64, error)
	Subdirectories() ([]string, error)
	// Open follows no symbolic link, and fails with ErrMountPoint at one of those.
	Open(name string) (Dir, error)
	Close() error
}

// Purged says what Purge did. Bytes count one copy of the files that nothing else keeps.
type Purged struct {
	Entries, Bytes uint64
	// Left has the paths that still have trash at or below them, or may have, and why.
	Left map[string]error
}

type purge struct {
	walk
	emptying *errgroup.Group
	progress func(entries uint64)
	mu       sync.Mutex
	result   Purged
}

// Purge frees all that the user may restore at a path and below it. It tells progress how many entries have gone so far.
// A deleted directory goes after its contents, so a second call finishes what a first has left.
// OnlyDirs spares whatever has had that very path and is no directory.
func Purge(ctx context.Context, fs Filesystem, at string, onlyDirs bool, progress func(entries uint64)) (Purged, error) {
	emptying, ctx := errgroup.WithContext(ctx)
	emptying.SetLimit(directoriesAtOnce)
	p := &purge{walk: walk{ctx, fs}, emptying: emptying, progress: progress, result: Purged{Left: map[string]error{}}}
	emptying.Go(func() error { return p.begin(at, onlyDirs) })
	err := emptying.Wait()
	return p.result, err
}

func (p *purge) begin(at string, onlyDirs bool) error {
	parents, err := p.parents(at)
	if err != nil {
		return err
	}
	for _, parent := range parents {
		dir, err := p.fs.Open(parent.base)
		if err == nil {
			err = p.order(dir, at, api.PurgeOrder{Via: parent.via, Only: path.Base(at), OnlyDirs: onlyDirs})
			dir.Close()
		}
		if err := unlessOutOfSight(at, err); err != nil {
			return err
		}
	}
	switch isDir, err := p.fs.IsDir(at); {
	case isDir:
		dir, err := p.fs.Open(at)
		if err != nil {
			return p.unlessLeft(at, err)
		}
		return p.empty(dir, at)
	case p.result.Entries > 0 || len(p.result.Left) > 0:
	case err == nil && onlyDirs:
		return fmt.Errorf("%q: %w", at, syscall.ENOTDIR)
	case err != nil:
		return fmt.Errorf("%q: %w", at, ErrNothingToPurge)
	}
	return nil
}

// empty purges the trash of a live directory and of those below it, and closes it.
func (p *purge) empty(dir Dir, at string) error {
	defer dir.Close()
	if err := p.order(dir, at, api.PurgeOrder{}); err != nil {
		return fmt.Errorf("%q: %w", at, err)
	}
	names, err := dir.Subdirectories()
	if err != nil {
		return p.unlessLeft(at, err)
	}
	for _, name := range names {
		below := path.Join(at, name)
		opened, err := dir.Open(name)
		if err != nil {
			err = p.unlessLeft(below, err)
		} else if empty := func() error { return p.empty(opened, below) }; !p.emptying.TryGo(empty) {
			err = empty()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// order sees an order through. At is the path of its one name, or else of its directory.
func (p *purge) order(dir Dir, at string, order api.PurgeOrder) error {
	for p.ctx.Err() == nil {
		report, err := dir.Purge(order)
		p.count(report)
		if errors.Is(err, api.ErrPurgePaused) {
			continue // the next report names again what is left
		}
		for _, left := range report.Left {
			where, why := path.Join(at, left.Path), ErrNotYours
			if order.Only != "" && left.Path != "." {
				where = path.Join(path.Dir(at), left.Path)
			}
			if left.IsDamaged {
				why = ErrDamaged
			}
			p.leave(where, why)
		}
		if errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EPERM) { // a sandbox has refused the permit
			p.leave(at, err)
			return nil
		}
		return err
	}
	return p.ctx.Err()
}

func (p *purge) count(report api.PurgeReport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.result.Entries, p.result.Bytes = p.result.Entries+report.Entries, p.result.Bytes+report.Bytes
	p.progress(p.result.Entries)
}

func (p *purge) leave(at string, why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.result.Left[at] = why
}

// unlessLeft notes a failure to enter one directory, and returns any other.
func (p *purge) unlessLeft(at string, failure error) error {
	for _, ownFault := range []error{ErrMountPoint, syscall.EACCES, syscall.ENOENT, syscall.ENOTDIR, syscall.ELOOP, syscall.ESTALE} {
		if errors.Is(failure, ownFault) {
			p.leave(at, ownFault)
			return nil
		}
	}
	return fmt.Errorf("%q: %w", at, failure)
}
