package disk

import (
	"encoding/binary"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// No time passes between the steps, so only the flush or the staging can put the last iterator out of use.
func TestALookupSeesWhatTheTablesHaveGainedSinceTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, err := open(vfs.NewMem())
		if err != nil {
			t.Fatal(err)
		}
		key := []byte("key")
		expect := func(want string, err error) {
			t.Helper()
			if value, failure := d.Lookup(key); string(value) != want || err != nil || failure != nil {
				t.Errorf("got %q and not %q: %v, %v", value, want, err, failure)
			}
		}
		flush := func(value string) error {
			err := errors.Join(d.State.Set(key, []byte(value), pebble.NoSync), d.State.Flush())
			if synctest.Wait(); d.unflushed.mayHave(key) {
				t.Error("the key would still be sought in the memtables")
			}
			return err
		}
		expect("", nil)
		expect("flushed", flush("flushed"))
		staging := d.Stage("s", []byte("a"), []byte("z"))
		expect("staged", errors.Join(staging.Add(key, []byte("staged")), staging.Commit()))
		staging.Close()

		time.Sleep(iteratorLife)
		if synctest.Wait(); d.State.db.Metrics().TableIters > 0 {
			t.Error("an idle iterator keeps its tables")
		}
		expect("staged", nil)
		if d.Close(); d.State.db.Metrics().TableIters > 0 {
			t.Error("an iterator has outlived the disk")
		}
	})
}

func TestALookupBesideFlushesIsNeverBehindAFinishedWrite(t *testing.T) {
	d, err := open(vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	const writes = 200
	var written atomic.Uint64
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 2 {
		readers.Go(func() {
			for least := uint64(0); least < writes; {
				least = written.Load()
				if value, err := d.Lookup([]byte("key")); err != nil || least > 0 && (value == nil || binary.BigEndian.Uint64(value) < least) {
					t.Errorf("after write %d the value is %x: %v", least, value, err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	for i := range uint64(writes) {
		d.State.Set([]byte("key"), binary.BigEndian.AppendUint64(nil, i+1), pebble.NoSync)
		written.Store(i + 1)
		d.State.Flush()
	}
}
