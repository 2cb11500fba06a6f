package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/paddockfs/paddock"
)

const oldRows = 100

var oldValue = bytes.Repeat([]byte{'v'}, 4<<10)

func configOn(files vfs.FS) Config {
	return Config{FS: files, Dir: "/", MemoryBytes: 4 << 20, Log: slog.New(slog.DiscardHandler)}
}

func oldDisk(t *testing.T) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	d, err := open(files)
	if err != nil {
		t.Fatal(err)
	}
	for i := range oldRows {
		d.Log.Set(fmt.Append(nil, i), oldValue, pebble.Sync)
		d.State.Set(fmt.Append(nil, i), oldValue, pebble.NoSync)
	}
	if err := errors.Join(d.Close(), Stamp{Format: 1}.save(configOn(files))); err != nil {
		t.Fatal(err)
	}
	return files
}

// migrateOn adds a byte to every value, and then passes the open disk to inspect.
func migrateOn(files vfs.FS, inspect func(*Disk)) error {
	lock, err := Claim(configOn(files), Stamp{})
	if err != nil {
		return err
	}
	defer lock.Close()
	d, err := open(files)
	if err != nil {
		return err
	}
	defer d.Close()
	grow := func(from int, _, value []byte) []byte { return append(slices.Clone(value), byte(from)) }
	if err = d.Migrate(context.Background(), Migration{grow, grow}); err == nil {
		inspect(d)
	}
	return err
}

func TestAMigrationThatIsCutShortAnywhereRewritesEachValueOnce(t *testing.T) {
	old := oldDisk(t)
	for failing, ended := int64(1), false; !ended; failing++ {
		files := old.CrashClone(vfs.CrashCloneCfg{})
		var syncs atomic.Int64
		migrateOn(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && syncs.Add(1) >= failing {
				return syscall.EIO
			}
			return nil
		})), func(*Disk) { files, ended = files.CrashClone(vfs.CrashCloneCfg{}), true })
		err := migrateOn(files.CrashClone(vfs.CrashCloneCfg{}), func(d *Disk) {
			for i := range 2 * oldRows {
				value, _ := Get([]*Database{d.Log, d.State}[i%2], fmt.Append(nil, i/2))
				if !bytes.Equal(value, append(slices.Clone(oldValue), 1)) {
					t.Fatalf("after sync %d failed, value %d has %d bytes", failing, i, len(value))
				}
			}
		})
		if err != nil {
			t.Fatalf("after sync %d failed: %v", failing, err)
		}
	}
}

func TestTheStampHasTheNewFormatBeforeAnythingElseDoes(t *testing.T) {
	files := oldDisk(t)
	if _, err := Claim(configOn(files), Stamp{}); err != nil {
		t.Fatal(err)
	}
	stamp, err := loadStamp(configOn(files.CrashClone(vfs.CrashCloneCfg{})))
	if err != nil || *stamp != (Stamp{Format: paddock.Format, MigratingFrom: 1}) {
		t.Fatalf("the stamp is %+v: %v", stamp, err)
	}
}
