package history

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A Timeline is the history that snapshots are judged against. Its calls come one at a time, from any mount, and each changes
// the tree at one instant. So a snapshot must show what the tree had after some call: no earlier than the last that
// was confirmed before the snapshot was asked for, and no later than the last that began before it was confirmed.
//
// A call that fails may still take effect, so the timeline then moves to a new room.
type Timeline struct {
	// Dir must exist. Each room is a directory in it.
	Dir string

	mu    sync.Mutex
	rooms []*timelineRoom
}

// A Tree is as much of an FS as a snapshot has.
type Tree interface {
	Open(path string, flags int) (File, error)
	Stat(path string) (Info, error)
	List(path string) ([]string, error)
}

type timelineRoom struct {
	dir string
	// files has each path that exists. That of a directory has nil.
	files map[string]*timelineFile
	// moments begins with the time before the room was made.
	moments []moment
	failed  bool
}

type timelineFile struct {
	mode  uint32
	bytes []byte
}

type moment struct {
	call, image string
	// confirmed is zero unless the call has succeeded.
	began, confirmed time.Time
}

// timelineDirs lie in different partitions. The last is moved between the other two.
var timelineDirs = []string{".", "a", "b", "a/c"}

// Step makes one call. One step may be under way at a time.
func (t *Timeline) Step(fs FS, random *rand.Rand) error {
	t.mu.Lock()
	if len(t.rooms) == 0 || t.rooms[len(t.rooms)-1].failed {
		dir := path.Join(t.Dir, fmt.Sprint("room", len(t.rooms)))
		t.rooms = append(t.rooms, &timelineRoom{dir: dir, files: map[string]*timelineFile{}, moments: []moment{{call: "nothing"}}})
	}
	r := t.rooms[len(t.rooms)-1]
	what, call := r.plan(fs, random)
	r.moments = append(r.moments, moment{call: what, image: r.image(), began: time.Now()})
	t.mu.Unlock()
	err := call()
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.failed = err != nil; r.failed {
		return fmt.Errorf("%s in %s: %w", what, r.dir, err)
	}
	r.moments[len(r.moments)-1].confirmed = time.Now()
	return nil
}

// plan makes a change to the model, and returns the call that makes it to the room.
func (r *timelineRoom) plan(fs FS, random *rand.Rand) (what string, call func() error) {
	in := func(name string) string { return path.Join(r.dir, name) }
	if made := len(r.moments) - 1; made < len(timelineDirs) {
		r.files[timelineDirs[made]] = nil
		return "mkdir " + timelineDirs[made], func() error { return fs.Mkdir(in(timelineDirs[made])) }
	}
	inner, moved := "a/c", "b/c"
	if _, ok := r.files[inner]; !ok {
		inner, moved = moved, inner
	}
	anyName := func() string { return fmt.Sprint([]string{"a", "b", inner}[random.IntN(3)], "/", random.IntN(2)) }
	name, other := anyName(), anyName()
	f := r.files[name]
	opened := func(flags int, use func(File) error) func() error {
		return func() error {
			file, err := fs.Open(in(name), os.O_WRONLY|flags)
			if err != nil {
				return err
			}
			return errors.Join(use(file), file.Close())
		}
	}
	switch kind := random.IntN(12); {
	case f == nil:
		r.files[name] = &timelineFile{mode: 0o644}
		return "create " + name, opened(os.O_CREATE|os.O_EXCL, func(File) error { return nil })
	case kind == 0:
		delete(r.files, name)
		return "unlink " + name, func() error { return fs.Unlink(in(name)) }
	case kind == 1 && r.files[other] == nil:
		r.files[other] = f
		return "link " + name + " " + other, func() error { return fs.Link(in(name), in(other)) }
	case kind <= 3 && r.files[other] != f:
		delete(r.files, name)
		r.files[other] = f
		return "rename " + name + " " + other, func() error { return fs.Rename(in(name), in(other), 0) }
	case kind == 4:
		for old, f := range maps.Clone(r.files) {
			if rest, ok := strings.CutPrefix(old, inner); ok {
				delete(r.files, old)
				r.files[moved+rest] = f
			}
		}
		return "rename " + inner, func() error { return fs.Rename(in(inner), in(moved), 0) }
	case kind == 5:
		f.mode ^= 0o004
		return "chmod " + name, func() error { return fs.Chmod(in(name), f.mode) }
	case kind == 6:
		f.bytes = f.bytes[:random.IntN(2)*random.IntN(len(f.bytes)+1)]
		return fmt.Sprint("truncate ", name, " ", len(f.bytes)), opened(0, func(file File) error { return file.Truncate(int64(len(f.bytes))) })
	}
	data, at := make([]byte, 1+random.IntN(100_000)), random.IntN(min(len(f.bytes), 50_000)+1)
	rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	f.bytes = slices.Concat(f.bytes[:at], data, f.bytes[min(at+len(data), len(f.bytes)):])
	return fmt.Sprint("write ", name, " ", at, "+", len(data)), opened(0, func(file File) error { return file.Write(data, int64(at)) })
}

func (r *timelineRoom) image() string {
	var image strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.files)) {
		if image.WriteString(name); r.files[name] != nil {
			fmt.Fprintf(&image, " %o %d %08x", r.files[name].mode, len(r.files[name].bytes), crc32.ChecksumIEEE(r.files[name].bytes))
		}
		image.WriteString("; ")
	}
	return image.String()
}

// load fills a room's model with what a tree has at a path, and beneath it.
func (r *timelineRoom) load(tree Tree, name string) error {
	names, err := tree.List(path.Join(r.dir, name))
	if errors.Is(err, syscall.ENOTDIR) {
		r.files[name], err = loadTimelineFile(tree, path.Join(r.dir, name))
		return err
	}
	if name == "." && errors.Is(err, syscall.ENOENT) {
		return nil
	}
	r.files[name] = nil
	for _, entry := range names {
		err = errors.Join(err, r.load(tree, path.Join(name, entry)))
	}
	return err
}

func loadTimelineFile(tree Tree, name string) (*timelineFile, error) {
	info, err := tree.Stat(name)
	if err != nil {
		return nil, err
	}
	file, err := tree.Open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	bytes := make([]byte, info.Size+1)
	n, err := file.Read(bytes, 0)
	return &timelineFile{info.Mode, bytes[:max(n, 0)]}, err
}

// ErrNoInstant means that a snapshot shows what the timeline never had, or had at another time.
var ErrNoInstant = errors.New("it shows no instant of the history")

// Judge reads a snapshot that was asked for at one time, and confirmed at another. The second is zero if its outcome was unknown.
// Any error but ErrNoInstant says only that the snapshot could not be read.
func (t *Timeline) Judge(snapshot Tree, asked, confirmed time.Time) error {
	t.mu.Lock()
	rooms := slices.Clone(t.rooms)
	t.mu.Unlock()
	for _, r := range rooms {
		shown := &timelineRoom{dir: r.dir, files: map[string]*timelineFile{}}
		if err := shown.load(snapshot, "."); err != nil {
			return fmt.Errorf("reading %s: %w", r.dir, err)
		}
		t.mu.Lock()
		possible := r.between(asked, confirmed)
		t.mu.Unlock()
		if image := shown.image(); !slices.ContainsFunc(possible, func(m moment) bool { return m.image == image }) {
			return fmt.Errorf("%w: %s has %q, and had %q after %q, and then %d other states", ErrNoInstant, r.dir, image, possible[0].image, possible[0].call, len(possible)-1)
		}
	}
	return nil
}

func (r *timelineRoom) between(from, to time.Time) []moment {
	first, last := 0, 0
	for i, m := range r.moments {
		if !m.confirmed.IsZero() && m.confirmed.Before(from) {
			first = i
		}
		if to.IsZero() || !m.began.After(to) {
			last = i
		}
	}
	return slices.Clone(r.moments[first : last+1])
}
