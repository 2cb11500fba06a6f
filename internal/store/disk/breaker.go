package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A breaker stands between Pebble and the filesystem, and trips at the first
// write that fails.
//
// A failed sync must never be tried again, since Linux may have dropped the pages
// and the second try would succeed. Pebble's own answer is to panic or to retry,
// depending on the file. So the breaker takes the error for itself and fails the
// disk. From then on it lets nothing change the directory, which stays as a crash
// at that instant would have left it, and tells Pebble that all is well, so that
// Pebble can be closed. Nobody is misled: every write through a Database ends by
// asking the disk whether it has failed.
//
// A write that finds no room is different, because nothing was lost. While the
// disk is patient, it waits for room.
type breaker struct {
	vfs.FS
	disk *Disk
}

func (b breaker) try(name string, change func() error) error {
	if b.disk.Err() == nil {
		if err := change(); err != nil {
			b.disk.Fail(fmt.Errorf("writing %s: %w", name, err))
		}
	}
	return nil
}

const roomPause = 100 * time.Millisecond

// IsFull reports whether a write failed for lack of room, on the device or in a quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// patiently repeats a write for as long as it fails for lack of room, and the disk is patient.
func (b breaker) patiently(name string, write func() error) error {
	return b.try(name, func() error {
		for warned := false; ; warned = true {
			err := write()
			if !IsFull(err) || !b.disk.Patient.Load() {
				return err
			}
			if !warned {
				b.disk.config.Log.Error("the disk is full, and this server can do nothing until room is made", "file", name)
			}
			time.Sleep(roomPause)
		}
	})
}

// create returns what open does, or a file that leads nowhere if the breaker has tripped.
func (b breaker) create(name string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	b.patiently(name, func() (err error) { file, err = open(); return err })
	if file == nil {
		file = vfs.NewMemFile(nil)
	}
	return &breakerFile{file, b, name}, nil
}

func (b breaker) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return b.create(name, func() (vfs.File, error) { return b.FS.Create(name, category) })
}

func (b breaker) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return b.create(name, func() (vfs.File, error) { return b.FS.ReuseForWrite(old, name, category) })
}

func (b breaker) OpenDir(name string) (vfs.File, error) {
	dir, err := b.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &breakerFile{dir, b, name}, nil
}

func (b breaker) MkdirAll(name string, mode os.FileMode) error {
	return b.try(name, func() error { return b.FS.MkdirAll(name, mode) })
}

func (b breaker) Rename(old, name string) error {
	return b.try(name, func() error { return b.FS.Rename(old, name) })
}

func (b breaker) Link(old, name string) error {
	if b.disk.Err() != nil {
		return nil
	}
	return b.FS.Link(old, name)
}

func (b breaker) Remove(name string) error {
	if b.disk.Err() != nil {
		return nil
	}
	return b.FS.Remove(name)
}

type breakerFile struct {
	vfs.File
	breaker breaker
	name    string
}

func (f *breakerFile) Write(p []byte) (int, error) {
	rest := p
	return len(p), f.breaker.patiently(f.name, func() error {
		n, err := f.File.Write(rest)
		rest = rest[max(n, 0):]
		return err
	})
}

func (f *breakerFile) Sync() error     { return f.breaker.try(f.name, f.File.Sync) }
func (f *breakerFile) SyncData() error { return f.breaker.try(f.name, f.File.SyncData) }

func (f *breakerFile) SyncTo(length int64) (full bool, _ error) {
	f.breaker.try(f.name, func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, nil
}
