package namespace

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Free takes one bounded step in freeing an inode that is listed as Unlinked, and
// reports whether it is off the list. The caller must know that nobody has it open.
// An inode that has names, or entries, is listed by mistake and is not freed. One in the trash loses only its reservation.
func Free(tx kv.Tx, id paddock.Inode) (done bool) {
	n := node{id, schema.Get[schema.Inode](tx, schema.InodeKey(id))}
	if n.Inode != nil && n.unlinked() && n.Reserved != nil {
		n.setReservation(tx, nil)
		n.save(tx)
	}
	if n.Inode != nil && n.unlinked() && !n.InTrash() && !n.hasEntries(tx) {
		if n.Cut != nil && n.Cut.Into != 0 { // its extents are the trash's
			n.narrowCut(tx)
			n.save(tx)
			return false
		}
		if !n.resize(tx, 0) || !n.thinXattrs(tx) {
			n.Freeing = true
			n.save(tx)
			return false
		}
		if n.IsDir() && !n.forgetIncomplete(tx) {
			return false
		}
		n.erase(tx)
	}
	tx.Delete(schema.UnlinkedKey(id))
	return true
}

// xattrsPerStep of the largest fit in a transaction, together with their history.
const xattrsPerStep = 64

// thinXattrs reports whether so few are left that erase can take them. Otherwise it takes some.
func (n node) thinXattrs(tx kv.Tx) bool {
	if n.Xattrs <= xattrsPerStep {
		return true
	}
	for _, key := range kv.ScanKeys(tx, schema.Xattrs.Of(n.id), xattrsPerStep) {
		tx.Delete(key)
	}
	n.Xattrs -= xattrsPerStep
	return false
}

func (n node) erase(tx kv.Tx) {
	if n.IsDir() {
		tx.Delete(schema.ChangeTimeKey(n.id))
		tx.Delete(schema.UnkeptKey(n.id))
		tx.Delete(schema.DeparturesKey(n.id))
	}
	for _, key := range n.xattrKeys(tx) {
		tx.Delete(key)
	}
	if key := schema.LocksKey(n.id); tx.Get(key) != nil {
		tx.Delete(key)
	}
	if tx.Get(schema.ReaderKey(n.id, 0)) != nil {
		kv.ScanAll(tx, schema.Readers.Of(n.id), func(key kv.Key, _ []byte) { tx.Delete(key) })
	}
	tx.Delete(schema.InodeKey(n.id))
	tx.Add(schema.InodeCount.Key(n.id.Partition()), -1)
}

// ErrUnlike says that Relocate was given no true copy, and has changed nothing.
var ErrUnlike = fmt.Errorf("the copy does not match the piece: %w", syscall.EINVAL)

// ErrThinned says that Relocate has only listed the piece, since it must be split first.
var ErrThinned = errors.New("the piece is to be split")

// Relocate makes the extents of the piece at offset in arena refer to a copy of
// it, which the epoch has stored, and marks the original dead. The file does not
// change. It fails with ENOENT if p no longer uses the piece.
func Relocate(tx kv.Tx, p paddock.Partition, arena paddock.ArenaID, offset uint64, epoch paddock.Epoch, moved *api.Write) error {
	if err := checkUpkeepPiece(tx, p, epoch, moved); err != nil {
		return err
	}
	owner := schema.Get[schema.Owner](tx, schema.OwnerKey(p, arena, offset))
	if owner == nil {
		return syscall.ENOENT
	}
	movedKey := schema.OwnerKey(p, moved.Piece.Arena, moved.Piece.Offset)
	if tx.Get(movedKey) != nil {
		return errPublished
	}
	file, err := loadFile(tx, owner.Inode)
	if err == syscall.ESTALE {
		return syscall.ENOENT // it is being freed
	} else if err != nil {
		return err
	}
	if ThinnedAt(tx, p, arena, offset) != nil {
		// A split of the copy would discard its note, which a salvage may need. An older format has not listed the piece.
		tx.Put(schema.ThinnedKey(p, arena, offset), kv.CounterValue(1))
		return ErrThinned
	}
	original := file.pieceAt(tx, owner, arena, offset)
	if original != nil && !isCopyOf(original, &moved.Piece) {
		return ErrUnlike
	}
	if original == nil || file.repoint(tx, owner, original, &moved.Piece) != owner.Live {
		return syscall.EINVAL // the reverse map is wrong
	}
	file.bury(tx, original, true)
	owner.Origins = owner.Origins.With(original)
	if note := moved.Piece.Length - original.Length; note > 0 {
		owner.Length = moved.Piece.Length
		tx.Add(schema.OwnedBytes.Key(p), int64(note))
	}
	schema.Put(tx, movedKey, owner)
	return nil
}

// pieceAt returns the piece at a place, as the first of its owner's extents has it, or nil.
func (n node) pieceAt(tx kv.Tx, owner *schema.Owner, arena paddock.ArenaID, offset uint64) *schema.Piece {
	for e := range n.extents(tx, owner.Start, owner.Start+uint64(owner.Length)) {
		if e.Piece.Arena == arena && e.Piece.Offset == offset {
			return &e.Piece
		}
	}
	return nil
}

func isCopyOf(original, moved *schema.Piece) bool {
	return moved.Equal(new(original.MovedTo(moved.Arena, moved.Offset)))
}

// checkUpkeepPiece refuses a piece that the epoch can no longer publish in p.
func checkUpkeepPiece(tx kv.Tx, p paddock.Partition, epoch paddock.Epoch, w *api.Write) error {
	standing := StandingOf(tx, p, epoch)
	if standing.Fenced {
		return paddock.ErrFenced
	}
	call := Call{Tx: tx, SealedThrough: standing.SealedThrough}
	return call.checkPiece(w)
}

// repoint makes the extents of one piece refer to another, and returns their length.
func (n node) repoint(tx kv.Tx, owner *schema.Owner, from, to *schema.Piece) (length uint32) {
	for e := range n.extents(tx, owner.Start, owner.Start+uint64(owner.Length)) {
		if e.Piece.Equal(from) {
			e.Piece = *to
			n.putExtent(history.Unseen(tx), e)
			length += e.Length
		}
	}
	history.Repoint(tx, n.id.Partition(), from, to)
	schema.CountMapped(tx, n.id.Partition(), from, -int64(length))
	schema.CountMapped(tx, n.id.Partition(), to, int64(length))
	return length
}

// StandingOf returns what p holds against the epoch.
func StandingOf(tx kv.Tx, p paddock.Partition, epoch paddock.Epoch) schema.Standing {
	if standing := schema.Get[schema.Standing](tx, schema.StandingKey(p, epoch)); standing != nil {
		return *standing
	}
	return schema.Standing{}
}
