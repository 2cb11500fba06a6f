package block

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestADiskThatHangsIsStalledThoughNoMountWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New(64 << 20)
		v, err := openVolume(disk, "test", "block1", 0, newMetrics(nil))
		if err != nil {
			t.Fatal(err)
		}
		defer v.close()
		for _, work := range []func() error{v.sync, func() error { return (&ledger{volume: v}).Save([]byte("marks")) }} {
			disk.Stall()
			done := inBackground(work)
			time.Sleep(10 * time.Second)
			during := v.describe().Stalled
			disk.Resume()
			err := <-done
			time.Sleep(10 * time.Second)
			if after := v.describe().Stalled; err != nil || !during || after {
				t.Errorf("stalled during the hang: %v, and after it: %v; the work gave %v", during, after, err)
			}
		}
	})
}
