package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// An input's serial holds its version above its index.
	versionShift = 20
	versionBytes = 8
)

// A scene is the inputs of a job. Each common one is replaced by one copy of the
// benchmark, which can therefore tell when its own mounts read it stale. A
// replacement ends in its version number, so anyone can check its bytes.
type scene struct {
	inputs []input
	// grows gives each version a size of its own, so that a stale stat shows.
	grows bool
	// begun has the latest versions that this copy has started to write, and confirmed those whose rename has returned.
	begun, confirmed [commonInputs]atomic.Uint64
}

// replaces reports whether this copy is the one that replaces input i.
func (r *run) replaces(i int) bool { return i < commonInputs && i%r.Copies == r.Copy }

// oldest returns the oldest version of input i that a call made from now on may see.
func (s *scene) oldest(i int) uint64 {
	if i >= commonInputs {
		return 0
	}
	return s.confirmed[i].Load()
}

func (s *scene) size(i int, version uint64) int64 {
	size := s.inputs[i].size
	if version > 0 {
		size += versionBytes
	}
	if s.grows {
		size += int64(version)
	}
	return size
}

// version returns the bytes of an input at the given version.
func (s *scene) version(r *run, i int, version uint64, buffer []byte) []byte {
	c := s.inputs[i].content
	c.serial |= version << versionShift
	buffer = append(buffer[:0], make([]byte, s.size(i, version))...)
	r.stream(c, 0).XORKeyStream(buffer, buffer)
	if version > 0 {
		binary.BigEndian.PutUint64(buffer[len(buffer)-versionBytes:], version)
	}
	return buffer
}

func (s *scene) keepReplacing(ctx context.Context, w *worker, interval time.Duration) {
	for version := uint64(1); wait.For(ctx, interval); version++ {
		if i := w.random.IntN(commonInputs); w.replaces(i) {
			s.publish(w, i, version)
		}
	}
}

func (s *scene) publish(w *worker, i int, version uint64) {
	w.buffer = s.version(w.run, i, version, w.buffer)
	s.begun[i].Store(version)
	began := time.Now()
	err := replace(w.Mounts[w.mount], s.inputs[i].path, w.buffer)
	if err == nil {
		s.confirmed[i].Store(version)
	}
	w.book.extra("replace", "inputs", w.mount, began, int64(len(w.buffer)), err)
	if err == nil && w.peer != nil {
		w.claim(Claim{Input: i, Version: version})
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

// A sceneReader is a worker that checks a scene's inputs as it uses them.
type sceneReader struct {
	*worker
	*scene
	got      bytes.Buffer
	expected []byte
}

// load reads input i, and checks that it is one whole version and no older than it may be.
func (s *sceneReader) load(i int) error {
	in, oldest := s.inputs[i], s.oldest(i)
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
	var version uint64
	if end := int64(s.got.Len()) - versionBytes; end >= in.size {
		version = binary.BigEndian.Uint64(s.got.Bytes()[end:])
	}
	s.expected = s.version(s.run, i, version, s.expected)
	if !bytes.Equal(s.got.Bytes(), s.expected) {
		return fmt.Errorf("%w: %s holds bytes that were never written", errWrong, in.path)
	}
	return fresh(in.path, version, oldest)
}

// stat checks that input i has the size of a version that it may have. The scene must grow.
func (s *sceneReader) stat(i int) error {
	in, oldest := s.inputs[i], s.oldest(i)
	size, err := s.Mounts[s.mount].Size(in.path)
	if err != nil {
		return blame("stat", in.path, err)
	}
	version := uint64(max(size-in.size-versionBytes, 0))
	unwritten := i >= commonInputs && version > 0 || s.replaces(i) && version > s.begun[i].Load()
	if size != s.size(i, version) || unwritten {
		return fmt.Errorf("%w: %s has %d bytes, as no version of it did", errWrong, in.path, size)
	}
	return fresh(in.path, version, oldest)
}

func fresh(path string, version, oldest uint64) error {
	if version < oldest {
		return fmt.Errorf("%w: %s is stale: version %d after %d was published", errWrong, path, version, oldest)
	}
	return nil
}
