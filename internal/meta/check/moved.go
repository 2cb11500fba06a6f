package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// After a salvage, a piece that seems lost may only have been moved in the history that is gone.
// Its copy is then an orphan. If it is the block servers that went back, the orphan is its original.

// searchForMoves looks for the copies of the findings' pieces, if a partition has been salvaged since the last repair.
func (c *checker) searchForMoves(ctx context.Context, findings []Finding) error {
	lost := make([]schema.Piece, len(findings))
	for i := range findings {
		lost[i] = findings[i].Piece
	}
	c.moves = reclaim.NewSearch(lost)
	for _, f := range findings {
		c.moves.WantParts(f.Piece.Arena, f.InUse)
	}
	if !c.isSalvaged() {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, serverPatience)
	defer cancel()
	status, err := route.Call(asking, c.router, paddock.Control, arena.GetStatus, &wire.Empty{})
	if err != nil {
		return err
	}
	c.Log.Info("searching the block servers for pieces that were moved before the salvage")
	for _, server := range status.Servers {
		if err := c.moves.Visit(ctx, c.router, c.partitions, c.pool, server.Addr); err != nil {
			return fmt.Errorf("search block server %s: %w", server.Name, err)
		}
	}
	return nil
}

// restoreMoved gives a file the moved copy of a piece that seemed lost. It returns nil if the piece is nowhere.
// The copy stays where it is, since room is likely to be short. The next round sees to its arena's record.
func (c *checker) restoreMoved(ctx context.Context, f Finding) (*mendReply, error) {
	moved, shared := c.moves.CopyOf(&f.Piece)
	if moved == nil {
		var err error
		if moved, err = c.findOriginal(ctx, &f); moved == nil {
			return nil, err
		}
	}
	f.Kind = BadCopy
	request := &mendRequest{Finding: f, Salvage: Salvage{Piece: *moved}, Checker: c.lease.Epoch()}
	if shared {
		bytes, err := c.read(ctx, moved, false)
		if bytes == nil {
			return nil, err
		}
		written, err := c.writer.Store(ctx, bytes)
		if err != nil {
			return nil, err
		}
		defer c.writer.Settle(written)
		request.Salvage = Salvage{Piece: written.Piece, Token: written.Token}
	}
	return c.mend(ctx, request)
}

// findOriginal returns a piece that the lost one is a copy of, if a block server still has one.
func (c *checker) findOriginal(ctx context.Context, f *Finding) (found *schema.Piece, err error) {
	for _, origin := range slices.Backward(f.Origins.Pieces()) {
		err = c.readCopies(ctx, &origin, func(bytes []byte) bool {
			if origin.Sums = schema.Sums(bytes); f.Origins.Lead(origin, &f.Piece) {
				found = &origin
			}
			return found != nil
		})
		if found != nil || err != nil {
			break
		}
	}
	return found, err
}

// releaseOrphans lets sweeps run again, now that no file can want what a salvage left without one.
func (c *checker) releaseOrphans(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, planPatience)
	defer cancel()
	for p, plan := range c.plans {
		if !plan.Salvaged {
			continue
		}
		request := &releaseRequest{Partition: paddock.Partition(p), Checker: c.lease.Epoch(), OfSettings: true}
		if _, err := route.Call(ctx, c.router, request.Partition, releaseMethod, request); err != nil {
			return err
		}
	}
	return nil
}

func (e *examiner) release(ctx context.Context, request *releaseRequest) (*wire.Empty, error) {
	p := request.Partition
	if !e.store.Leads(p) {
		return nil, paddock.ErrNotLeader
	}
	if !request.OfSettings { // no later run would look at them
		return nil, fmt.Errorf("%w: this fsck is older than the servers, and cannot check all that the salvage forgot; run it again with their program", paddock.ErrVersion)
	}
	return nil, e.store.Update(ctx, p, func(tx kv.Tx) error {
		tx.Delete(schema.Salvaged.Key(p))
		return mayMend(tx, p, &mendRequest{Checker: request.Checker})
	})
}
