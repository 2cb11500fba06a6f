package sim

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/paddockfs/paddock/internal/meta"
	"github.com/paddockfs/paddock/internal/store"
	storedisk "github.com/paddockfs/paddock/internal/store/disk"
)

// keepNotes has the next process keep its notes on the server's second disk.
// That syncs in half the time of the first or in one and a half times, so a power cut may find either ahead.
func (m *MetaServer) keepNotes(config *meta.Config) {
	c := m.cluster
	syncTime := c.Shape.SyncTime * time.Duration(1+2*(config.Seed%2)) / 2
	notes := errorfs.Wrap(m.notes, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(syncTime)
		}
		return nil
	}))
	note := storedisk.File{FS: m.notes, Path: "note"}
	stored, err := note.Load()
	if c.Must(err); stored != nil {
		c.Must(storedisk.Decode(stored, &config.HighWater))
	}
	config.NoteHighWater = func(w store.HighWater) error {
		time.Sleep(syncTime)
		return note.Save(storedisk.Encode(&w))
	}
	config.LastWrite = storedisk.File{FS: notes, Path: "last"}
}

// afterCrash returns what is left of a disk. Only if spare is nil is that all that was written.
func afterCrash(disk *vfs.MemFS, spare *rand.Rand) *vfs.MemFS {
	if spare == nil {
		return copyOf(disk)
	}
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * spare.IntN(2), RNG: spare})
}
