package bench

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"
	"time"
)

const (
	meanFilesPerTask = 10
	// So many tasks write to the busiest directory, and so many to a new one of their own. The rest share the others.
	busiestDirPercent, ownDirPercent = 20, 20
	listPercent                      = 10
)

// A task is a run of new files that a renderer publishes in one directory.
type task struct {
	dir       *directory
	filesLeft int
}

// A directory takes a task's output.
type directory struct {
	path string
	// lastUsed is when the task last made a file there.
	lastUsed time.Time
	// doubtful says that a call failed, so the directory may or may not exist.
	doubtful bool
}

// outputDir returns the directory of the next new file, after the calls that a task makes on it first.
func (r *renderer) outputDir() (*directory, error) {
	if r.task.filesLeft == 0 {
		dir, err := r.makeDir()
		if err != nil {
			return nil, err
		}
		r.task = task{dir, 1 + r.random.IntN(2*meanFilesPerTask-1)}
	}
	r.task.filesLeft--
	dir := r.task.dir
	r.kind = r.kindOf(dir.path)
	if _, err := r.Mounts[r.mount].Size(dir.path); err != nil {
		return nil, blame("stat", dir.path, err)
	}
	if r.task.filesLeft == 0 && r.random.IntN(100) < r.shape().ListPercent {
		r.kind += ", listed"
		return dir, r.list(dir.path)
	}
	return dir, nil
}

func (r *renderer) kindOf(dir string) string {
	switch {
	case dir == r.dirs[0]:
		return "busiest"
	case strings.Contains(path.Base(dir), "_"):
		return "own"
	}
	return "shared"
}

// makeDir picks a task's directory and calls mkdir, as a task does whether or not another has made it.
func (r *renderer) makeDir() (*directory, error) {
	shared := r.dirs[1+r.busyDir.Uint64()]
	busiest := r.shape().BusiestPercent
	switch draw := r.random.IntN(100); {
	case draw < busiest:
		shared = r.dirs[0]
	case draw < busiest+(100-busiest)*ownDirPercent/(100-busiestDirPercent):
		return r.makeOwnDir(fmt.Sprintf("%s_%x_%x", shared, r.id, r.random.Uint64()))
	}
	err := r.Mounts[r.mount].Mkdir(shared)
	switch {
	case errors.Is(err, syscall.EEXIST):
		return &directory{path: shared}, nil
	case err == nil:
		return nil, fmt.Errorf("%w: %s was made a second time", errWrong, shared)
	}
	return nil, blame("mkdir", shared, err)
}

func (r *renderer) makeOwnDir(path string) (*directory, error) {
	err := r.Mounts[r.mount].Mkdir(path)
	dir := &directory{path: path, doubtful: err != nil}
	r.ownDirs = append(r.ownDirs, dir)
	if err == nil {
		r.book.changed(r.mount, 1)
	}
	return dir, blame("mkdir", path, err)
}

func (r *renderer) doubt(o *output) { r.doubted[o.path], r.doubted[o.draft()] = true, true }

// list checks that a listing has each of this thread's files once, and none that it has renamed or deleted.
// Other threads' files come and go meanwhile.
func (r *renderer) list(dir string) error {
	names, err := r.Mounts[r.mount].List(dir)
	if err != nil {
		return blame("list", dir, err)
	}
	dir += "/"
	unseen := map[string]bool{}
	for _, o := range r.standing {
		if o.doubtful {
			r.doubt(o)
		} else if strings.HasPrefix(o.path, dir) {
			unseen[o.path] = true
		}
	}
	for _, name := range names {
		if !strings.HasPrefix(strings.TrimPrefix(name, "."), r.stem) {
			continue
		}
		path := dir + name
		if !unseen[path] && !r.doubted[path] {
			return fmt.Errorf("%w: %s is listed twice, or after it was removed", errWrong, path)
		}
		delete(unseen, path)
	}
	for path := range unseen {
		return fmt.Errorf("%w: %s is not listed", errWrong, path)
	}
	return nil
}

// removeEmptiedDir removes the thread's oldest directory, if its task is over and its files are deleted.
func (r *renderer) removeEmptiedDir() {
	if len(r.ownDirs) == 0 {
		return
	}
	dir := r.ownDirs[0]
	if dir == r.task.dir || len(r.standing) > 0 && !r.standing[0].made.After(dir.lastUsed) {
		return
	}
	r.book.aside(r.mount, func() error {
		err := dir.remove(r.Mounts[r.mount])
		if errors.Is(err, syscall.ENOTEMPTY) && len(r.doubted) > 0 {
			err = r.list(dir.path) // a create that failed may have taken effect since
		}
		dir.doubtful = err != nil
		return err
	})
	if !dir.doubtful {
		r.ownDirs = r.ownDirs[1:]
		r.book.changed(r.mount, 1)
	}
}

func (d *directory) remove(m Mount) error {
	err := m.Rmdir(d.path)
	if d.doubtful && errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return blame("rmdir", d.path, err)
}

func (r *run) sweepDirs(ctx context.Context, left []*directory) error {
	if r.Leave {
		return nil
	}
	return r.share(ctx, len(left), func(_ *worker, m Mount, i int) error {
		if err := left[i].remove(m); !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
		return nil // as in removeEmptiedDir
	})
}
