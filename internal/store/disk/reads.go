package disk

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/wait"
)

// LongestRead returns the age of the oldest read of a table that has not ended.
func (d *Disk) LongestRead() time.Duration { return d.reads.Longest() }

// A readWatcher notes the reads that are under way.
type readWatcher struct {
	vfs.FS
	reads *wait.UnderWay
}

func (w readWatcher) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, w.reads}, nil
}

type watchedFile struct {
	vfs.File
	reads *wait.UnderWay
}

func (f watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	defer f.reads.Begin()()
	return f.File.ReadAt(into, offset)
}
