package host

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/disk"
)

// Beside its note a server keeps what must never go back with its disk, and is not in the store: the revocations. That record has a *gap*
// unless the note has followed this very disk through every start. A restore leaves one too, since the machines may be ones that the
// filesystem has since left. The gap is stored with the start that finds it, and stays until the caller says that it has been filled.

// A Gap says whether a server may have missed what was kept beside the notes of others.
type Gap struct {
	// Read is false until the disk has been opened, and the other fields mean nothing. Blank says that this start found it empty.
	Read, Blank bool
	// Judged is false until the witnesses have judged the disk. The server serves nothing until then, and Open is only what its own machine shows.
	Judged, Open bool
	Incarnation  uint64
}

// Gap returns the present node's.
func (h *Host) Gap() Gap {
	if gap := h.node.Load().gap.Load(); gap != nil {
		return *gap
	}
	return Gap{}
}

// CloseGap does nothing unless the server has an open one in that incarnation.
func (h *Host) CloseGap(incarnation uint64) {
	n := h.node.Load()
	if gap := n.gap.Load(); gap != nil && gap.Judged && gap.Open && gap.Incarnation == incarnation {
		n.post(func() {
			n.work(func() error {
				defer n.gap.Store(&Gap{Read: true, Blank: gap.Blank, Judged: true, Incarnation: incarnation})
				return n.disk.Log.Set(gapKey, disk.Encode(disk.Numbers{0}), pebble.Sync)
			})
		})
	}
}

// readGap goes by the disk and the note alone.
func (n *node) readGap(found past) error {
	stored := make(disk.Numbers, 2)
	if err := errors.Join(disk.Load(n.disk.Log, gapKey, stored[:1]), disk.Load(n.disk.Log, notedKey, stored[1:])); err != nil {
		return err
	}
	isOpen := stored[0] != 0 || n.isEvidentlyOld(found) || !n.highWater.Load().hasFollowed(n.Origin(), stored[1])
	n.gap.Store(&Gap{Read: true, Blank: found.mark == 0, Open: isOpen})
	return nil
}

// judgeGap adds its verdict to the batch of a boot.
func (n *node) judgeGap(kind diskKind, batch *pebble.Batch) *Gap {
	gap := *n.gap.Load()
	gap.Judged, gap.Incarnation = true, n.incarnation.Load()
	if kind != currentDisk {
		gap.Open = kind != foundingDisk
	}
	if gap.Open {
		batch.Set(gapKey, disk.Encode(disk.Numbers{1}), nil)
	}
	return &gap
}

// hasFollowed reports whether the note has seen the last start that the disk knows to have been noted.
// Disks of formats 1 to 5 do not say which that was. Any of them may be a copy, unless its note has a mark to show that it is not.
// A note without numbers reads as mark 1.
func (w *HighWater) hasFollowed(founding witness.Founding, noted uint64) bool {
	return w.Mark >= max(noted, 2) && !founding.Conflicts(witness.Founding(w.Founding))
}

// noteStart tells the disk only after the note, so that no crash leaves a note that seems to have missed a start.
func (n *node) noteStart(mark uint64) error {
	if err := n.noteHighWater(); err != nil || n.NoteHighWater == nil {
		return err
	}
	n.isStartNoted.Store(true)
	return n.disk.Log.Set(notedKey, disk.Encode(disk.Numbers{mark}), pebble.NoSync) // the first write of the start syncs it
}
