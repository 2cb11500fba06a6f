package block

import (
	"context"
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

func TestWritesThatWereGivenUpInTheQueueNeverReachTheDisk(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.start("block1", memdisk.New(4*maxUnsyncedBytes))
		n.open(1, 1)
		n.open(2, 2)
		n.disk.Stall()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		for _, piece := range packed(maxUnsyncedBytes>>20, 1<<20) {
			go Write.Call(ctx, n.mount.To(n.name), writing(1, 1, piece))
			go Write.Call(ctx, n.mount.To(n.name), writing(2, 2, piece))
		}
		time.Sleep(3 * time.Second)
		n.disk.Resume()
		time.Sleep(3 * time.Second)
		if used := n.describe().UsedBytes; used < maxUnsyncedBytes/2 || used > maxUnsyncedBytes*5/4 {
			r.Errorf("the disk has %d MiB", used>>20)
		}
	})
}
