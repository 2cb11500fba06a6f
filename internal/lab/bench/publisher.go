package bench

import (
	"context"
	"errors"
	"fmt"
	"path"
	"syscall"
	"time"
)

func (r *run) publish(ctx context.Context, t *tree, newJob func(*publisher) job, beside ...func(context.Context)) (*Result, error) {
	if err := r.plant(ctx, t); err != nil {
		return nil, err
	}
	var publishers []*publisher
	var threads []*thread
	for _, w := range r.workers() {
		p := newPublisher(w, t.outputs)
		publishers = append(publishers, p)
		threads = append(threads, &thread{job: newJob(p), mount: w.mount})
	}
	if err := r.drive(ctx, threads, false, beside...); err != nil {
		return nil, err
	}
	if r.part != nil {
		r.part()
	}
	var left []*output
	var leftDirs []*directory
	for i, p := range publishers {
		if threads[i].returned.Load() {
			left, leftDirs = append(left, p.standing...), append(leftDirs, p.ownDirs...)
		}
	}
	if r.Audit {
		r.audit(ctx, left)
	}
	return r.book.close(), errors.Join(r.sweep(ctx, left), r.sweepDirs(ctx, leftDirs), r.uproot(ctx, t))
}

func (r *run) audit(ctx context.Context, left []*output) {
	r.share(ctx, len(left), func(w *worker, m Mount, i int) error {
		if !left[i].doubtful {
			r.book.check(w.mount, func() error { return w.read(m, left[i].path, left[i].content) })
		}
		return nil
	})
}

func (r *run) sweep(ctx context.Context, left []*output) error {
	if r.Leave {
		return nil
	}
	return r.share(ctx, len(left), func(_ *worker, m Mount, i int) error { return left[i].remove(m) })
}

// An output is a file that one publisher made. No other writes or deletes it, so its bytes are always known.
type output struct {
	path string
	content
	made time.Time
	// witness is the mount that checks every version of the file, and then its absence, or else noWitness or peerWitness.
	// It is always the same mount, because only one that has seen the old can be stale.
	witness int
	// doubtful says that a call failed, so the file and its draft may or may not exist.
	doubtful bool
}

const (
	noWitness = -1
	// peerWitness stands for a mount of the copy at Checker.
	peerWitness = -2
)

func (o *output) draft() string { return draftOf(o.path) }

// draftOf returns the hidden name under which something is made before it is renamed into place.
func draftOf(final string) string {
	dir, name := path.Split(final)
	return dir + "." + name + ".part"
}

func (o *output) remove(m Mount) error {
	if !o.doubtful {
		return blame("unlink", o.path, m.Unlink(o.path))
	}
	for _, name := range []string{o.draft(), o.path} {
		if err := m.Unlink(name); err != nil && !errors.Is(err, syscall.ENOENT) {
			return blame("unlink", name, err)
		}
	}
	return nil
}

// A publisher is a worker that makes output.
type publisher struct {
	*worker
	dirs []string
	// stem begins the names of this publisher's files, and of no other's.
	stem string
	// count is the number of files and versions so far.
	count uint64
	// standing is the output that has not been deleted, oldest first.
	standing []*output
	// ownDirs are the directories that it made and has not removed, oldest first.
	ownDirs []*directory
	// latest is what was published last and is still to be checked.
	latest *output
}

func newPublisher(w *worker, dirs []string) *publisher {
	return &publisher{worker: w, dirs: dirs, stem: fmt.Sprintf("%s_%x.", word(w.random), w.id)}
}

func (p *publisher) newContent(size int64) content {
	p.count++
	return content{serial: p.id<<40 | p.count, size: size}
}

func (p *publisher) newOutput(dir string) *output {
	o := &output{made: time.Now(), witness: noWitness}
	o.path = fmt.Sprintf("%s/%s%04d.%s", dir, p.stem, p.count, extension(p.random))
	if p.random.IntN(p.CheckEvery) == 0 {
		o.witness = p.witness()
		if p.peer != nil && p.random.IntN(2) == 0 {
			o.witness = peerWitness
		}
	}
	p.standing = append(p.standing, o)
	return o
}

// fill publishes new bytes under the output's name, directly or by way of a draft.
func (p *publisher) fill(o *output, size int64, flags int, renamed bool) (err error) {
	o.content = p.newContent(size)
	m := p.Mounts[p.mount]
	if !renamed {
		err = p.write(m, o.path, flags, o.content)
	} else if err = p.write(m, o.draft(), syscall.O_EXCL, o.content); err == nil {
		err = blame("rename", o.draft(), m.Rename(o.draft(), o.path))
		p.watch.lap(renaming)
	}
	if o.doubtful = err != nil; o.doubtful {
		return err
	}
	if o.witness != noWitness {
		p.latest = o
	}
	changes := 1 + min(size, 1) // the name, and the bytes if there are any
	if renamed {
		changes++
	}
	p.book.changed(p.mount, changes)
	return nil
}

func (p *publisher) checkLatest() {
	o := p.latest
	p.latest = nil
	switch {
	case o == nil:
	case o.witness == peerWitness:
		p.claim(Claim{Path: o.path, Serial: o.serial, Size: o.size})
	default:
		p.book.check(o.witness, func() error { return p.read(p.Mounts[o.witness], o.path, o.content) })
	}
}
