package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const draftSuffix = ".new"

// A File is a file that is replaced whole.
type File struct {
	FS   vfs.FS
	Path string
}

// Load returns the file's contents, or nil if there is no such file.
func (f File) Load() ([]byte, error) {
	file, err := f.FS.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// Save replaces the file, atomically and durably.
func (f File) Save(contents []byte) error {
	return f.replace(func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
}

// A cloningWriter keeps a vfs.File from scribbling on what it is given.
type cloningWriter struct{ file vfs.File }

func (w cloningWriter) Write(data []byte) (int, error) { return w.file.Write(slices.Clone(data)) }

func (f File) replace(write func(io.Writer) error) error {
	file, err := f.FS.Create(f.Path+draftSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Syncing as the file grows keeps one long sync from holding up the log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	if err = write(cloningWriter{file}); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		f.FS.Remove(f.Path + draftSuffix) // it may have taken the disk's last room
		return err
	}
	if err := f.FS.Rename(f.Path+draftSuffix, f.Path); err != nil {
		return err
	}
	return syncDir(f.FS, f.FS.PathDir(f.Path))
}

// MakeDir makes dir and its parents, durably.
func MakeDir(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if _, err := files.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := MakeDir(files, parent); err != nil {
		return err
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(files, parent)
}

func syncDir(files vfs.FS, name string) error {
	dir, err := files.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
