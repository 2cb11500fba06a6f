package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// A HighWater is a metadata server's note of how far it has got. It is zero if the server has never run.
type HighWater struct {
	Founding, Incarnation, Mark uint64
	Backup                      uint64
	Removed, Unbroken           bool
}

// HighWaterPath is outside the server's data, because the note must outlast that disk's being put back, or failing to mount.
func (c *Config) HighWaterPath(name string) string { return c.path("joined", name) }

// LastWritePath is where the named server keeps a copy of the last write to its log, in a directory of its own.
func (c *Config) LastWritePath(name string) string { return c.path("joined", name+".writes", "last") }

// HighWater returns the named server's note. One that has no numbers, or cannot be read, still shows that the server has run.
func (c *Config) HighWater(name string) HighWater {
	text, err := os.ReadFile(c.HighWaterPath(name))
	var filesystem string
	var note HighWater
	fields, _ := fmt.Sscan(string(text), &filesystem, &note.Founding, &note.Incarnation, &note.Mark, &note.Backup, &note.Removed, &note.Unbroken)
	switch {
	case errors.Is(err, fs.ErrNotExist) || filesystem != "" && filesystem != c.Filesystem:
		return HighWater{}
	case fields < 4: // a note of format 2 ends there
		return HighWater{Mark: 1}
	}
	return note
}

// NoteHighWater replaces the named server's note, and syncs it.
func (c *Config) NoteHighWater(name string, note HighWater) error {
	path := c.HighWaterPath(name)
	// Every note is as long as the last, so it needs no room.
	text := fmt.Appendf(nil, "%s\n%20d %20d %20d\n%20d %5t %5t\n", c.Filesystem, note.Founding, note.Incarnation, note.Mark, note.Backup, note.Removed, note.Unbroken)
	if overwrite(path, text) {
		return nil
	}
	c.MakeNotesDir()
	return WriteFile(path, text, 0o644)
}

// MakeNotesDir makes the directory of the metadata servers' notes if it can. The write of a note reports a failure.
func (c *Config) MakeNotesDir() {
	if os.Mkdir(c.path("joined"), 0o755) == nil {
		syncDir(c.Dir())
	}
}

// overwrite reports whether it has replaced a file of the same length. A note fits in a sector, so no power cut tears that.
func overwrite(path string, text []byte) bool {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() != int64(len(text)) {
		return false
	}
	_, err = file.Write(text)
	return err == nil && syscall.Fdatasync(int(file.Fd())) == nil
}
