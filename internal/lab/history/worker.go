package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	hurriedSteps = 2
	probePause   = 250 * time.Millisecond
	// A call that takes slowCall is noted, so that the judge can ask why.
	slowCall = 500 * time.Millisecond
)

// A worker is one process on one mount.
type worker struct {
	load   *Load
	ctx    context.Context
	id     int
	place  int // of its mount in the list
	mount  Mount
	random *rand.Rand
	// troubled says that a call has failed without a POSIX reason.
	troubled bool
	hurried  int
	// buffer is what long files are read into.
	buffer []byte
}

func (w *worker) play(s *stage) {
	for w.rest(); w.ctx.Err() == nil; w.rest() {
		r := s.room.Load()
		if w.load.isWorn(r) && s.renewing.CompareAndSwap(false, true) {
			if next, err := w.furnish(r.workload); err == nil {
				s.room.Store(next)
			}
			s.renewing.Store(false)
		} else {
			r.step(&visit{w, r})
		}
		w.awaitMount()
	}
}

// furnish makes a room. One that was left unfinished is never used, since its unknown calls may yet land.
func (w *worker) furnish(kind *workload) (*room, error) {
	r := &room{workload: kind, number: w.load.serial.Add(1)}
	r.dir = fmt.Sprintf("%s-%d", kind.name, r.number)
	v := &visit{w, r}
	if err := v.makeDirs("."); err != nil {
		return nil, err
	}
	if err := kind.furnish(v); err != nil {
		return nil, err
	}
	w.load.furnished.Lock()
	defer w.load.furnished.Unlock()
	w.load.rooms = append(w.load.rooms, r)
	return r, nil
}

func (w *worker) rest() {
	if w.hurried > 0 {
		w.hurried--
	} else if w.doze(time.Duration(w.random.ExpFloat64()*float64(w.load.config.Pause)), *w.load.hurry.Load()) {
		w.hurried = hurriedSteps - 1
	}
}

// linger waits as a process does that has a file open.
func (w *worker) linger(most time.Duration) {
	w.doze(time.Duration(w.random.Float64()*float64(most)), nil)
}

func (w *worker) doze(d time.Duration, alarm <-chan struct{}) (woken bool) {
	select {
	case <-alarm:
		return true
	case <-time.After(d):
	case <-w.ctx.Done():
	}
	return false
}

// awaitMount keeps a dead mount from filling the record with unknown outcomes.
func (w *worker) awaitMount() {
	for w.troubled && w.ctx.Err() == nil {
		w.doze(probePause, nil)
		w.troubled = false
		w.do("probe", ".", func() error { _, err := w.mount.FS.List("."); return err })
	}
}

func (w *worker) probeWrite() {
	w.writeNew(fmt.Sprintf("probe-%d", w.load.serial.Add(1)), w.stamp(wordBytes))
}

// insist repeats fn until it runs without trouble.
func (w *worker) insist(what string, fn func()) {
	for ; w.ctx.Err() == nil; w.doze(probePause, nil) {
		w.troubled = false
		if fn(); !w.troubled {
			return
		}
	}
	w.troubled = true
	w.broke(Progress, "could not %s after the last fault", what)
}

func (w *worker) broke(rule Rule, format string, args ...any) {
	text := fmt.Sprintf("%v %s: %s", w.load.Now(), w.mount.Name, fmt.Sprintf(format, args...))
	w.load.note(func(r *Record) { r.Plain = append(r.Plain, Violation{rule, text}) })
}

// do makes one system call, and complains if it is slow or fails without a POSIX reason.
func (w *worker) do(verb Verb, path string, call func() error) error {
	return w.doSince(never, verb, path, call)
}

func (w *worker) doSince(opened Time, verb Verb, path string, call func() error) error {
	began := w.load.Now()
	err := call()
	c := Complaint{Mount: w.mount.Name, Opened: min(opened, began), Began: began, Ended: w.load.Now()}
	if err != nil && (refusal(err) == 0 || opened != never) {
		w.troubled, c.Error, c.NoRoom = true, err.Error(), errors.Is(err, syscall.ENOSPC) && verb.needsRoom()
	}
	if c.Error != "" || c.Ended-began >= slowCall {
		c.What = fmt.Sprint(verb, " ", path)
		w.load.note(func(r *Record) { r.Complaints = append(r.Complaints, c) })
	}
	return err
}

// must passes on the result of a call that no POSIX rule had reason to refuse.
func (w *worker) must(path string, err error) error {
	if refusal(err) != 0 {
		w.broke(Linearizable, "%s: %v", path, err)
	}
	return err
}

// length draws the length of a write. Most are small, and few are round.
func (w *worker) length() int {
	most := w.load.config.MaxWriteBytes
	if w.random.IntN(16) > 0 {
		most = min(most, 20_000)
	} else if w.random.IntN(2) == 0 {
		return most - w.random.IntN(most/2)
	}
	return int(wordBytes * math.Pow(float64(most)/wordBytes, w.random.Float64()))
}

func (w *worker) stamp(length int) Stamp { return makeStamp(w.load.serial.Add(1), length) }

func pick[T any](w *worker, from ...T) T { return from[w.random.IntN(len(from))] }

// An openFile is a File whose calls are watched.
type openFile struct {
	w    *worker
	file File
	path string
	// Its open began at opened, and had returned by tied.
	opened, tied Time
}

func (w *worker) open(path string, flags int) (*openFile, error) {
	f := &openFile{w: w, path: path, opened: w.load.Now()}
	err := w.do("open", path, func() (err error) {
		f.file, err = w.mount.FS.Open(path, flags)
		return err
	})
	f.tied = w.load.Now()
	return f, err
}

func (f *openFile) write(data []byte, offset int64) error {
	return f.w.doSince(f.opened, "write", f.path, func() error { return f.file.Write(data, offset) })
}

func (f *openFile) truncate(size int64) error {
	return f.w.doSince(f.opened, verbTruncate, f.path, func() error { return f.file.Truncate(size) })
}

func (f *openFile) sync() error  { return f.w.doSince(f.opened, "fsync", f.path, f.file.Sync) }
func (f *openFile) close() error { return f.w.doSince(f.opened, "close", f.path, f.file.Close) }

// readFrom reads the file from offset to its end, with ever longer reads. The bytes last until the worker reads again.
func (f *openFile) readFrom(offset int64) (data []byte, ok bool) {
	for n := 1; n > 0; data = data[:len(data)+n] {
		data = f.w.grow(data)
		if f.w.doSince(f.opened, "read", f.path, func() (err error) {
			n, err = f.file.Read(data[len(data):cap(data)], offset+int64(len(data)))
			return err
		}) != nil {
			return nil, false
		}
	}
	return data, true
}

// grow makes room for at least twice as much again as has been read. What is long goes into the worker's buffer.
func (w *worker) grow(data []byte) []byte {
	const longBytes, stepBytes = 32 << 10, 8 << 10
	more := max(4096, 2*len(data))
	if len(data)+more <= max(longBytes, cap(data)) {
		return slices.Grow(data, more)
	}
	room := (len(data) + more + stepBytes - 1) / stepBytes * stepBytes
	if room > len(w.buffer) {
		w.buffer = make([]byte, 2*room)
	}
	if &w.buffer[0] != &data[0] {
		copy(w.buffer, data)
	}
	clear(w.buffer[len(data):room]) // or a read that filled nothing could pass with the last one's bytes
	return w.buffer[:len(data):room]
}

// writeNew makes a file that nobody else knows of yet.
func (w *worker) writeNew(path string, content Stamp) error {
	f, err := w.open(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if w.must(path, err) != nil {
		return err
	}
	if content.length() > 0 {
		if err := f.write(content.bytes(), 0); err != nil {
			f.close()
			return err
		}
	}
	return f.close()
}
