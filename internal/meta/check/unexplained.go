package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// A file whose two maps agree on the wrong piece leaves its true one looking leaked. So before a repair
// wipes out the sign of that, bytes that nothing explains become files in lost+found, and are not freed.

// mayHaveStrayed reports whether the finding's file may have its bytes where no row says.
func mayHaveStrayed(f Finding) bool {
	return f.Kind == DoubleOwned || f.Kind == WrongAllocation && f.Loss || f.Kind == LostData && f.Origins == ""
}

// keepUnexplained does nothing after a salvage, which explains any amount of leaked bytes.
func (c *checker) keepUnexplained(ctx context.Context) error {
	if c.isSalvaged() {
		return nil
	}
	for more := true; more; {
		var leaks []Finding
		err := c.examine(ctx, "bytes of no file", slice{Unexplained: true}, []part{arenasPart}, func(reply *sliceReply) {
			c.report.noteSlice(reply)
			leaks = append(leaks, reply.Findings...)
		})
		if err == nil {
			err = c.report.refuseSilence()
		}
		if err != nil {
			return err
		}
		leaks = slices.DeleteFunc(leaks, func(f Finding) bool { return f.Kind != LeakedSpace || !c.note(&f) })
		if err := each(ctx, leaks, c.keep); err != nil {
			return err
		}
		more = len(leaks) > 0
	}
	return nil
}

func (c *checker) keep(ctx context.Context, f Finding) error {
	bytes, err := c.read(ctx, &f.Piece, true)
	if bytes == nil || err != nil {
		return err
	}
	request := &mendRequest{Finding: f, Checker: c.lease.Epoch(), Salvage: Salvage{Piece: f.Piece}}
	request.Salvage.Piece.Sums = schema.Sums(bytes)
	_, err = c.mend(ctx, request)
	return err
}

// listUnexplained reports each run of sealed bytes that is neither owned nor dead. A request to
// sweep explains them, as what a writer left, unless overlapping pieces have held that sweep up.
func (x *examination) listUnexplained(a *arenaSurvey) {
	record := a.Arenas[a.id]
	if record == nil || a.sweeping && len(a.owned.Overlaps) == 0 {
		return
	}
	known := reclaim.Joined(slices.Concat(a.owned.Ranges, a.dead, []block.Range{{From: record.Sealed, To: max(record.Sealed, block.ArenaBytes)}}))
	for _, server := range a.FullCopies(a.id) {
		unexplained := reclaim.Without(a.held[server], known)
		known = reclaim.Joined(append(known, unexplained...))
		for _, r := range unexplained {
			for ; r.From < r.To; r.From += schema.MaxPieceBytes {
				length := min(r.Length(), schema.MaxPieceBytes)
				x.report(Finding{Kind: LeakedSpace, Subject: Subject{arenaRule, string(schema.ArenaKey(a.id))}, Bytes: length,
					Piece:  schema.Piece{Arena: a.id, Offset: r.From, Length: uint32(length)},
					Detail: fmt.Sprintf("%d bytes at %d in arena %d belong to nothing, and may be a damaged file's", length, r.From, a.id)})
			}
		}
	}
}

// unexplained makes a fault of a finding of listUnexplained, unless its bytes have been set aside already.
func (q *inquiry) unexplained(finding *Finding) {
	piece := q.salvage.Piece
	k := schema.OwnerKey(paddock.Control, piece.Arena, piece.Offset)
	if q.tx.Get(k) != nil {
		return
	}
	q.faults = append(q.faults, &fault{Finding: *finding, mend: func() {
		id := q.setAside(k, fmt.Sprintf("bytes-of-arena-%d-at-%d", piece.Arena, piece.Offset), piece)
		q.adopt(id, q.inode(id))
		q.tx.Add(schema.OwnedBytes.Key(paddock.Control), int64(piece.Length))
	}})
}
