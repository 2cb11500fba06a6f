package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A mount makes calls below one mount point, and records them.
//
// Half of the paths start at a descriptor of the audit's tree, and half are absolute, since a mount may treat those differently.
// While a killed mount is being replaced its mount point is an empty local directory, whose answers must not be taken for Paddock's.
type mount struct {
	name  string
	point string
	tree  string
	root  atomic.Int64 // the descriptor; old ones stay open, so that no number is used again
	dead  atomic.Bool
	log   *recordFile
}

// errRefused says that a change lost a race, and so certainly did nothing.
var errRefused = errors.New("refused")

func attach(log *recordFile, point, tree string) (*mount, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(point, &fs); err != nil || fs.Type != unix.FUSE_SUPER_MAGIC {
		return nil, fmt.Errorf("%q is not a working FUSE mount", point)
	}
	point, err := filepath.Abs(point)
	if err != nil {
		return nil, err
	}
	m := &mount{name: log.host + ":" + point, point: point, tree: filepath.Join(point, tree), log: log}
	if err := os.MkdirAll(m.tree, 0o755); err != nil {
		return nil, err
	}
	return m, m.openRoot()
}

func (m *mount) openRoot() error {
	fd, err := unix.Open(m.tree, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err == nil {
		m.root.Store(int64(fd))
	}
	return err
}

// revive moves to the mount's successor, if it has died and has one.
func (m *mount) revive() {
	if m.dead.Load() && m.openRoot() == nil {
		m.dead.Store(false)
	}
}

func (m *mount) path(subject string) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", m.root.Load(), subject)
}

// gone reports whether the mount that root was opened on has left the mount point. It asks only the kernel.
func (m *mount) gone(root int64) bool {
	var then, now unix.Statx_t
	return unix.Statx(int(root), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &then) != nil ||
		unix.Statx(unix.AT_FDCWD, m.point, unix.AT_STATX_DONT_SYNC, 0, &now) != nil ||
		then.Dev_major != now.Dev_major || then.Dev_minor != now.Dev_minor
}

// at calls do with one spelling or the other of a subject's path.
func (m *mount) at(subject string, do func(path string) error) error {
	if rand.N(2) == 0 {
		return do(m.path(subject))
	}
	root := m.root.Load()
	err := do(filepath.Join(m.tree, subject))
	if err != nil && !errors.Is(err, errGarbled) && m.gone(root) {
		return unix.ENOTCONN
	}
	return err
}

// read records what get finds, and returns it.
func (m *mount) read(subject string, get func(path string) (value, error)) value {
	e := event{Op: opRead, Mount: m.name, Subject: subject, Start: now()}
	err := m.at(subject, func(path string) (err error) {
		e.Value, err = get(path)
		return err
	})
	if errors.Is(err, unix.ENOENT) {
		err = nil
	}
	m.finish(e, err)
	return e.Value
}

// change records an attempt, and reports whether it was confirmed.
func (m *mount) change(op op, subject string, v value, do func(path string) error) bool {
	e := event{Op: op, Mount: m.name, Subject: subject, Value: v, Start: now()}
	m.log.add(e)
	err := m.at(subject, do)
	m.finish(e, err)
	return err == nil
}

func (m *mount) write(subject string, set func(path string, v value) error) bool {
	v := newValue()
	return m.change(opWrite, subject, v, func(path string) error { return set(path, v) })
}

// finish records how a call ended: just now, unless the event says when.
func (m *mount) finish(e event, err error) {
	e.End = cmp.Or(e.End, now())
	e.Refused, e.Garbled = errors.Is(err, errRefused), errors.Is(err, errGarbled)
	if err != nil && !e.Refused {
		e.Err = err.Error()
	}
	m.log.add(e)
	if errors.Is(err, unix.ENOTCONN) {
		m.dead.Store(true)
		time.Sleep(200 * time.Millisecond)
	}
}

// list returns a directory's names. Only its failures are recorded.
func (m *mount) list(dir string) []string {
	e := event{Op: opRead, Mount: m.name, Subject: dir, Start: now()}
	names, err := readNames(m.path(dir))
	if err != nil {
		m.finish(e, err)
	}
	return names
}

func readNames(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// refusedIf turns the error that a lost race gives into errRefused.
func refusedIf(lost unix.Errno, err error) error {
	if errors.Is(err, lost) {
		return errRefused
	}
	return err
}
