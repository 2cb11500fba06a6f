package block

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestNoDamageToTheJournalPassesOtherBytesForLiveOnes(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { wander(t, seed, (*wanderer).rotJournal, seed%2 == 1) })
	}
}

// A wanderer does random things to a volume, and knows which pieces are live, there or elsewhere.
type wanderer struct {
	*testing.T
	random *rand.Rand
	live   []placed
	ends   [4]uint64 // of what was written, by arena
}

// wander cuts the power again and again, and each time damages a copy of the disk, or the disk itself if the damage lasts.
func wander(t *testing.T, seed uint64, damage func(*wanderer, *memdisk.Disk), lasts bool) {
	synctest.Test(t, func(t *testing.T) {
		w := &wanderer{T: t, random: rand.New(rand.NewPCG(seed, 0))}
		disk := memdisk.New(diskBytes)
		for range 12 {
			disk = w.workUntilPowerFails(disk)
			for range 4 {
				damaged := disk.Clone()
				damage(w, damaged)
				w.openAndCheck(damaged).close()
			}
			if lasts {
				damage(w, disk)
			}
		}
	})
}

func (w *wanderer) workUntilPowerFails(disk *memdisk.Disk) *memdisk.Disk {
	disk.SetSyncTime(30 * time.Millisecond)
	v, stopped := w.openAndCheck(disk), make(chan struct{})
	defer v.close()
	uptime, spared := time.Duration(w.random.Int64N(int64(time.Second))), rand.New(rand.NewPCG(w.random.Uint64(), 0))
	go func() {
		defer close(stopped)
		for w.step(v) == nil {
		}
	}()
	time.Sleep(uptime)
	disk = disk.LosePower(spared)
	<-stopped
	return disk
}

func (w *wanderer) step(v *volume) error {
	arena := paddock.ArenaID(w.random.IntN(len(w.ends)))
	action := w.random.IntN(10)
	if action < 4 || len(w.live) == 0 {
		r := rangeAt(w.ends[arena]+w.random.Uint64N(chunkBytes/2), 1+w.random.IntN(6000))
		w.ends[arena] = r.To
		err := v.append(arena, r, contents(arena, r))
		if err == nil {
			w.live = append(w.live, placed{arena, r})
		}
		return err
	}
	i := w.random.IntN(len(w.live))
	switch p := w.live[i]; {
	case action < 6:
		w.live = slices.Delete(w.live, i, i+1)
		v.bury(p.arena, []Range{p.bytes})
		return v.syncLog()
	case action < 9:
		return v.restore(p.arena, 0, []Range{p.bytes}, contents(p.arena, p.bytes))
	}
	return v.drop(arena, 0)
}

func (w *wanderer) rotJournal(disk *memdisk.Disk) {
	id, _ := identify(disk, "test", "block1")
	h, _ := readHead(disk, id)
	end, _, _ := replay(disk, h.Start, func(record) {})
	if length := int64(end.Offset) - int64(h.Start.Offset); length > 0 {
		disk.WriteAt([]byte("rot"), h.Start.Chunk.offset()+int64(h.Start.Offset)+w.random.Int64N(length))
	}
}

func (w *wanderer) openAndCheck(disk *memdisk.Disk) *volume {
	v, err := openVolume(disk, "test", "block1", 0, newMetrics(nil))
	if err != nil {
		w.Fatal(err)
	}
	w.Cleanup(v.close)
	for _, p := range w.live {
		got := make([]byte, p.bytes.Length())
		if v.read(p.arena, p.bytes.From, got) == nil && !bytes.Equal(got, contents(p.arena, p.bytes)) {
			w.Fatalf("%v is held, with other bytes", p)
		}
	}
	return v
}

func (w *wanderer) checkUnlessRefused(disk *memdisk.Disk) {
	v, err := openVolume(disk.Clone(), "test", "block1", 0, newMetrics(nil))
	if errors.Is(err, errJournalMisleads) {
		return
	}
	if err == nil {
		v.close()
	}
	w.openAndCheck(disk).close()
}

func TestLossOfPowerBetweenTheHeadsLeavesNoWayBackToADroppedCopy(t *testing.T) {
	for uptime := 5 * time.Millisecond; uptime < 400*time.Millisecond; uptime += 10 * time.Millisecond {
		inRack(t, func(r *rack) {
			pieces := packed(3, 5000)
			a, b := r.twins(pieces...)
			time.Sleep(time.Minute)
			b.disk.SetSyncTime(20 * time.Millisecond)
			must(b, Drop, DropRequest{Arena: 1, Boot: b.describe().Boot, Version: 1})
			time.Sleep(uptime)
			b = b.losePower()
			time.Sleep(time.Minute)

			disk := b.disk.Kill()
			disk.Rot(record{kind: recordDrop, arena: 1}.appendTo(nil))
			disk.WriteAt([]byte("rot"), (&head{Generation: 1}).offset()+100)
			b = b.restartOn(disk)
			r.expect(b.mergeFrom(a, 1, 1), nil)
			b.holds(1, pieces...)
		})
	}
}

func TestDamageBringsBackNoCopyWhoseRoomWentToANeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, disk := &wanderer{T: t}, memdisk.New(diskBytes)
		v := w.openAndCheck(disk)
		for _, r := range packed(8, chunkBytes) {
			w.live = append(w.live, placed{1, r})
			if err := errors.Join(v.append(1, r, contents(1, r)), v.append(2, r, contents(2, r))); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		before := disk.Allocated()
		disk.SetCapacity(0)
		v.drop(1, 0)
		if time.Sleep(time.Minute); disk.Allocated() > before-8*chunkBytes {
			t.Fatalf("only %d bytes were given back", before-disk.Allocated())
		}

		disk = disk.Kill()
		damaged := disk.Clone()
		damaged.Rot(record{kind: recordDrop, arena: 1}.appendTo(nil))
		w.checkUnlessRefused(damaged)

		// Once there has been room for the rewrite, damage is again no worse than an older disk.
		w.openAndCheck(disk)
		disk.SetCapacity(diskBytes)
		time.Sleep(time.Minute)
		disk = disk.LosePower(nil)
		w.random = rand.New(rand.NewPCG(1, 0))
		for range 20 {
			damaged := disk.Clone()
			w.rotJournal(damaged)
			w.openAndCheck(damaged).close()
		}
	})
}

// The neighbour takes all the room now and then. A damaged disk may then be refused, but never a sound one.
func TestNoDamageBesideANeighbourPassesOtherBytesForLiveOnes(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			w, disk := &wanderer{T: t, random: rand.New(rand.NewPCG(seed, 1))}, memdisk.New(diskBytes)
			for range 12 {
				disk.SetCapacity(diskBytes)
				squeezed := disk
				time.AfterFunc(time.Duration(w.random.Int64N(int64(time.Second/2))), func() { squeezed.SetCapacity(0) })
				disk = w.workUntilPowerFails(disk)
				for range 4 {
					damaged := disk.Clone()
					w.rotJournal(damaged)
					w.checkUnlessRefused(damaged)
				}
			}
		})
	}
}

// A replay meets such a record if its cell was placed before the head, and damage has cut off the rewrite.
func TestAHoldWithNoPlaceIsNotBelievedWhenItsCellIsPlacedLater(t *testing.T) {
	x, bytes := index{holdings: map[paddock.ArenaID]*holding{}}, Range{100, 200}
	x.apply(rangeRecord(recordHold, 1, bytes))
	x.apply(record{recordPlace, 1, 0, 2})
	if x.holding(1).held.overlaps(bytes) || x.heldBytes > 0 {
		t.Errorf("%v are held", x.holding(1).held)
	}
}
