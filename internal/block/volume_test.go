package block

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

// emptyBytes is what a disk takes for its label, its milestone and the journal's first chunk.
const emptyBytes = 2*pageBytes + chunkBytes

func TestWhatWasConfirmedSurvivesLossOfPower(t *testing.T) {
	for seed := range uint64(20) {
		inRack(t, func(r *rack) {
			random := rand.New(rand.NewPCG(seed, 0))
			n, story := r.fresh("block1"), &story{states: map[placed]error{}}
			for run := range paddock.ArenaID(4) {
				n.disk.SetSyncTime(time.Millisecond)
				var writers sync.WaitGroup
				for arena := 1 + 3*run; arena <= 3+3*run; arena++ {
					n.open(arena, 1)
					writers.Go(func() { story.churn(n, arena, rand.New(rand.NewPCG(seed, uint64(arena)))) })
				}
				time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
				disk := n.disk.LosePower(random)
				writers.Wait()
				n = n.restartOn(disk)
				for p, want := range story.states {
					r.expect(n.check(p.arena, p.bytes), want)
				}
			}
		})
	}
}

type placed struct {
	arena paddock.ArenaID
	bytes Range
}

// A story has what a read must give for each piece whose fate was confirmed.
type story struct {
	mu     sync.Mutex
	states map[placed]error
}

func (s *story) note(p placed, confirmation, state error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.states[p] = state; confirmation != nil {
		delete(s.states, p)
	}
	return confirmation == nil
}

// churn writes pieces and discards most, so that chunks are reused, until a call fails.
func (s *story) churn(n *node, arena paddock.ArenaID, random *rand.Rand) {
	for p := (placed{arena: arena}); ; {
		p.bytes = rangeAt(p.bytes.To+random.Uint64N(chunkBytes), 1+random.IntN(20_000))
		if !s.note(p, n.tryWrite(arena, 1, p.bytes), nil) {
			return
		}
		if random.IntN(3) > 0 {
			_, err := try(n, Discard, DiscardRequest{[]ArenaRanges{{arena, []Range{p.bytes}}}})
			if !s.note(p, err, paddock.ErrGone) {
				return
			}
		}
	}
}

func TestTheJournalIsRewrittenAndLosesNothing(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		kept, dead := Range{0, 3000}, Range{3000, 6000}
		n.write(1, 1, kept, dead)
		n.discard(1, dead)
		crumbs := packed(chunkBytes/recordBytes, 1)
		for round := range paddock.ArenaID(3 * minRewriteChunks) {
			n.discard(100+round, crumbs...)
			must(n, Drop, DropRequest{Arena: 100 + round})
			if time.Sleep(time.Second); round%5 == 4 {
				n = n.losePower()
			}
		}
		n = n.losePower()
		n.holds(1, kept)
		if got := must(n, Survey, SurveyRequest{1}); !slices.Equal(got.Dead, []Range{dead}) {
			r.Errorf("dead ranges are %v", got.Dead)
		}
		if got := must(n, List, ListRequest{}).Copies; len(got) != 1 {
			r.Errorf("dropped arenas are back: %v", got)
		}
		if got := n.disk.Allocated(); got > (minRewriteChunks+1)*chunkBytes {
			r.Errorf("the journal has grown to %d bytes", got)
		}
	})
}

func TestAnEmptiedServerGivesBackItsJournal(t *testing.T) {
	// With the second count, the first rewrite runs over the end of a chunk.
	for _, crumbs := range []int{chunkBytes/recordBytes + 1000, 2*chunkBytes/recordBytes - 1000} {
		inRack(t, func(r *rack) {
			n := r.fresh("block1")
			n.open(1, 1)
			n.write(1, 1, Range{0, 100})
			n.discard(2, packed(crumbs, 1)...)
			var dead []Range
			for i := range uint64(700) {
				dead = append(dead, rangeAt(2*i, 1))
			}
			n.discard(3, dead...)
			n.discard(1, wholeArena)
			time.Sleep(time.Second)
			if got := n.disk.Allocated(); got > emptyBytes+2*pageBytes { // for the heads
				r.Errorf("after %d discards, the journal still takes %d bytes", crumbs, got)
			}
			if got := must(n.losePower(), Survey, SurveyRequest{3}).Dead; !slices.Equal(got, dead) {
				r.Errorf("%d of %d dead ranges are remembered", len(got), len(dead))
			}
		})
	}
}

func TestARewriteWaitsForRoomOnAFullDisk(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		n.write(1, 1, Range{0, 100})
		n.discard(2, packed(chunkBytes/recordBytes+1000, 1)...)
		n.disk.SetCapacity(0)
		n.discard(1, wholeArena)
		if time.Sleep(time.Second); len(n.stopped) > 0 {
			r.Fatalf("the server stopped: %v", <-n.stopped)
		}
		n.disk.SetCapacity(diskBytes)
		time.Sleep(time.Second)
		if got := n.disk.Allocated(); got != emptyBytes+pageBytes {
			r.Errorf("the journal still takes %d bytes", got)
		}
	})
}

func TestDiscardedNeighboursGiveBackTheirPages(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		pieces := packed(1500, 1000)
		n.write(1, 1, pieces...)
		for _, p := range pieces[1:] {
			n.discard(1, p)
		}
		time.Sleep(time.Second)
		if got := n.disk.Allocated(); got != emptyBytes+pageBytes {
			r.Errorf("%d bytes are allocated for one small piece", got-emptyBytes)
		}
		n.holds(1, pieces[0])

		reply := n.discard(1, wholeArena)
		time.Sleep(time.Second)
		if reply.FreedBytes != 1000 || reply.Copies[0] != (Listed{Arena: 1}) || n.disk.Allocated() != emptyBytes {
			r.Errorf("got %+v, and %d bytes are still allocated", reply, n.disk.Allocated()-emptyBytes)
		}
	})
}

func TestABusyServerTrimsSoonOnlyIfMuchIsDead(t *testing.T) {
	const pieceBytes = 16 * pageBytes
	for every, wantTrimmed := range map[int]bool{2: true, 16: false} {
		inRack(t, func(r *rack) {
			n := r.roomy()
			n.open(2, 1)
			pieces := packed(64, pieceBytes)
			n.write(1, 1, pieces...)
			n.write(2, 1, rangeAt(pageBytes, chunkBytes-pageBytes)) // the crumbs will then take no more room
			synctest.Wait()
			full := n.disk.Allocated()
			for i := 0; i < len(pieces); i += every {
				n.discard(1, pieces[i])
			}
			for _, crumb := range packed(30, 1) {
				n.write(2, 1, crumb)
				time.Sleep(bloatedTime / 20)
			}
			if got := n.disk.Allocated(); got < full != wantTrimmed {
				r.Errorf("with one piece in %d dead, %d bytes became %d", every, full, got)
			}
		})
	}
}

func TestTrimmingThatACrashCutShortIsFinished(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		n.write(1, 1, packed(3, chunkBytes)...)
		n.discard(1, Range{0, 2*chunkBytes - pageBytes}, Range{2 * chunkBytes, ArenaBytes})
		n = n.losePower()
		time.Sleep(time.Second)
		if got := n.disk.Allocated(); got != emptyBytes+pageBytes {
			r.Errorf("%d bytes are allocated for one page", got-emptyBytes)
		}
	})
}

func TestAFullServerRefusesWritesUntilSomethingIsDiscarded(t *testing.T) {
	ways := map[string]func(*rack) *node{
		"disk": func(r *rack) *node { return r.start("block1", memdisk.New(16<<20)) },
		"limit": func(r *rack) *node {
			return r.start("block1", memdisk.New(diskBytes), func(c *Config) { c.CapacityBytes = 8 << 20 })
		},
	}
	for name, start := range ways {
		t.Run(name, func(t *testing.T) {
			inRack(t, func(r *rack) {
				n := start(r)
				n.open(1, 1)
				pieces := packed(16, chunkBytes)
				refused := slices.IndexFunc(pieces, func(p Range) bool { return n.tryWrite(1, 1, p) != nil })
				r.expect(n.tryWrite(1, 1, pieces[refused]), syscall.ENOSPC)
				_, err := try(n, Open, n.opening(2, 2))
				r.expect(err, syscall.ENOSPC)

				n.discard(1, pieces[0])
				n.write(1, 1, pieces[refused])
				n.losePower().holds(1, pieces[1:refused+1]...)
			})
		})
	}
}

func TestDiscardsGoOnWhenANeighbourTakesTheReserve(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		n.write(1, 1, Range{0, 10_000})
		n.disk.SetCapacity(0)
		r.expect(n.tryWrite(1, 1, Range{20_000, 30_000}), syscall.ENOSPC)
		n.discard(1, packed(10_000, 1)...)
	})
}

func TestAFailedSyncStopsTheServer(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		n.disk.FailSyncs()
		r.expect(n.tryWrite(1, 1, Range{0, 10}), paddock.ErrUnavailable)
		r.expect(<-n.stopped, syscall.EIO)
	})
}

func TestAnothersDiskIsRefusedUntouched(t *testing.T) {
	inRack(t, func(r *rack) {
		owner := r.fresh("block1")
		owner.stop()
		foreign := memdisk.New(diskBytes)
		foreign.WriteAt([]byte("an ext4 superblock"), 1024)
		damaged := owner.disk.Clone()
		damaged.Rot([]byte("block1"))
		later := owner.disk.Clone()
		writeSector(later, 0, &label{Magic: [len(labelMagic)]byte([]byte(labelMagic)), Version: paddock.Format + 1})
		for want, c := range map[string]struct {
			disk             *memdisk.Disk
			filesystem, name string
		}{
			"belongs to block1":         {owner.disk.Clone(), "test", "block2"},
			"another filesystem, test":  {owner.disk.Clone(), "other", "block1"},
			"not Paddock's":             {foreign, "test", "block1"},
			"the version that wrote it": {later, "test", "block1"},
			"label is damaged":          {damaged, "test", "block1"},
		} {
			before, after := make([]byte, 2*chunkBytes), make([]byte, 2*chunkBytes)
			c.disk.ReadAt(before, 0)
			err := <-r.start(c.name, c.disk, func(config *Config) { config.Filesystem = c.filesystem }).stopped
			c.disk.ReadAt(after, 0)
			if err == nil || !strings.Contains(err.Error(), want) || !slices.Equal(before, after) {
				r.Errorf("want %q and no change, got %v", want, err)
			}
		}
	})
}

func FuzzADiskThatIsNotBlankIsNeverRelabelled(f *testing.F) {
	f.Add([]byte(labelMagic))
	f.Add([]byte("\x00XFSB"))
	f.Fuzz(func(t *testing.T, start []byte) {
		start = append(slices.Clone(start[:min(len(start), blankBytes-1)]), 1)
		disk, after := memdisk.New(diskBytes), make([]byte, len(start))
		disk.WriteAt(start, 0)
		_, err := identify(disk, "test", "block1")
		if disk.ReadAt(after, 0); err == nil || !slices.Equal(start, after) {
			t.Errorf("got %v, and the disk now begins %.40q", err, after)
		}
	})
}

func TestADropGivesRoomBackWhenANeighbourHasTakenTheReserve(t *testing.T) {
	// With the greater count, a rewrite would run over the end of the journal's chunk.
	for _, deadRanges := range []uint64{0, 35_000} {
		inRack(t, func(r *rack) {
			n := r.fresh("block1")
			n.open(1, 1)
			n.write(1, 1, packed(20, chunkBytes)...)
			var dead []Range
			for i := range deadRanges {
				dead = append(dead, rangeAt(2*i, 1))
			}
			n.discard(2, dead...)
			time.Sleep(time.Minute)
			n.disk.SetCapacity(n.disk.Allocated())
			must(n, Drop, DropRequest{Arena: 1, Boot: n.describe().Boot, Version: 1})
			if time.Sleep(time.Second); n.disk.Allocated() > 4*chunkBytes {
				r.Fatalf("%d bytes are still allocated", n.disk.Allocated())
			}
			n.discard(3, wholeArena)
		})
	}
}

// Each of these discards is one record, and takes two to restate.
func TestNoRewriteBeginsThatAFullDeviceHasNoRoomFor(t *testing.T) {
	for _, discards := range []uint64{170_000, 200_000} {
		synctest.Test(t, func(t *testing.T) {
			v, whole := openTestVolume(t, device{memdisk.New(minDiskBytes)}), Range{0, chunkBytes}
			for arena := paddock.ArenaID(1); v.append(arena, whole, contents(arena, whole)) == nil; arena++ {
			}
			for i := range discards {
				if v.bury(1, []Range{rangeAt(2*i, 1)}); i%5000 == 0 {
					v.sync()
				}
			}
			v.drop(2, 0)
			time.Sleep(time.Minute)
			if err := v.sync(); err != nil {
				t.Errorf("after %d discards: %v", discards, err)
			}
		})
	}
}

type largeDevice struct{ device }

func (largeDevice) Size() int64 { return 4 << 30 }

// The pieces make one range while they live, so the journal is short. No chunk is free until nearly all are dead.
func TestAFullDeviceCanDiscardEveryPageInAnyOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, zeros := largeDevice{device{memdisk.New(4 << 30)}}, make([]byte, chunkBytes)
		v := openTestVolume(t, disk)
		var pieces []placed
		for at := uint64(0); v.append(paddock.ArenaID(at/ArenaBytes), rangeAt(at%ArenaBytes, chunkBytes), zeros) == nil; {
			for range chunkBytes / pageBytes {
				pieces = append(pieces, placed{paddock.ArenaID(at / ArenaBytes), rangeAt(at%ArenaBytes, pageBytes)})
				at += pageBytes
			}
		}
		if used := v.describe().UsedBytes; used < uint64(disk.Size())/100*98 {
			t.Errorf("it is full with %d MiB", used>>20)
		}
		for done, i := range rand.New(rand.NewPCG(1, 0)).Perm(len(pieces)) {
			if v.bury(pieces[i].arena, []Range{pieces[i].bytes}); done%1000 == 0 {
				if err := v.sync(); err != nil {
					t.Fatalf("after %d of %d discards: %v", done, len(pieces), err)
				}
				time.Sleep(upkeepPause)
			}
		}
	})
}
