package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock"
)

const (
	stampFile = "STAMP"
	lockFile  = "LOCK"
	// format is raised by any change that an older program would misread.
	format = 1
)

// A Stamp says whose a data directory is.
type Stamp struct {
	Format     int    `json:"format"`
	Filesystem string `json:"filesystem"`
	Server     string `json:"server"`
	// Founding is the settings that the filesystem was made with, in words.
	Founding string `json:"founding"`
}

// Claim locks the directory, and stamps it if it is new or empty. Anything that
// does not bear the same stamp is refused untouched.
func Claim(config Config, ours Stamp) (lock io.Closer, err error) {
	ours.Format = format
	files, dir := config.FS, config.Dir
	stamped, err := checkStamp(files, dir, ours)
	if err != nil {
		return nil, err
	}
	if err := makeDir(files, dir); err != nil {
		return nil, err
	}
	if lock, err = files.Lock(files.PathJoin(dir, lockFile)); err != nil {
		return nil, fmt.Errorf("%s is in use; stop the server that has it first (%v)", dir, err)
	}
	if !stamped {
		text, _ := json.Marshal(ours)
		if err := (File{files, files.PathJoin(dir, stampFile)}).Save(append(text, '\n')); err != nil {
			lock.Close()
			return nil, err
		}
	}
	return lock, nil
}

func checkStamp(files vfs.FS, dir string, ours Stamp) (stamped bool, _ error) {
	text, err := File{files, files.PathJoin(dir, stampFile)}.Load()
	if err != nil {
		return false, err
	}
	if text == nil {
		return false, checkEmpty(files, dir)
	}
	var theirs Stamp
	switch err := json.Unmarshal(text, &theirs); {
	case err != nil:
		return false, fmt.Errorf("%s has an unreadable %s; if it is this server's, empty it and it will be rebuilt from the others", dir, stampFile)
	case theirs.Format != ours.Format:
		return false, fmt.Errorf("%w: %s has format %d and this program reads %d; run the version that wrote it", paddock.ErrVersion, dir, theirs.Format, ours.Format)
	case theirs.Filesystem != ours.Filesystem:
		return false, fmt.Errorf("%s belongs to another filesystem (%s); give this server an empty directory", dir, theirs.Filesystem)
	case theirs.Server != ours.Server:
		return false, fmt.Errorf("%s belongs to %s, not %s; give this server its own directory", dir, theirs.Server, ours.Server)
	case theirs.Founding != ours.Founding:
		return false, fmt.Errorf("%s was made for %s, not %s; restore those settings, and use \"paddock meta add\" for new servers", dir, theirs.Founding, ours.Founding)
	}
	return true, nil
}

func checkEmpty(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if !slices.Contains([]string{"lost+found", lockFile, stampFile + draftSuffix}, name) {
			return fmt.Errorf("%s is not a metadata server's directory (it holds %s); give this server an empty one", dir, name)
		}
	}
	return nil
}

// SetAside moves both databases out of the way, so that the next Open starts empty.
// The log goes first: a state without its log is known to be out of date.
func SetAside(config Config) error {
	files, aside := config.FS, config.FS.PathJoin(config.Dir, damagedDir)
	if err := errors.Join(files.RemoveAll(aside), files.MkdirAll(aside, 0o700)); err != nil {
		return err
	}
	for _, name := range []string{logDir, stateDir} {
		err := files.Rename(files.PathJoin(config.Dir, name), files.PathJoin(aside, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(syncDir(files, aside), syncDir(files, config.Dir))
}
