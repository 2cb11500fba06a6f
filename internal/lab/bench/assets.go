package bench

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"
	"time"
)

// The directories and files of one version of an asset, relative to its top.
var (
	versionDirs  = []string{"", "/geometry"}
	versionFiles = []string{"/asset.usd", "/manifest.json", "/geometry/high.abc", "/geometry/proxy.abc"}
)

// keptVersions is the latest and the one before, which a task may still be reading.
const keptVersions = 2

// A linker is a Mount that makes and follows symbolic links.
type linker interface {
	Symlink(target, path string) error
}

// Trees publishes versions of assets. Each is a small tree, which is built under a
// hidden name, renamed into place, and made the latest by swapping a symbolic link.
func Trees(ctx context.Context, c Config) (*Result, error) {
	r, err := newRun("trees", "trees", c)
	if err != nil {
		return nil, err
	}
	t := newTree(r.sharedRandom(), r.root, 0, outputDirs)
	var threads []*thread
	for _, w := range r.workers() {
		links, ok := r.Mounts[w.mount].(linker)
		if !ok {
			return nil, fmt.Errorf("%s has no symbolic links", r.Mounts[w.mount].Name())
		}
		threads = append(threads, &thread{job: newAsset(newPublisher(w, t.outputs), links), mount: w.mount})
	}
	if err := r.plant(ctx, t); err != nil {
		return nil, err
	}
	if err := r.drive(ctx, threads, false); err != nil {
		return nil, err
	}
	result := r.book.close()
	err = r.share(ctx, len(threads), func(_ *worker, _ Mount, i int) error {
		if r.Leave || !threads[i].returned.Load() {
			return nil
		}
		return threads[i].job.(*asset).remove()
	})
	return result, errors.Join(err, r.uproot(ctx, t))
}

// An asset is the job of Trees. A version that fails voids the run, and is left as it lies.
type asset struct {
	*publisher
	links linker
	link  string
	// reader is the mount that checks. It is always the same, because only one that has seen the old link can be stale.
	reader int
	// versions are the tops of the published trees, oldest first.
	versions []string
	// unchecked has the files of the version that has just been published.
	unchecked []content
}

func newAsset(p *publisher, links linker) *asset {
	dir := p.dirs[popularity(p.random, len(p.dirs)).Uint64()]
	return &asset{publisher: p, links: links, link: dir + "/" + p.stem + "latest", reader: p.witness()}
}

// work reports no bytes, so that the wait of every tree counts, whatever its size.
func (a *asset) work(time.Time) (int64, error) {
	m, top := a.Mounts[a.mount], fmt.Sprintf("%s/%sv%d", path.Dir(a.link), a.stem, a.count)
	a.count++
	files, err := a.build(m, draftOf(top))
	if err != nil {
		return 0, err
	}
	if err := m.Rename(draftOf(top), top); err != nil {
		return 0, blame("rename", draftOf(top), err)
	}
	newLink := top + ".link"
	if err := a.links.Symlink(path.Base(top), newLink); err != nil {
		return 0, blame("symlink", newLink, err)
	}
	if err := m.Rename(newLink, a.link); err != nil {
		return 0, blame("rename", newLink, err)
	}
	a.versions, a.unchecked = append(a.versions, top), files
	const renamesAndLink = 3
	a.book.changed(a.mount, int64(len(versionDirs)+2*len(versionFiles)+renamesAndLink))
	return 0, nil
}

func (a *asset) build(m Mount, top string) ([]content, error) {
	for _, dir := range versionDirs {
		if err := m.Mkdir(top + dir); err != nil {
			return nil, blame("mkdir", top+dir, err)
		}
	}
	files := make([]content, len(versionFiles))
	for i, name := range versionFiles {
		files[i] = a.newContent(smallSize(a.random))
		if err := a.write(m, top+name, syscall.O_EXCL, files[i]); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func (a *asset) tidy() {
	if a.random.IntN(a.CheckEvery) == 0 {
		for i, file := range a.unchecked {
			a.book.check(a.reader, func() error { return a.read(a.Mounts[a.reader], a.link+versionFiles[i], file) })
		}
	}
	a.unchecked = nil
	if len(a.versions) > keptVersions && a.book.delete(a.mount, a.removeOldest) == nil {
		a.book.changed(a.mount, int64(len(versionDirs)+len(versionFiles)-1)) // delete has counted one
	}
}

func (a *asset) removeOldest() (err error) {
	m, top := a.Mounts[a.mount], a.versions[0]
	a.versions = a.versions[1:]
	for _, name := range versionFiles {
		err = errors.Join(err, blame("unlink", top+name, m.Unlink(top+name)))
	}
	for _, dir := range slices.Backward(versionDirs) {
		err = errors.Join(err, blame("rmdir", top+dir, m.Rmdir(top+dir)))
	}
	return err
}

func (a *asset) remove() error {
	if len(a.versions) == 0 {
		return nil
	}
	err := blame("unlink", a.link, a.Mounts[a.mount].Unlink(a.link))
	for len(a.versions) > 0 {
		err = errors.Join(err, a.removeOldest())
	}
	return err
}
