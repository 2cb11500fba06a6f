package disk

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A paver writes zeros ahead of each journal's end, a stretch at a time.
//
// To sync bytes that lengthen a file, or that are the first in their block, the filesystem
// must also write its own records. That takes twice the time of an overwrite, and several times
// the CPU, whether or not the space was preallocated. Pebble avoids it only once it has full-length
// journals to use again, a hundred megabytes after each start. It takes zeros for the end of a journal.
type paver struct {
	vfs.FS
	// syncedAt is told of each sync of a journal.
	syncedAt *atomic.Pointer[time.Time]
}

// A stretch is a quarter of the journal so far, up to maxStretchBytes, which delay one sync by little.
const maxStretchBytes = 256 << 10

func (p paver) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return &pavedFile{File: file, syncedAt: p.syncedAt}, nil
}

func (p paver) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	info, err := p.FS.Stat(old)
	if err != nil {
		return nil, err
	}
	file, err := p.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
	}
	return &pavedFile{File: file, syncedAt: p.syncedAt, length: info.Size()}, nil
}

type pavedFile struct {
	vfs.File
	written, length int64
	syncedAt        *atomic.Pointer[time.Time]
}

func (f *pavedFile) SyncData() error {
	defer func() { f.syncedAt.Store(new(time.Now())) }()
	return f.File.SyncData()
}

func (f *pavedFile) Write(p []byte) (int, error) {
	if end := f.written + int64(len(p)); end > f.length {
		stretch := min(end/4, maxStretchBytes)
		if _, err := f.WriteAt(make([]byte, stretch), end); err != nil {
			return 0, err
		}
		f.length = end + stretch
	}
	n, err := f.File.Write(p)
	f.written += int64(max(n, 0))
	return n, err
}
