package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/paddockfs/paddock"
)

func open(files vfs.FS) (*Disk, error) {
	return Open(Config{FS: files, Dir: "/", MemoryBytes: 4 << 20, Log: slog.New(slog.DiscardHandler)})
}

// work logs numbers, replaces the state now and then, and returns how many it was told are safe.
func work(d *Disk) (logged, staged int, err error) {
	for i := 1; i <= 12 && err == nil; i++ {
		batch := d.Log.NewBatch()
		batch.Set([]byte{byte(i)}, make([]byte, 20<<10), nil)
		if err = d.Log.Commit(batch, pebble.Sync); err == nil {
			logged = i
		}
		if err == nil && i%4 == 0 {
			staging := d.Stage(fmt.Sprint(i), []byte("a"), []byte("z"))
			if err = errors.Join(staging.Add([]byte{'a', byte(i)}, []byte{1}), staging.Add([]byte{'b', byte(i)}, []byte{1}), staging.Commit()); err == nil {
				staged = i
			}
			staging.Close()
		}
	}
	return logged, staged, err
}

func TestWhicheverWriteFailsTheDiskStopsAndKeepsWhatItConfirmed(t *testing.T) {
	for failing := int64(1); ; failing++ {
		files := vfs.NewCrashableMem()
		var writes atomic.Int64
		d, err := open(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch op.Kind {
			case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileWrite, errorfs.OpCreate, errorfs.OpRename:
				if writes.Add(1) == failing {
					return syscall.EIO
				}
			}
			return nil
		})))
		var logged, staged int
		if err == nil {
			logged, staged, _ = work(d)
			err = d.Close()
		}
		if writes.Load() < failing {
			return // the work has fewer writes than that
		}
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("write %d failed, and the disk said %v", failing, err)
		}
		checkRecovery(t, files.CrashClone(vfs.CrashCloneCfg{}), logged, staged)
	}
}

func checkRecovery(t *testing.T, files vfs.FS, logged, staged int) {
	d, err := open(files)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	for i := 1; i <= logged; i++ {
		if value, err := Get(d.Log, []byte{byte(i)}); value == nil {
			t.Fatalf("write %d of %d was lost: %v", i, logged, err)
		}
	}
	var keys [][]byte
	iter, _ := d.State.NewIter(nil)
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		keys = append(keys, []byte(string(iter.Key())))
	}
	if whole := len(keys) == 2 && keys[0][1] == keys[1][1] && int(keys[0][1]) >= staged; !whole && (staged > 0 || len(keys) > 0) {
		t.Fatalf("after staging %d, the state has %q", staged, keys)
	}
}

func TestFewSyncsOfTheLogLengthenAFile(t *testing.T) {
	files := vfs.NewMem()
	d, err := Open(Config{FS: files, Dir: "/", MemoryBytes: 256 << 20, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	const syncs = 5000
	lengths := map[string]bool{}
	for i := range syncs {
		batch := d.Log.NewBatch()
		batch.Set(fmt.Append(nil, i), make([]byte, 1000), nil)
		if err := d.Log.Commit(batch, pebble.Sync); err != nil {
			t.Fatal(err)
		}
		names, _ := files.List(d.path(logDir))
		for _, name := range names {
			if info, err := files.Stat(d.path(logDir, name)); err == nil {
				lengths[fmt.Sprint(name, " ", info.Size())] = true
			}
		}
	}
	if len(lengths) > syncs/20 {
		t.Errorf("in %d syncs the files had %d lengths", syncs, len(lengths))
	}
}

// A caller carries on after ENOSPC, and would overlook a failed sync that came with it.
func TestAFileThatFindsNoRoomIsNotSynced(t *testing.T) {
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		return map[errorfs.OpKind]error{errorfs.OpFileWrite: syscall.ENOSPC, errorfs.OpFileSync: syscall.EIO}[op.Kind]
	}))
	if err := (File{files, "file"}).Save([]byte("contents")); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
}

func TestAReadThatFailsIsNotTakenForDamage(t *testing.T) {
	for _, lasts := range []time.Duration{10 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var failing atomic.Bool
			d, err := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && op.Kind == errorfs.OpFileReadAt {
					return syscall.EIO
				}
				return nil
			})))
			if err != nil {
				t.Fatal(err)
			}
			defer d.Close()
			if _, _, err := work(d); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			failing.Store(true)
			defer failing.Store(false)
			defer time.AfterFunc(lasts, func() { failing.Store(false) }).Stop()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			err = d.Patrol(ctx)
			if errors.Is(err, paddock.ErrCorrupt) || errors.Is(err, syscall.EIO) != (lasts == time.Hour) {
				t.Errorf("with reads that fail for %v, the patrol gave %v", lasts, err)
			}
		})
	}
}

func TestAPatientDiskWaitsAtItsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var usedUp atomic.Bool
		d, err := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if usedUp.Load() && op.Kind == errorfs.OpFileWrite {
				return syscall.EDQUOT
			}
			return nil
		})))
		if err != nil {
			t.Fatal(err)
		}
		d.Patient.Store(true)
		usedUp.Store(true)
		defer time.AfterFunc(time.Minute, func() { usedUp.Store(false) }).Stop()
		_, _, err = work(d)
		if err = errors.Join(err, d.Close()); err != nil {
			t.Error(err)
		}
	})
}

// Pebble syncs under a mutex when it changes journals. A writer that waited for that mutex would stop the clock for good.
func TestASetWaitsItsTurnBehindACommitThatChangesJournals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		d, err := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Second)
			}
			return nil
		})))
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		slow.Store(true)
		defer slow.Store(false)
		committed := make(chan error)
		go func() {
			batch := d.Log.NewBatch()
			batch.Set([]byte("large"), make([]byte, 4<<20), nil)
			committed <- d.Log.Commit(batch, pebble.Sync)
		}()
		synctest.Wait()
		if err := errors.Join(d.Log.Set([]byte("small"), nil, pebble.Sync), <-committed); err != nil {
			t.Error(err)
		}
	})
}

func TestRotInTheRecordOfAStartsFlushIsDamage(t *testing.T) {
	files := vfs.NewMem()
	for range 2 {
		d, err := open(files)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(d.Log.Set([]byte("key"), []byte("value"), pebble.Sync), d.Close()); err != nil {
			t.Fatal(err)
		}
	}
	name, _ := atomicfs.ReadMarker(files, "/log", "manifest")
	manifest, err := files.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	info, _ := manifest.Stat()
	manifest.WriteAt([]byte("rot"), info.Size()-3)
	manifest.Close()
	d, err := open(files)
	if err == nil {
		d.Close()
	}
	if !errors.Is(err, paddock.ErrCorrupt) {
		t.Fatalf("opening gave %v", err)
	}
}
