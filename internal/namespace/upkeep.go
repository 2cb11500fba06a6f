package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

// Free takes one bounded step in freeing an inode that is listed as Unlinked, and
// reports whether it is off the list. The caller must know that nobody has it open.
// An inode that has names, or entries, is listed by mistake and is not freed.
func Free(tx store.Tx, id paddock.Inode) (done bool) {
	n := node{id, schema.Get[schema.Inode](tx, schema.InodeKey(id))}
	if n.Inode != nil && n.unlinked() && !n.hasEntries(tx) {
		if !n.resize(tx, 0) {
			n.Freeing = true
			n.save(tx)
			return false
		}
		n.erase(tx)
	}
	tx.Delete(schema.UnlinkedKey(id))
	return true
}

func (n node) erase(tx store.Tx) {
	if n.IsDir() {
		tx.Delete(schema.ChangeTimeKey(n.id))
	}
	for _, key := range n.xattrKeys(tx) {
		tx.Delete(key)
	}
	if key := schema.LocksKey(n.id); tx.Get(key) != nil {
		tx.Delete(key)
	}
	tx.Delete(schema.InodeKey(n.id))
	tx.Add(schema.InodeCount.Key(n.id.Partition()), -1)
}

// Relocate makes the extents of the piece at offset in arena refer to a copy of
// it, which the epoch has stored, and marks the original dead. The file does not
// change. It fails with ENOENT if p no longer uses the piece.
func Relocate(tx store.Tx, p paddock.Partition, arena paddock.ArenaID, offset uint64, epoch paddock.Epoch, moved *api.Write) error {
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
	original := moved.Piece
	original.Arena, original.Offset = arena, offset
	if file.repoint(tx, owner, &original, &moved.Piece) != owner.Live {
		return syscall.EINVAL // not a true copy, or the reverse map is wrong
	}
	file.bury(tx, &original, true)
	schema.Put(tx, movedKey, owner)
	return nil
}

// KeepForwarding appends a compactor's notes to a file of p that has no name, so that they are kept as any file's bytes are.
func KeepForwarding(tx store.Tx, p paddock.Partition, epoch paddock.Epoch, notes *api.Write, now int64) error {
	if err := checkUpkeepPiece(tx, p, epoch, notes); err != nil {
		return err
	}
	id := paddock.Inode(schema.ForwardingFile.Read(tx, p))
	var file node
	if id.Partition() == p {
		if listed := schema.Decoded[schema.Unlinked](tx.Get(schema.UnlinkedKey(id))); listed != nil && listed.Forwarding {
			// Another time calls off a round of freeing that has begun.
			now = max(now, listed.Time+1)
			file = node{id, schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(id)))}
		}
	}
	if file.Inode == nil || file.Freeing {
		file = node{paddock.MakeInode(p, ReserveSerials(tx, p, 1)), &schema.Inode{Mode: syscall.S_IFREG}}
		tx.Add(schema.InodeCount.Key(p), 1)
		schema.ForwardingFile.Set(tx, p, int64(file.id))
	}
	file.insert(tx, file.Size, &notes.Piece)
	file.save(tx)
	schema.Put(tx, schema.UnlinkedKey(file.id), &schema.Unlinked{Time: now, Forwarding: true})
	return nil
}

// checkUpkeepPiece refuses a piece that the epoch can no longer publish in p.
func checkUpkeepPiece(tx store.Tx, p paddock.Partition, epoch paddock.Epoch, w *api.Write) error {
	standing := StandingOf(tx, p, epoch)
	if standing.Fenced {
		return paddock.ErrFenced
	}
	call := Call{Tx: tx, SealedThrough: standing.SealedThrough}
	return call.checkPiece(w)
}

// repoint makes the extents of one piece refer to another, and returns their length.
func (n node) repoint(tx store.Tx, owner *schema.Owner, from, to *schema.Piece) (length uint32) {
	for e := range n.extents(tx, owner.Start, owner.Start+uint64(owner.Length)) {
		if e.Piece.Equal(from) {
			e.Piece = *to
			n.putExtent(tx, e)
			length += e.Length
		}
	}
	return length
}

// StandingOf returns what p holds against the epoch.
func StandingOf(tx store.Tx, p paddock.Partition, epoch paddock.Epoch) schema.Standing {
	if standing := schema.Get[schema.Standing](tx, schema.StandingKey(p, epoch)); standing != nil {
		return *standing
	}
	return schema.Standing{}
}
