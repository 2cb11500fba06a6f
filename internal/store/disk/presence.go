package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// A fileID tells a file from any that takes its name, for as long as it is kept open.
type fileID struct{ device, inode uint64 }

// identify returns the ID of the lock that Pebble keeps open in a database's directory.
func (d *Disk) identify(dir string) (fileID, error) {
	info, err := d.config.FS.Stat(d.path(dir, lockFile))
	if err != nil {
		return fileID{}, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return fileID{stat.Dev, stat.Ino}, nil
	}
	return fileID{}, nil
}

// CheckPresent fails if a database has been deleted, moved or mounted over. The kernel would go on
// taking writes and syncs for its open files, and no later start would find what they confirm.
func (d *Disk) CheckPresent() error {
	for _, db := range []*Database{d.Log, d.State} {
		if id, err := d.identify(db.dir); errors.Is(err, fs.ErrNotExist) || err == nil && id != db.id {
			return fmt.Errorf("%s has been deleted, moved or mounted over; start this server again", d.path(db.dir))
		}
	}
	return nil
}
