package disk

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
)

// KeepAbandoned makes a data directory within this one that has the databases as they are now, unless the
// mark has one already, and returns its path. It shares their tables, and only an operator removes it.
func (d *Disk) KeepAbandoned(mark uint64) (path string, _ error) {
	path, draft, files := d.path(fmt.Sprint("abandoned-", mark)), d.config, d.config.FS
	draft.Dir = path + draftSuffix
	if _, err := files.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	stamp, err := loadStamp(d.config)
	if err = errors.Join(err, files.RemoveAll(draft.Dir), d.State.Flush()); err != nil {
		return "", err
	}
	for name, db := range map[string]*Database{logDir: d.Log, stateDir: d.State} {
		if err := db.write(func() error { return db.db.Checkpoint(files.PathJoin(draft.Dir, name), pebble.WithFlushedWAL()) }); err != nil {
			return "", err
		}
	}
	if err := stamp.save(draft); err != nil {
		return "", err
	}
	return path, errors.Join(files.Rename(draft.Dir, path), syncDir(files, d.config.Dir))
}
