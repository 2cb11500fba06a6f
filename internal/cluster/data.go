package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// JoinedPath returns where the note is that the named metadata server has run. It is
// outside the server's data, because it must be there when that disk has failed to mount.
func (c *Config) JoinedPath(name string) string { return c.path("joined", name) }

// HasJoined reports whether the description, or a note, says that the server has run.
func (c *Config) HasJoined(name string) bool {
	return c.Founded && slices.ContainsFunc(c.Meta, func(s Server) bool { return s.Name == name }) || c.hasNote(name)
}

// hasNote reports whether NoteJoined has been called for the server and this filesystem.
// A note that cannot be read counts, since to found a filesystem twice is worse than to wait.
func (c *Config) hasNote(name string) bool {
	note, err := os.ReadFile(c.JoinedPath(name))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return strings.TrimSpace(string(note)) == c.Filesystem
}

// NoteJoined records durably that the server has run.
func (c *Config) NoteJoined(name string) error {
	if c.hasNote(name) {
		return nil
	}
	path := c.JoinedPath(name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := WriteFile(path, []byte(c.Filesystem+"\n"), 0o644); err != nil {
		return err
	}
	return syncDir(c.Dir())
}

// CheckDataPath refuses a path among the devices that does not exist. A server
// would make a directory there, which is in memory, and confirm what it wrote to it.
func CheckDataPath(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	parent, err := existingParent(path)
	if err != nil {
		return err
	}
	var devices, found syscall.Stat_t
	if syscall.Stat("/dev", &devices) != nil || syscall.Stat(parent, &found) != nil {
		return nil
	}
	// Another filesystem may be mounted below /dev, and one machine's /dev may be a plain directory.
	if found.Dev == devices.Dev && strings.HasPrefix(parent+"/", "/dev/") {
		return fmt.Errorf("there is no device %s; check the name, and start this server once the device is there", path)
	}
	return nil
}

// existingParent returns the nearest directory above path that exists, without symbolic links.
func existingParent(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	for {
		path = filepath.Dir(path)
		resolved, err := filepath.EvalSymlinks(path)
		if !errors.Is(err, fs.ErrNotExist) {
			return resolved, err
		}
	}
}
