package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"syscall"
	"time"
)

// The shape of the main job.
const (
	inputCallsPerFile = 10
	replacePercent    = 10
	renamePercent     = 50
)

// Render runs the main job: consult shared inputs, publish a file, delete an old one.
func Render(ctx context.Context, c Config) (*Result, error) {
	r, err := newRun("render", "files", c)
	if err != nil {
		return nil, err
	}
	t := newTree(r.sharedRandom(), r.root, inputFiles, outputDirs)
	return r.publish(ctx, t, func(p *publisher) job {
		return &renderer{publisher: p, inputs: t.inputs, popular: popularity(p.random, len(t.inputs))}
	})
}

// HotDir creates small files under new names in one directory, from every mount, and deletes nothing
// meanwhile. With several directories it does the same work spread evenly, to compare with.
func HotDir(ctx context.Context, c Config, directories int, fileBytes int64) (*Result, error) {
	r, err := newRun("hotdir", "files", c)
	if err != nil {
		return nil, err
	}
	if directories < 1 || fileBytes < 0 {
		return nil, errors.New("--directories must be positive, and --bytes not negative")
	}
	return r.publish(ctx, newTree(r.sharedRandom(), r.root, 0, directories), func(p *publisher) job { return creator{p, fileBytes} })
}

func (r *run) publish(ctx context.Context, t *tree, newJob func(*publisher) job) (*Result, error) {
	if err := r.plant(ctx, t); err != nil {
		return nil, err
	}
	var publishers []*publisher
	var threads []*thread
	for _, w := range r.workers() {
		p := &publisher{worker: w, dirs: t.outputs, busy: popularity(w.random, len(t.outputs)), stem: word(w.random)}
		publishers = append(publishers, p)
		threads = append(threads, &thread{job: newJob(p), mount: w.mount})
	}
	if err := r.drive(ctx, threads, false); err != nil {
		return nil, err
	}
	var left []*output
	for i, p := range publishers {
		if threads[i].returned.Load() {
			left = append(left, p.standing...)
		}
	}
	if r.Audit {
		r.audit(ctx, left)
	}
	return r.book.close(), errors.Join(r.sweep(ctx, left), r.uproot(ctx, t))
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
	// witness is the mount that checks every version of the file, and then its absence, or noWitness.
	// It is always the same mount, because only one that has seen the old can be stale.
	witness int
	// doubtful says that a call failed, so the file and its draft may or may not exist.
	doubtful bool
}

const noWitness = -1

func (o *output) draft() string {
	dir, name := path.Split(o.path)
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
	busy *rand.Zipf
	stem string
	// count is the number of files and versions so far.
	count uint64
	// standing is the output that has not been deleted, oldest first.
	standing []*output
	// latest is what was published last and is still to be checked.
	latest *output
}

func (p *publisher) newOutput(dir string) *output {
	o := &output{made: time.Now(), witness: noWitness}
	o.path = fmt.Sprintf("%s/%s_%x.%04d.%s", dir, p.stem, p.id, p.count, extension(p.random))
	if p.random.IntN(p.CheckEvery) == 0 {
		o.witness = p.witness()
	}
	p.standing = append(p.standing, o)
	return o
}

// fill publishes new bytes under the output's name, directly or by way of a draft.
func (p *publisher) fill(o *output, size int64, flags int, renamed bool) (err error) {
	p.count++
	o.content = content{serial: p.id<<40 | p.count, size: size}
	m := p.Mounts[p.mount]
	if !renamed {
		err = p.write(m, o.path, flags, o.content)
	} else if err = p.write(m, o.draft(), syscall.O_EXCL, o.content); err == nil {
		err = blame("rename", o.draft(), m.Rename(o.draft(), o.path))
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
	if o := p.latest; o != nil {
		p.latest = nil
		p.book.check(o.witness, func() error { return p.read(p.Mounts[o.witness], o.path, o.content) })
	}
}

// A creator is the job of HotDir.
type creator struct {
	*publisher
	size int64
}

func (c creator) work() (int64, error) {
	return c.size, c.fill(c.newOutput(c.dirs[c.random.IntN(len(c.dirs))]), c.size, syscall.O_EXCL, false)
}

func (c creator) tidy() { c.checkLatest() }

// A renderer is the job of Render.
type renderer struct {
	*publisher
	inputs  []input
	popular *rand.Zipf
}

func (r *renderer) work() (int64, error) {
	size := outputSize(r.random)
	for range inputCallsPerFile {
		if err := r.consult(&r.inputs[r.popular.Uint64()]); err != nil {
			return size, err
		}
	}
	renamed := r.random.IntN(100) < renamePercent
	if len(r.standing) > 0 && r.random.IntN(100) < replacePercent {
		if old := r.standing[r.random.IntN(len(r.standing))]; !old.doubtful {
			return size, r.fill(old, size, syscall.O_TRUNC, renamed)
		}
	}
	return size, r.fill(r.newOutput(r.dirs[r.busy.Uint64()]), size, syscall.O_EXCL, renamed)
}

// consult makes one call on a shared input. Four in five only look it up.
func (r *renderer) consult(in *input) error {
	m := r.Mounts[r.mount]
	switch draw := r.random.IntN(10); {
	case draw < 2:
		return r.read(m, in.path, in.content)
	case draw < 4:
		return absent(m, in.path+".local")
	case draw < 6:
		return blame("access", in.path, m.Access(in.path))
	}
	size, err := m.Size(in.path)
	if err == nil && size != in.size {
		return fmt.Errorf("%w: %s has %d bytes, not %d", errWrong, in.path, size, in.size)
	}
	return blame("stat", in.path, err)
}

// tidy deletes up to two old files, so that deletes catch up with creates after a slow spell.
func (r *renderer) tidy() {
	r.checkLatest()
	for range 2 {
		if len(r.standing) == 0 || time.Since(r.standing[0].made) < r.Keep {
			return
		}
		o := r.standing[0]
		if err := r.book.delete(r.mount, func() error { return o.remove(r.Mounts[r.mount]) }); err != nil {
			o.doubtful = true
			return
		}
		r.standing = r.standing[1:]
		if o.witness != noWitness && !o.doubtful {
			r.book.aside(o.witness, func() error { return absent(r.Mounts[o.witness], o.path) })
		}
	}
}
