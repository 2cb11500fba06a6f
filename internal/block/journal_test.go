package block

import (
	"testing"

	"github.com/paddockfs/paddock/internal/block/memdisk"
)

// FuzzJournal loads a disk whose journal is one true frame of any records, and then any bytes.
func FuzzJournal(f *testing.F) {
	held := rangeRecord(recordHold, 1, Range{0, 2 * chunkBytes})
	f.Add(held.appendTo(record{recordPlace, 1, 0, 2}.appendTo(nil)), []byte("torn"))
	f.Add(record{recordPlace, 1, 1 << 30, 2}.appendTo(nil), []byte{})
	f.Add([]byte{}, []byte{0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, records, rest []byte) {
		disk := device{memdisk.New(minDiskBytes)}
		diskID, err := identify(disk, "test", "block1")
		if err != nil {
			t.Fatal(err)
		}
		frame, _ := position{Chunk: 1, Sum: diskID}.frame(records[:len(records)/recordBytes*recordBytes], 0)
		disk.WriteAt(append(frame, rest...), chunkBytes)
		v, err := openVolume(disk, "test", "block1", 0, newMetrics(nil))
		if err != nil {
			return
		}
		defer v.close()
		for _, arena := range v.arenas() {
			var last uint64
			v.inspect(arena, func(h *holding) { last = h.held.end() })
			if last > 0 && v.read(arena, last-1, make([]byte, 1)) != nil {
				t.Errorf("arena %d is said to hold a byte that cannot be read", arena)
			}
		}
	})
}

func TestADamagedJournalIsAnOlderDisk(t *testing.T) {
	inRack(t, func(r *rack) {
		pieces := packed(3, 5000)
		a, b := r.twins(pieces...)
		b.disk.Rot(rangeRecord(recordHold, 1, pieces[1]).appendTo(nil))
		b = b.losePower()
		b.holds(1, pieces[0])
		b.lacks(1, pieces[1:]...)
		r.expect(b.mergeFrom(a, 1, 1), nil)
		b.losePower().holds(1, pieces...)
	})
}
