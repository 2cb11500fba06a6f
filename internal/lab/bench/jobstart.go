package bench

import (
	"context"
	"math/rand/v2"
	"path"
	"time"
)

const (
	// Every task opens the first commonInputs inputs, and a few of the rest.
	commonInputs, otherInputs = 50, 10
	// missesPerInput is how many directories of a search path are tried in vain before each open.
	missesPerInput  = 2
	replaceInterval = 200 * time.Millisecond
)

// JobStart starts tasks that each open 60 inputs and probe for 120 missing ones, while inputs are
// replaced. At a fixed rate all mounts start a task at the same instant.
func JobStart(ctx context.Context, c Config) (*Result, error) {
	r, err := newRun("jobstart", "tasks", c)
	if err != nil {
		return nil, err
	}
	t := newTree(r.sharedRandom(), r.root, inputFiles, 0)
	if err := r.plant(ctx, t); err != nil {
		return nil, err
	}
	s := &scene{inputs: t.inputs}
	var threads []*thread
	for _, w := range r.workers() {
		starter := &starter{sceneReader: sceneReader{worker: w, scene: s}, popular: popularity(w.random, len(t.inputs)-commonInputs)}
		threads = append(threads, &thread{job: starter, mount: w.mount})
	}
	replacer := r.newWorker(r.survivors[0], len(threads))
	if err := r.drive(ctx, threads, true, func(ctx context.Context) { s.keepReplacing(ctx, replacer, replaceInterval) }); err != nil {
		return nil, err
	}
	return r.book.close(), r.uproot(ctx, t)
}

// A starter is the job of JobStart.
type starter struct {
	sceneReader
	popular *rand.Zipf
}

func (s *starter) work(time.Time) (int64, error) {
	for _, i := range s.random.Perm(commonInputs + otherInputs) {
		if i >= commonInputs {
			i = commonInputs + int(s.popular.Uint64())
		}
		for miss := range missesPerInput {
			elsewhere := path.Dir(s.inputs[miss].path) + "/lib" + path.Base(s.inputs[i].path)
			if err := absent(s.Mounts[s.mount], elsewhere); err != nil {
				return 0, err
			}
		}
		// A stale input does not end the task, or giving wrong answers would be a way to go faster.
		s.book.check(s.mount, func() error { return s.load(i) })
	}
	return 0, nil
}

func (s *starter) tidy() {}
