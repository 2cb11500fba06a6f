package block

import (
	"fmt"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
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

// withCopyDropped gives the test a server that has dropped its copy of the pieces, and another that has them.
func withCopyDropped(t *testing.T, test func(r *rack, a, b *node, pieces []Range)) {
	inRack(t, func(r *rack) {
		pieces := packed(3, chunkBytes)
		a, b := r.twins(pieces...)
		b.open(2, 1)
		b.write(2, 1, Range{0, 100})
		must(b, Drop, DropRequest{Arena: 1, Boot: b.describe().Boot, Version: 1})
		test(r, a, b, pieces)
	})
}

func TestDamageToTheJournalBringsBackNoCopyWhoseChunksWereReused(t *testing.T) {
	damages := map[string]func(*memdisk.Disk){
		"the drop": func(d *memdisk.Disk) { d.Rot(record{kind: recordDrop, arena: 1}.appendTo(nil)) },
	}
	for _, h := range []head{{Generation: 0}, {Generation: 1}} {
		damages[fmt.Sprint("the drop and head ", h.Generation)] = func(d *memdisk.Disk) {
			damages["the drop"](d)
			d.WriteAt([]byte("rot"), h.offset()+100)
		}
	}
	pauses := map[string]func(*node) *node{
		"at once":         func(n *node) *node { return n },
		"later":           func(n *node) *node { time.Sleep(time.Minute); return n },
		"after a restart": (*node).losePower,
	}
	for what, damage := range damages {
		for when, pause := range pauses {
			t.Run(what+", "+when, func(t *testing.T) {
				withCopyDropped(t, func(r *rack, a, b *node, pieces []Range) {
					b = pause(b)
					b.open(3, 2)
					b.write(3, 2, packed(40, chunkBytes/4)...)
					disk := b.disk.Kill()
					damage(disk)
					b = b.restartOn(disk)
					r.expect(b.mergeFrom(a, 1, 1), nil)
					b.holds(1, pieces...)
					b.holds(2, Range{0, 100})
				})
			})
		}
	}
}

func TestTheRoomOfADroppedCopyComesBackThoughTheServerRestarts(t *testing.T) {
	withCopyDropped(t, func(r *rack, _, b *node, _ []Range) {
		b = b.losePower()
		if time.Sleep(time.Second); b.disk.Allocated() > emptyBytes+3*pageBytes {
			r.Errorf("%d bytes are still allocated", b.disk.Allocated())
		}
	})
}
