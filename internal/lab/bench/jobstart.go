package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// Every task opens the first commonInputs inputs, and a few of the rest.
	commonInputs, otherInputs = 50, 10
	// missesPerInput is how many directories of a search path are tried in vain before each open.
	missesPerInput  = 2
	replaceInterval = 200 * time.Millisecond
	// An input's serial holds its version above its index.
	versionShift = 20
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
		starter := &starter{worker: w, scene: s, popular: popularity(w.random, len(t.inputs)-commonInputs)}
		threads = append(threads, &thread{job: starter, mount: w.mount})
	}
	replacer := r.newWorker(r.survivors[0], len(threads))
	if err := r.drive(ctx, threads, true, func(ctx context.Context) { s.keepReplacing(ctx, replacer) }); err != nil {
		return nil, err
	}
	return r.book.close(), r.uproot(ctx, t)
}

// A scene is the inputs of a job. Each common one is replaced by one copy of the
// benchmark, which can therefore tell when its own mounts read it stale. A
// replacement ends in its version number, so anyone can check its bytes.
type scene struct {
	inputs []input
	// confirmed has the latest versions whose rename has returned to this copy.
	confirmed [commonInputs]atomic.Uint64
}

// version returns the bytes of an input at the given version.
func (s *scene) version(r *run, i int, version uint64, buffer []byte) []byte {
	c := s.inputs[i].content
	c.serial |= version << versionShift
	buffer = append(buffer[:0], make([]byte, c.size)...)
	r.stream(c).XORKeyStream(buffer, buffer)
	if version == 0 {
		return buffer
	}
	return binary.BigEndian.AppendUint64(buffer, version)
}

func (s *scene) keepReplacing(ctx context.Context, w *worker) {
	for version := uint64(1); wait.For(ctx, replaceInterval); version++ {
		i := w.random.IntN(commonInputs)
		if i%w.Copies != w.Copy {
			continue
		}
		w.buffer = s.version(w.run, i, version, w.buffer)
		began := time.Now()
		err := replace(w.Mounts[w.mount], s.inputs[i].path, w.buffer)
		if err == nil {
			s.confirmed[i].Store(version)
		}
		w.book.extra("replace", "inputs", w.mount, began, int64(len(w.buffer)), err)
	}
}

func replace(m Mount, name string, data []byte) error {
	draft := name + ".part"
	file, err := m.Open(draft, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_TRUNC)
	if err != nil {
		return blame("create", draft, err)
	}
	if _, err := file.Write(data); err != nil {
		file.Close()
		return blame("write", draft, err)
	}
	if err := file.Close(); err != nil {
		return blame("close", draft, err)
	}
	return blame("rename", draft, m.Rename(draft, name))
}

// A starter is the job of JobStart.
type starter struct {
	*worker
	*scene
	popular  *rand.Zipf
	got      bytes.Buffer
	expected []byte
}

func (s *starter) work() (int64, error) {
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

// load reads input i, and checks that it is one whole version and no older than it may be.
func (s *starter) load(i int) error {
	in := s.inputs[i]
	var oldest, version uint64
	if i < commonInputs {
		oldest = s.confirmed[i].Load()
	}
	file, err := s.Mounts[s.mount].Open(in.path, syscall.O_RDONLY)
	if err != nil {
		return blame("open", in.path, err)
	}
	defer file.Close()
	s.got.Reset()
	s.got.Grow(2 * smallBytes)
	if _, err := io.Copy(&s.got, file); err != nil {
		return blame("read", in.path, err)
	}
	if int64(s.got.Len()) == in.size+8 {
		version = binary.BigEndian.Uint64(s.got.Bytes()[in.size:])
	}
	s.expected = s.version(s.run, i, version, s.expected)
	switch {
	case !bytes.Equal(s.got.Bytes(), s.expected):
		return fmt.Errorf("%w: %s holds bytes that were never written", errWrong, in.path)
	case version < oldest:
		return fmt.Errorf("%w: %s is stale: version %d after %d was published", errWrong, in.path, version, oldest)
	}
	return nil
}
