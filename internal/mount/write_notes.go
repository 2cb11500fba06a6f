package mount

import (
	"encoding/json"
	"errors"
	"iter"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
)

// lossNotes has a file for each, beside the mount's note. Like that, they count until the machine boots again.
type lossNotes struct {
	pattern string
	log     *slog.Logger
}

// NotesOfLosses returns those of the mount that has this note.
func NotesOfLosses(note *mountpoint.Note, log *slog.Logger) client.LossNotes {
	return lossNotes{"lost." + note.Name() + ".*", log}
}

func (n lossNotes) Keep(loss client.Unreported) (remove func()) {
	var file *os.File
	err := os.ErrNotExist
	if dir := mountpoint.NotesDir(); dir != "" {
		file, err = os.CreateTemp(dir, n.pattern)
	}
	remove = func() {}
	if err == nil {
		remove, err = remover(file.Name()), errors.Join(json.NewEncoder(file).Encode(loss), file.Close())
	}
	if err != nil {
		n.log.Warn("if this mount is restarted now, the servers will not learn that a file lacks bytes", "inode", loss.Inode, "error", err)
	}
	return remove
}

func (n lossNotes) Left() iter.Seq2[client.Unreported, func()] {
	return func(yield func(client.Unreported, func()) bool) {
		dir := mountpoint.NotesDir()
		if dir == "" {
			return
		}
		paths, _ := filepath.Glob(filepath.Join(dir, n.pattern)) // fails only for a bad pattern
		for _, path := range paths {
			var loss client.Unreported
			if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &loss) != nil {
				remover(path)() // its process ended before Keep had returned, so no program had the error
			} else if !yield(loss, remover(path)) {
				return
			}
		}
	}
}

// A note that cannot be removed is reported again.
func remover(path string) func() { return func() { _ = os.Remove(path) } }
