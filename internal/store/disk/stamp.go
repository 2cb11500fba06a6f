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
)

// A Stamp says whose a data directory is.
type Stamp struct {
	Format     int    `json:"format"`
	Filesystem string `json:"filesystem"`
	Server     string `json:"server"`
	// Founding is the settings that the filesystem was made with, in words.
	Founding string `json:"founding"`
	// MigratingFrom is the format that some of the contents may still have, or zero. See migrate.go.
	MigratingFrom int `json:"migrating_from,omitempty"`
}

// Claim locks the directory, and stamps it if it is new or empty. Anything that
// does not bear the same stamp is refused untouched.
func Claim(config Config, ours Stamp) (io.Closer, error) {
	files, dir := config.FS, config.Dir
	theirs, err := checkStamp(config, ours)
	if err != nil {
		return nil, err
	}
	if err := MakeDir(files, dir); err != nil {
		return nil, err
	}
	lock, err := files.Lock(files.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("%s is in use; stop the server that has it first (%v)", dir, err)
	}
	ours.Format = paddock.Format
	if theirs != nil && theirs.Format == ours.Format {
		return lock, nil
	}
	if theirs != nil {
		ours.MigratingFrom = theirs.Format
	}
	if err := ours.save(config); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

func stampIn(config Config) File { return File{config.FS, config.FS.PathJoin(config.Dir, stampFile)} }

func (s Stamp) save(config Config) error {
	text, _ := json.Marshal(s)
	return stampIn(config).Save(append(text, '\n'))
}

// loadStamp returns nil if the directory has none.
func loadStamp(config Config) (*Stamp, error) {
	text, err := stampIn(config).Load()
	if err != nil || text == nil {
		return nil, err
	}
	var stamp Stamp
	if json.Unmarshal(text, &stamp) != nil {
		return nil, fmt.Errorf("%s has an unreadable %s; if it is this server's, empty it and it will be rebuilt from the others", config.Dir, stampFile)
	}
	return &stamp, nil
}

// checkStamp returns the directory's stamp, or nil if it is empty.
func checkStamp(config Config, ours Stamp) (*Stamp, error) {
	dir := config.Dir
	theirs, err := loadStamp(config)
	if err != nil {
		return nil, err
	}
	if theirs == nil {
		return nil, checkEmpty(config.FS, dir)
	}
	switch err := paddock.CheckFormat(theirs.Format); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", dir, err)
	case theirs.MigratingFrom != 0 && theirs.Format != paddock.Format:
		return nil, fmt.Errorf("%w: the migration of %s to format %d was cut short; finish it with the version that began it", paddock.ErrVersion, dir, theirs.Format)
	case theirs.Filesystem != ours.Filesystem:
		return nil, fmt.Errorf("%s belongs to another filesystem (%s); give this server an empty directory", dir, theirs.Filesystem)
	case theirs.Server != ours.Server:
		return nil, fmt.Errorf("%s belongs to %s, not %s; give this server its own directory", dir, theirs.Server, ours.Server)
	case theirs.Founding != ours.Founding:
		return nil, fmt.Errorf("%s was made for %s, not %s; restore those settings, and use \"paddock meta add\" for new servers", dir, theirs.Founding, ours.Founding)
	}
	return theirs, nil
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

// Discard deletes both databases, and any that were set aside. Open never finds half of one.
func Discard(config Config) error {
	if err := SetAside(config); err != nil {
		return err
	}
	return config.FS.RemoveAll(config.FS.PathJoin(config.Dir, damagedDir))
}
