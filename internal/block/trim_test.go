package block

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

// A watchedDisk calls punched after each hole.
type watchedDisk struct {
	*memdisk.Disk
	punched func()
}

func (d *watchedDisk) Trim(offset, length int64) error {
	defer d.punched()
	return d.Disk.Trim(offset, length)
}

// fillCells writes that many cells of arena 1, and returns the first half of each.
func fillCells(t *testing.T, v *volume, count int) (halves []Range) {
	for _, r := range packed(count, chunkBytes) {
		if err := v.append(1, r, contents(1, r)); err != nil {
			t.Fatal(err)
		}
		halves = append(halves, rangeAt(r.From, chunkBytes/2))
	}
	time.Sleep(time.Second)
	return halves
}

// keepBusy writes crumbs to arena 2 until the volume stops.
func keepBusy(v *volume) {
	for at := uint64(0); v.append(2, rangeAt(at, 1), []byte{1}) == nil; at++ {
	}
}

func TestABusyServerKeepsUpWithCellsThatPartlyDie(t *testing.T) {
	const cells, syncTime, punchTime = 100, 20 * time.Millisecond, 10 * time.Millisecond
	for _, c := range []struct {
		name      string
		freeBytes int64
		rest      time.Duration
	}{{"with room", 10 << 30, trimRest}, {"short of room", scantBytes + 32<<20, hurriedRest}} {
		synctest.Test(t, func(t *testing.T) {
			disk := &watchedDisk{memdisk.New(10 << 30), func() { time.Sleep(punchTime) }}
			v := openTestVolume(t, disk)
			halves := fillCells(t, v, 2*cells)
			disk.SetCapacity(disk.Allocated() + c.freeBytes)
			disk.SetSyncTime(syncTime)
			go keepBusy(v)
			time.Sleep(time.Second)

			before := disk.Allocated()
			v.bury(1, halves)
			time.Sleep(bloatedTime + upkeepPause + cells*(1+c.rest)*punchTime + 10*syncTime)
			if freed := before - disk.Allocated(); freed < (cells-2*primedChunks)*chunkBytes/2 {
				t.Errorf("%s, only %d MiB came back", c.name, freed>>20)
			}
		})
	}
}

func TestNoHoleIsPunchedAheadOfItsDiscard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &watchedDisk{memdisk.New(diskBytes), func() {}}
		v := openTestVolume(t, disk)
		halves := fillCells(t, v, 3)
		late := rangeAt(halves[1].To, pageBytes)
		var crashes []*memdisk.Disk
		v.mu.Lock() // orders this before the upkeep that calls it
		disk.punched = func() {
			v.bury(1, []Range{late})
			crashes = append(crashes, disk.Clone())
		}
		v.mu.Unlock()
		v.bury(1, halves)
		time.Sleep(time.Minute)
		v.close()

		if len(crashes) < len(halves) {
			t.Fatalf("%d holes were punched", len(crashes))
		}
		for _, crashed := range crashes {
			got := make([]byte, late.Length())
			if openTestVolume(t, crashed).read(1, late.From, got) == nil && [pageBytes]byte(got) == [pageBytes]byte{} {
				t.Error("a hole is taken for bytes that are held")
			}
		}
	})
}

func TestACellThatIsBeingWrittenIsTrimmedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New(diskBytes)
		v := openTestVolume(t, disk)
		halves := fillCells(t, v, 2)
		before, written := disk.Allocated(), rangeAt(halves[0].To, pageBytes)
		v.mu.Lock()
		h := v.claim(1, written)
		v.mu.Unlock()
		v.bury(1, halves)
		if time.Sleep(time.Minute); before-disk.Allocated() != chunkBytes/2 {
			t.Errorf("%d bytes came back during the write", before-disk.Allocated())
		}
		v.mu.Lock()
		v.release(1, h, written)
		v.mu.Unlock()
		if time.Sleep(time.Minute); before-disk.Allocated() != chunkBytes {
			t.Errorf("%d bytes came back in all", before-disk.Allocated())
		}
	})
}
