package namespace

import (
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Package history saves the extents that a snapshot shows before they change. These rules keep their bytes:
//
//   - A piece that history has an extent of has an Owner. When it loses its last live extent it passes, whole, to a file of its own
//     that has no name. So sweeps, proofs, backups and the scrubber find it as they find any other, and need not read history.
//   - Such a piece is not split. If it is moved, the same transaction repoints its history.
//   - The transaction that drops its last extent from history frees the file that holds it, or lists it to be split.

// passToHolder is bury for a piece that history needs.
func passToHolder(tx kv.Tx, p paddock.Partition, piece *schema.Piece, owner *schema.Owner) {
	history.CountMoved(tx, piece, owner.Inode)
	holder := node{schema.PieceHolder(p, piece, 0), &schema.Inode{Mode: syscall.S_IFREG}}
	for attempt := byte(1); tx.Get(schema.InodeKey(holder.id)) != nil; attempt++ {
		holder.id = schema.PieceHolder(p, piece, attempt)
	}
	holder.Size, holder.Allocated = owner.Start+uint64(piece.Length), uint64(piece.Length)
	holder.putExtent(tx, &schema.Extent{Start: owner.Start, Length: piece.Length, Piece: *piece})
	holder.save(tx)
	owner.Inode, owner.Live = holder.id, piece.Length
	putOwner(tx, p, piece, owner)
	schema.CountMapped(tx, p, piece, int64(piece.Length))
	tx.Add(schema.InodeCount.Key(p), 1)
}

// Prune is history.Prune, and lets go of a piece that history no longer has.
func Prune(tx kv.Tx, mark kv.Key, previous history.Number) {
	dropped := history.Prune(tx, mark, previous)
	if dropped == nil {
		return
	}
	e, p := dropped.Extent(), mark.Partition()
	if e == nil {
		return
	}
	owner := schema.Decoded[schema.Owner](tx.Get(schema.OwnerKey(p, e.Piece.Arena, e.Piece.Offset)))
	if owner == nil {
		return
	}
	switch isNeeded, isLive := history.Holds(tx, p, e.Piece.Arena, e.Piece.Offset), !schema.IsPieceHolder(owner.Inode); {
	case isNeeded && !isLive:
		history.CountMoved(tx, &e.Piece, schema.Number[paddock.Inode](dropped.Of, 0))
	case !isLive:
		FreeHolder(tx, owner.Inode)
	case !isNeeded && owner.IsWorthSplitting():
		putOwner(tx, p, &e.Piece, owner)
	}
}

// FreeHolder frees a file that has held a piece for history. One that is damaged is left for fsck.
func FreeHolder(tx kv.Tx, id paddock.Inode) {
	if n := (node{id, schema.Decoded[schema.Inode](tx.Get(schema.InodeKey(id)))}); n.Inode != nil && n.unlinked() && n.resize(tx, 0) {
		n.erase(tx)
	}
}

// bornIn dates a new record, so that the snapshots which cannot see it cost it nothing.
func (n node) bornIn(tx kv.Tx, isScratch bool) {
	if n.Born = history.Head(tx, n.id.Partition()).Last; isScratch {
		n.Scratch, n.HiddenFrom = schema.InScratch, n.Born+1
	}
}

// hide says that later snapshots do not see the node.
func (n node) hide(tx kv.Tx) {
	if n.HiddenFrom == 0 {
		n.HiddenFrom = history.Head(tx, n.id.Partition()).Last + 1
	}
}
