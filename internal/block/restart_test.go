package block

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestWhatIsConfirmedAfterAFailedSyncAndARestartSurvivesLossOfPower(t *testing.T) {
	inRack(t, func(r *rack) {
		n, early, late := r.fresh("block1"), rangeAt(0, 100), rangeAt(0, 200)
		n.open(1, 1)
		n.write(1, 1, early)
		// The records of these discards fill pages of the journal that no later frame shares.
		var crumbs []Range
		for i := range uint64(1000) {
			crumbs = append(crumbs, rangeAt(chunkBytes+2*i, 1))
		}
		n.disk.FailSyncs()
		if _, err := try(n, Discard, DiscardRequest{[]ArenaRanges{{1, crumbs}}}); err == nil {
			t.Fatal("a discard was confirmed without a sync")
		}
		n = n.restartOn(n.disk.Kill())
		n.open(2, 2)
		n.write(2, 2, late)
		n = n.losePower()
		n.holds(1, early)
		n.holds(2, late)
	})
}

func TestALabelWhoseSyncFailedIsWrittenAgain(t *testing.T) {
	inRack(t, func(r *rack) {
		disk, piece := memdisk.New(diskBytes), rangeAt(0, 100)
		if _, err := identify(disk, "test", "block1"); err != nil {
			t.Fatal(err)
		}
		disk.FailSyncs()
		disk.Sync()
		n := r.start("block1", disk.Kill())
		n.open(1, 1)
		n.write(1, 1, piece)
		n.losePower().holds(1, piece)
	})
}

func TestALedgerWhoseSyncFailedIsNotTakenForDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New(diskBytes)
		l := &ledger{volume: openTestVolume(t, disk)}
		disk.FailSyncs()
		if l.Save([]byte("marks")) == nil {
			t.Fatal("a ledger was saved without a sync")
		}
		disk = disk.Kill()
		believed, _ := (&ledger{volume: openTestVolume(t, disk)}).Load()
		durable, _ := (&ledger{volume: openTestVolume(t, disk.LosePower(nil))}).Load()
		if !bytes.Equal(believed, durable) {
			t.Fatalf("the witness vouched for %q, and its disk has %q", believed, durable)
		}
	})
}
