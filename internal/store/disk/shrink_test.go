package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

type crampedFS struct{ vfs.FS }

func (crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 128 << 20, AvailBytes: 30 << 20}, nil
}

func TestDeletesGiveRoomBackThoughNothingMoreIsWritten(t *testing.T) {
	const rows, rowBytes = 1400, 60 << 10
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	d, err := open(crampedFS{vfs.NewMem()})
	must(err)
	defer d.Close()
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, rowBytes)
	for i := range rows {
		random.Read(noise)
		must(d.State.Set(fmt.Appendf(nil, "%04d", i), noise, pebble.NoSync))
	}
	must(d.State.Flush())
	batch := d.State.NewBatch()
	for i := 0; i < rows; i += 4 {
		batch.Delete(fmt.Appendf(nil, "%04d", i), nil)
	}
	must(errors.Join(d.State.Commit(batch, pebble.NoSync), d.State.Flush()))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		must(d.State.Purge(t.Context()))
		taken, err := d.State.EstimateDiskUsage([]byte("0"), []byte("9"))
		if must(err); taken < rows*rowBytes*4/5 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("with a quarter of %d bytes deleted, the tables take %d", rows*rowBytes, taken)
		}
	}
}
