package disk

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble does not test its DisableWAL. Replaying a Raft log needs this much of it.
func TestAfterACrashTheStateHasEveryBatchUpToOneThatIsNoEarlierThanItsLastFlush(t *testing.T) {
	const batches = 24
	type crash struct {
		files   vfs.FS
		flushed byte
	}
	var (
		mu      sync.Mutex
		flushed byte
		crashes []crash
	)
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	d, err := open(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if flushed > 0 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			crashes = append(crashes, crash{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random}), flushed})
		}
		return nil
	})))
	for i := byte(1); i <= batches && err == nil; i++ {
		batch := d.State.NewBatch()
		batch.Set([]byte{'a', i}, make([]byte, 1+int(i%4)*50<<10), nil) // the largest bypass the write buffer
		batch.Delete([]byte{'a', i - 2}, nil)
		batch.Set([]byte("progress"), []byte{i}, nil)
		if err = d.State.Commit(batch, pebble.NoSync); err == nil && i%8 == 1 {
			err = d.State.Flush()
			mu.Lock()
			flushed = i
			mu.Unlock()
		}
	}
	if err := errors.Join(err, d.Close()); err != nil {
		t.Fatal(err)
	}
	for _, c := range crashes {
		d, err := open(c.files)
		if err != nil {
			t.Fatal(err)
		}
		progress, _ := Get(d.State, []byte("progress"))
		for i := byte(1); i <= batches; i++ {
			if value, _ := Get(d.State, []byte{'a', i}); progress[0] < c.flushed || (value != nil) != (i == progress[0] || i+1 == progress[0]) {
				t.Errorf("batch %d was flushed, the state is at %d, and it has %d bytes of batch %d", c.flushed, progress, len(value), i)
			}
		}
		d.Close()
	}
}

// Pebble expects Fatalf not to return, and goes on to report success.
func TestAWriteDuringWhichPebbleGivesUpFails(t *testing.T) {
	d, err := open(vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	during := d.Log.write(func() error { d.Log.options.Logger.Fatalf("fatal commit error"); return nil })
	if after := d.State.Set([]byte("k"), nil, pebble.NoSync); during == nil || after == nil {
		t.Errorf("the write gave %v, and the next %v", during, after)
	}
}
