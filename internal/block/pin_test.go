package block

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func (n *node) repin(from, to uint64) error {
	_, err := try(n, SetPin, PinRequest{n.describe().Boot, from, to})
	return err
}

func TestAPinKeepsRoomAcrossRestartsUntilItIsLifted(t *testing.T) {
	inRack(t, func(r *rack) {
		n, pieces := r.fresh("block1"), packed(6, chunkBytes/2)
		n.open(1, 1)
		n.open(2, 2)
		n.write(1, 1, pieces...)
		n.write(2, 2, pieces...)
		r.expect(n.repin(0, 7), nil)
		n.discard(1, pieces[1:]...)
		must(n, Drop, DropRequest{Arena: 2})
		for range 2 {
			time.Sleep(time.Minute)
			n.lacks(1, pieces[1:]...)
			if got := *must(n, GetPin, wire.Empty{}); got != (Pinned{7, 11 * chunkBytes / 2}) || n.disk.Allocated() < 6*chunkBytes {
				r.Fatalf("the pin is %+v, and the disk has %d bytes", got, n.disk.Allocated())
			}
			n = n.losePower()
		}
		r.expect(n.repin(0, 8), paddock.ErrBadToken)
		r.expect(n.repin(8, 0), paddock.ErrBadToken)
		must(n, Revert, Pinned{Backup: 8})
		n.lacks(2, pieces...)
		r.expect(n.repin(7, 0), nil)
		time.Sleep(time.Minute)
		n.holds(1, pieces[0])
		if got := n.disk.Allocated(); got > emptyBytes+chunkBytes {
			r.Errorf("the disk still has %d bytes", got)
		}
	})
}

func TestALateWriteSparesAPinnedPieceInItsPage(t *testing.T) {
	inRack(t, func(r *rack) {
		n, late, pinned := r.fresh("block1"), Range{0, 100}, Range{100, 200}
		n.open(1, 1)
		n.write(1, 1, pinned, rangeAt(pageBytes, 1))
		r.expect(n.repin(0, 7), nil)
		n.discard(1, pinned)
		n.write(1, 1, late)
		must(n, Revert, Pinned{Backup: 7})
		n.holds(1, pinned)
		n.lacks(1, late)
		r.expect(n.tryWrite(1, 1, late), paddock.ErrBadToken)
	})
}

func TestACopyOfManyMomentsRevertsToThePin(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { copyAndRevert(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// copyAndRevert goes on with each reverted copy, which shows that no chunk of it has two uses.
func copyAndRevert(t *testing.T, random *rand.Rand) {
	c, disk := &crowd{T: t, owed: map[placed]int{}}, memdisk.New(diskBytes)
	v := openTestVolume(t, disk)
	reopen := func(next *memdisk.Disk) {
		v.close()
		disk, v = next, openTestVolume(t, next)
	}
	work := func() {
		for range 30 {
			c.step(v, random)
		}
		hurryRewrite(v, random.IntN(3))
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
		if random.IntN(3) == 0 {
			reopen(disk.LosePower(random))
		}
		c.check(v)
	}
	for backup := uint64(1); backup <= 3; backup++ {
		work()
		if err := v.repin(&PinRequest{To: backup}); err != nil {
			t.Fatal(err)
		}
		pinned := &crowd{T: t, owed: maps.Clone(c.owed), dropsBegun: c.dropsBegun, dropsEnded: c.dropsEnded}
		var moments []*memdisk.Disk
		for range 4 {
			work()
			moments = append(moments, disk.Clone())
		}
		reopen(memdisk.Mix(random, moments))
		then, err := v.indexAtPin(backup)
		if err == nil {
			err = v.revert(then)
		}
		if err != nil {
			t.Fatal(err)
		}
		pinned.ends, c = c.ends, pinned
		c.check(v)
		work()
	}
}

func TestAPinnedCopyIsCutShortOnlyIfItLacksPinnedBytes(t *testing.T) {
	dir := t.TempDir()
	inRack(t, func(r *rack) {
		run := func(use func(*node)) {
			file, err := OpenFile(dir)
			r.expect(err, nil)
			defer file.Close()
			n := r.start("block1", memdisk.New(diskBytes), func(c *Config) { c.Disk = file })
			defer n.stop()
			use(n)
		}
		pieces, asked := packed(40, chunkBytes/2), PinnedPieces{Backup: 7}
		for _, r := range pieces[:11] {
			asked.Pieces = append(asked.Pieces, pieceOf(1, r))
		}
		run(func(n *node) {
			n.open(1, 1)
			n.write(1, 1, pieces[:10]...)
			r.expect(n.repin(0, 7), nil)
			n.write(1, 1, pieces[10:]...)
		})
		for _, chunks := range []int64{15, 4} {
			r.expect(os.Truncate(filepath.Join(dir, FileName), chunks*chunkBytes), nil)
			run(func(n *node) {
				if got := must(n, VerifyPinned, asked); (len(got.Corrupt) > 0) != (chunks == 4) || len(got.Missing) != 1 || got.Missing[0] != 10 {
					r.Errorf("a copy of %d chunks gives %+v", chunks, got)
				}
			})
		}
	})
}
