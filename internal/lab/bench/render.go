package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"sync"
	"syscall"
	"time"
)

// The shape of the main job.
const (
	inputCallsPerFile    = 10
	replacePercent       = 10
	renamePercent        = 50
	inputReplaceInterval = 2 * time.Second
)

// Render runs the main job: consult shared inputs, publish a file, delete an old one.
// Meanwhile inputs are replaced, and so are files that victims are writing.
func Render(ctx context.Context, c Config) (*Result, error) {
	r, err := newRun("render", "files", c)
	if err != nil {
		return nil, err
	}
	random := r.sharedRandom()
	inputs, outputs, textures := inputFiles, outputDirs, &textures{}
	if r.shape().Inputs == 0 {
		inputs = 0
	}
	if r.shape().BusiestPercent == 100 {
		outputs = 2
	}
	t := newTree(random, r.root, inputs, outputs)
	t.outputs[0] = cmp.Or(r.BusiestDir, t.outputs[0])
	if inputs == 0 && r.shape().BusiestPercent == 100 && r.BusiestDir != "" {
		clear(t.levels[:]) // nothing else is used
	}
	if inputs > 0 {
		if textures, err = r.addTextures(random, t); err != nil {
			return nil, err
		}
	}
	s := &scene{inputs: t.inputs, grows: true}
	part, err := r.meetPeers(ctx, s)
	if err != nil {
		return nil, err
	}
	r.part = sync.OnceFunc(part)
	defer r.part()
	threads := len(r.Mounts) * r.Writers
	replacer := r.newWorker(r.survivors[0], threads)
	var beside []func(context.Context)
	if inputs > 0 {
		beside = append(beside, func(ctx context.Context) { s.keepReplacing(ctx, replacer, inputReplaceInterval) })
	}
	for i, victim := range r.Victims {
		survivor := newPublisher(r.newWorker(r.survivors[i%len(r.survivors)], threads+1+i), t.outputs)
		beside = append(beside, func(ctx context.Context) { survivor.keepRerunning(ctx, victim) })
	}
	result, err := r.publish(ctx, t, func(p *publisher) job { return newRenderer(p, s, textures) }, beside...)
	if r.Tail != "" {
		err = errors.Join(err, r.book.writeBands(r.Tail))
	}
	return result, err
}

// A renderer is the job of Render.
type renderer struct {
	*publisher
	scene                           sceneReader
	textures                        *textures
	busyInput, busyTexture, busyDir *rand.Zipf
	task                            task
	// doubted has the paths on which a call has failed. A listing may have them or not.
	doubted map[string]bool
	// kind says where the present file goes, and what came before it.
	kind string
}

func newRenderer(p *publisher, s *scene, t *textures) *renderer {
	return &renderer{publisher: p, scene: sceneReader{worker: p.worker, scene: s}, textures: t, doubted: map[string]bool{},
		busyInput:   popularity(p.random, len(s.inputs)),
		busyTexture: popularity(p.random, len(t.files)),
		busyDir:     popularity(p.random, len(p.dirs)-1)}
}

func (r *renderer) work(due time.Time) (int64, error) {
	r.watch = stopwatch{last: due}
	r.watch.lap(queueing)
	size, err := r.render()
	if size <= smallBytes && err == nil {
		r.book.split(r.mount, &r.watch, r.kind)
	}
	return size, err
}

func (r *renderer) render() (int64, error) {
	size := outputSize(r.random)
	if most := r.shape().MostBytes; most > 0 {
		size = min(size, most)
	}
	for range r.shape().Inputs {
		if err := r.consult(); err != nil {
			return size, err
		}
	}
	r.watch.lap(consulting)
	renamed := r.random.IntN(100) < renamePercent
	if len(r.standing) > 0 && r.random.IntN(100) < replacePercent {
		if old := r.standing[r.random.IntN(len(r.standing))]; !old.doubtful {
			r.kind = r.kindOf(path.Dir(old.path))
			return size, r.fill(old, size, syscall.O_TRUNC, renamed)
		}
	}
	dir, err := r.outputDir()
	if err != nil {
		return size, err
	}
	r.watch.lap(checkingDir)
	o := r.newOutput(dir.path)
	dir.lastUsed = o.made
	return size, r.fill(o, size, syscall.O_EXCL, renamed)
}

// consult makes one call on a shared input. Four in five only look it up.
func (r *renderer) consult() error {
	m, i := r.Mounts[r.mount], int(r.busyInput.Uint64())
	path := r.scene.inputs[i].path
	switch r.random.IntN(10) {
	case 0:
		return r.textures.readTile(r.worker, int(r.busyTexture.Uint64()))
	case 1:
		return r.scene.load(i)
	case 2, 3:
		return absent(m, path+".local")
	case 4, 5:
		return blame("access", path, m.Access(path))
	}
	return r.scene.stat(i)
}

// tidy deletes up to two old files, so that deletes catch up with creates after a slow spell.
func (r *renderer) tidy() {
	r.checkLatest()
	r.removeEmptiedDir()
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
		if o.doubtful {
			r.doubt(o)
		} else if o.witness == peerWitness {
			r.claim(Claim{Path: o.path, Gone: true})
		} else if o.witness != noWitness {
			r.book.aside(o.witness, func() error { return absent(r.Mounts[o.witness], o.path) })
		}
	}
}
