package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// When an extent and the reverse map disagree, either may be the damaged one. These rules ask the other
// witnesses: the inode's counts, the piece's other extents, the checksums, and the other files' claims.
// What those do not settle is listed, and the loser's bytes are kept in a file of their own.

// backed reports whether the reverse map gives e's piece to that place in the file.
func (q *inquiry) backed(id paddock.Inode, e *schema.Extent) bool {
	owner := schema.Decoded[schema.Owner](q.tx.Get(ownerKey(id, &e.Piece)))
	return owner != nil && owner.Inode == id && (&holding{&e.Piece, *owner}).has(e)
}

// strayExtent finds an extent that neither the inode nor the reverse map counts.
func (q *inquiry) strayExtent(n *node) bool {
	allocated := n.allocated()
	if !n.recorded || allocated <= n.record.Allocated {
		return false
	}
	for _, e := range n.extents {
		if uint64(e.Length) == allocated-n.record.Allocated && !q.backed(n.id, &e) {
			f := q.find(MisplacedExtent, func() { q.tx.Delete(schema.ExtentKey(n.id, e.End())) }, "nothing else knows of its extent at %d", e.Start)
			f.Inode, f.risky = n.id, typeOf(&n.record) == syscall.S_IFREG
			return true
		}
	}
	return false
}

// disputedExtent finds that the bytes which the Owner under k counts, and its extents lack, are mapped by
// extents that the reverse map does not know.
func (q *inquiry) disputedExtent(k kv.Key, owner *schema.Owner, extents []schema.Extent) bool {
	mapped := (&node{extents: extents}).allocated()
	if _, sane := reclaim.RangeOf(k, schema.Encode(owner)); !sane || mapped >= uint64(owner.Live) || owner.Inode.Partition() != k.Partition() {
		return false
	}
	rivals := q.loadNode(owner.Inode)
	rivals.extents = slices.DeleteFunc(rivals.extents, func(e schema.Extent) bool {
		return e.Start < owner.Start || e.End() > owner.Start+uint64(owner.Length) || q.backed(owner.Inode, &e)
	})
	claims := rivals.holdings(nil)
	if len(claims) != 1 || mapped+rivals.allocated() != uint64(owner.Live) {
		return false
	}
	rival, piece := claims[0], pieceUnder(k, owner)
	if len(extents) > 0 {
		piece = extents[0].Piece
	} else if ownerKey(owner.Inode, rival.piece) == k && rival.piece.Length == owner.Length {
		return false // they differ only in where the piece begins, of which checksums say nothing
	}
	f := q.find(MissingExtent, nil, "its extents and the reverse map disagree about its piece at %d in arena %d", piece.Offset, piece.Arena)
	f.Inode, f.Piece = owner.Inode, piece
	f.mend = func() {
		found := q.salvage.Piece.Sums
		switch {
		case piece.Sums != nil:
		case slices.Equal(found, rival.piece.Sums):
			piece.Sums = found
		case q.isInUse(rival.piece):
			piece.Sums, f.risky = q.salvagedSums(k, owner), true
		default:
			// The extents win. Unless this replaces the Owner, that is now a stray, and will be set aside.
			schema.Put(q.tx, ownerKey(owner.Inode, rival.piece), &rival.owner)
			return
		}
		for _, e := range rivals.extents {
			q.putExtent(owner.Inode, &schema.Extent{Start: e.Start, Skip: uint32(e.Start - owner.Start), Length: e.Length, Piece: piece})
		}
	}
	return true
}

// pieceUnder returns what an Owner knows of its piece, which is all but the checksums.
func pieceUnder(k kv.Key, owner *schema.Owner) schema.Piece {
	return schema.Piece{Arena: arenaOf(k), Offset: schema.Number[uint64](k, 1), Length: owner.Length}
}

// salvagedSums returns the checksums of the Owner's piece as it was just read. If it could not be, the piece is marked lost.
func (q *inquiry) salvagedSums(k kv.Key, owner *schema.Owner) []uint32 {
	if sums := q.salvage.Piece.Sums; sums != nil {
		return sums
	}
	owner.Lost = true
	schema.Put(q.tx, k, owner)
	return make([]uint32, schema.SumCount(int(owner.Length)))
}

// isInUse reports whether both maps of some partition agree on a piece at that place.
func (q *inquiry) isInUse(piece *schema.Piece) bool {
	for p := range paddock.Partition(q.partitions) {
		if _, ok := q.holdingUnder(schema.OwnerKey(p, piece.Arena, piece.Offset)); ok {
			return true
		}
	}
	return false
}

// strayOwner is an Owner that no extent bears out. Its bytes may be all that is left of a file, so they are set aside.
func (q *inquiry) strayOwner(k kv.Key, value []byte) {
	f := q.find(StrayOwner, func() { q.tx.Delete(k) }, "no extent uses the piece at %d in arena %d", schema.Number[uint64](k, 1), arenaOf(k))
	if _, sane := reclaim.RangeOf(k, value); !sane {
		return
	}
	owner := schema.Decoded[schema.Owner](value)
	f.Piece = pieceUnder(k, owner)
	if q.inode(owner.Inode) != nil {
		f.Inode, f.risky = owner.Inode, true
	}
	if q.salvage.Piece.Length != 0 {
		f.mend = func() { q.setAside(k, fmt.Sprintf("bytes-of-%d-at-%d", owner.Inode, owner.Start), q.salvage.Piece) }
	}
}

// setAside gives the piece to a new file. That has no entry, so a later repair moves it to lost+found.
func (q *inquiry) setAside(k kv.Key, name string, piece schema.Piece) paddock.Inode {
	p, size, now := k.Partition(), uint64(piece.Length), time.Now().UnixNano()
	id := q.freshInode(p)
	q.save(id, &schema.Inode{Mode: syscall.S_IFREG | 0o600, Size: size, Allocated: size, Atime: now, Mtime: now, Ctime: now,
		Links: []schema.Link{{Dir: id, Name: name}}})
	q.putExtent(id, &schema.Extent{Length: piece.Length, Piece: piece})
	schema.Put(q.tx, k, &schema.Owner{Inode: id, Length: piece.Length, Live: piece.Length})
	return id
}

// freshInode returns a number for an inode that the caller makes, and counts it.
func (q *inquiry) freshInode(p paddock.Partition) (id paddock.Inode) {
	for id == 0 || q.tx.Get(schema.InodeKey(id)) != nil {
		id = paddock.MakeInode(p, namespace.ReserveSerials(q.tx, p, 1))
	}
	q.tx.Add(schema.InodeCount.Key(p), 1)
	return id
}

// size is the rule that a file's size agrees with its copy. The one that suits the extents is kept.
func (q *inquiry) size(n *node) {
	if n.record.SizeCopy == 0 || n.record.SizeCopy == n.record.Size+1 || typeOf(&n.record) != syscall.S_IFREG {
		return
	}
	other := n.record.SizeCopy - 1
	var end uint64
	if len(n.extents) > 0 {
		end = n.extents[len(n.extents)-1].End()
	}
	f := q.find(BadRecord, func() {
		if n.record.Size < end || other == end {
			n.record.Size = other
		}
		q.save(n.id, &n.record)
	}, "its size is recorded as both %d and %d", n.record.Size, other)
	f.Inode, f.risky = n.id, true
}

// checksums is the rule that the extents of one piece have the same checksums for it. The stored bytes say whose are right.
func (q *inquiry) checksums(n *node) {
	if !slices.ContainsFunc(n.extents, func(e schema.Extent) bool { return e.Length < e.Piece.Length }) {
		return
	}
	type place struct {
		arena       paddock.ArenaID
		offset, end uint64
	}
	placeOf := func(piece *schema.Piece) place { return place{piece.Arena, piece.Offset, piece.End()} }
	first := map[place][]uint32{}
	for _, e := range n.extents {
		at := placeOf(&e.Piece)
		if first[at] == nil {
			first[at] = e.Piece.Sums
		}
		if slices.Equal(first[at], e.Piece.Sums) {
			continue
		}
		f := q.find(MissingExtent, func() {
			sums := first[at]
			if slices.Equal(q.salvage.Piece.Sums, e.Piece.Sums) {
				sums = e.Piece.Sums
			}
			for _, other := range n.extents {
				if placeOf(&other.Piece) == at {
					other.Piece.Sums = sums
					q.putExtent(n.id, &other)
				}
			}
		}, "its extents disagree about the checksums of its piece at %d in arena %d", at.offset, at.arena)
		f.Inode, f.Piece = n.id, schema.Piece{Arena: at.arena, Offset: at.offset, Length: e.Piece.Length}
		return
	}
}

// isDisputed reports whether the reverse map gives the file a piece that its extents do not have. The
// scrubber must not rewrite the map from those extents, since they may be what is wrong.
func (e *examiner) isDisputed(ctx context.Context, id paddock.Inode) (disputed bool, _ error) {
	snapshot, err := e.store.Snapshot(ctx, id.Partition())
	if err != nil {
		return false, err
	}
	defer snapshot.Close()
	view := snapshot.Tx(id.Partition())
	q, own := e.inquire(view), map[kv.Key]bool{}
	for _, h := range q.loadNode(id).holdings(nil) {
		own[ownerKey(id, h.piece)] = true
	}
	rows := snapshot.Iterate(schema.Owners.In(id.Partition()))
	var owner schema.Owner
	for !disputed && rows.Next() {
		if schema.Decode(rows.Value(), &owner) != nil || owner.Inode != id {
			continue
		}
		q.faults = nil
		q.owner(rows.Key(), rows.Value())
		disputed = slices.ContainsFunc(q.faults, func(f *fault) bool { return f.Kind == MissingExtent || !own[rows.Key()] })
	}
	return disputed, errors.Join(rows.Close(), view.Err())
}
