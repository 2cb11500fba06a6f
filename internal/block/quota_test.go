package block

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

// A rationed disk refuses every write while its quota is used up, as one that copies on write does.
type rationed struct {
	*memdisk.Disk
	usedUp atomic.Bool
}

func (d *rationed) WriteAt(data []byte, offset int64) (int, error) {
	if d.usedUp.Load() {
		return 0, syscall.EDQUOT
	}
	return d.Disk.WriteAt(data, offset)
}

func TestADiskAtItsQuotaIsFullAndHasNotFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, first, second := &rationed{Disk: memdisk.New(diskBytes)}, Range{0, 5000}, Range{8192, 9000}
		v := openTestVolume(t, disk)
		if err := v.append(1, first, contents(1, first)); err != nil {
			t.Fatal(err)
		}
		disk.usedUp.Store(true)
		if err := v.append(1, second, contents(1, second)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a write gave %v", err)
		}
		v.bury(1, []Range{first})
		time.AfterFunc(time.Minute, func() { disk.usedUp.Store(false) })
		if err := errors.Join(v.sync(), v.append(1, second, contents(1, second))); err != nil {
			t.Error(err)
		}
	})
}

// What a refused write leaves of the quota is all that the journal has.
func TestSmallerWritesDoNotTakeTheLastOfAQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, first, large, small := &rationed{Disk: memdisk.New(diskBytes)}, Range{0, 5000}, Range{8192, 90000}, Range{90112, 90200}
		v := openTestVolume(t, disk)
		if err := v.append(1, first, contents(1, first)); err != nil {
			t.Fatal(err)
		}
		disk.usedUp.Store(true)
		v.append(1, large, contents(1, large))
		disk.usedUp.Store(false)
		if err := v.append(1, small, contents(1, small)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a write gave %v", err)
		}
		time.Sleep(time.Hour)
		if err := v.append(1, small, contents(1, small)); err != nil {
			t.Errorf("once the quota may have been raised, a write gave %v", err)
		}
	})
}

func TestAServerWhoseJournalWaitsForRoomEndsWhenItIsToldTo(t *testing.T) {
	inRack(t, func(r *rack) {
		disk, piece := &rationed{Disk: memdisk.New(diskBytes)}, Range{0, 5000}
		n := r.start("block1", disk.Disk, func(c *Config) { c.Disk = disk })
		n.open(1, 1)
		n.write(1, 1, piece)
		disk.usedUp.Store(true)
		defer time.AfterFunc(time.Hour, func() { disk.usedUp.Store(false) }).Stop()
		go try(n, Discard, DiscardRequest{[]ArenaRanges{{1, []Range{piece}}}})
		time.Sleep(time.Second)
		began := time.Now()
		if n.stop(); time.Since(began) > time.Minute {
			t.Errorf("it ended after %v", time.Since(began))
		}
	})
}
