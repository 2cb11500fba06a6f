package check

import (
	"bytes"
	"context"
	"slices"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A salvage can go back to when a piece was partly overwritten, and had yet to be split. Its dead bytes are gone by now, and so are the
// checksums of its parts. But those are still in place, or have moved with notes. So fsck puts the piece together again, with
// zeros between them. The old checksums cover only some of that, so the copies must agree, and the file is reported.

// restoreParts returns nil unless it finds all that the file uses of the finding's piece.
func (c *checker) restoreParts(ctx context.Context, f Finding) (*mendReply, error) {
	if len(f.InUse) == 0 || f.Piece.Length > schema.MaxPieceBytes {
		return nil, nil
	}
	whole := make([]byte, f.Piece.Length)
	for _, r := range f.InUse {
		part, err := c.findPart(ctx, schema.Piece{Arena: f.Piece.Arena, Offset: r.From, Length: uint32(r.Length())})
		if part == nil || err != nil {
			return nil, err
		}
		copy(whole[r.From-f.Piece.Offset:], part)
	}
	for _, stretch := range partsOf(f.Piece) {
		isUsed := slices.ContainsFunc(f.InUse, func(r block.Range) bool { return r.From <= stretch.Offset && stretch.End() <= r.To })
		if isUsed && !slices.Equal(stretch.Sums, schema.Sums(whole[stretch.Offset-f.Piece.Offset:][:stretch.Length])) {
			return nil, nil
		}
	}
	written, err := c.writer.Store(ctx, whole)
	if err != nil {
		return nil, err
	}
	defer c.writer.Settle(written)
	f.Kind = BadCopy
	return c.mend(ctx, &mendRequest{Finding: f, Salvage: Salvage{Piece: written.Piece, Token: written.Token, IsUnchecked: true}, Checker: c.lease.Epoch()})
}

// findPart returns nil if the part is nowhere, or if those who have it disagree.
func (c *checker) findPart(ctx context.Context, part schema.Piece) (found []byte, err error) {
	if found, err = c.read(ctx, &part, false); found != nil || err != nil {
		return found, err
	}
	for _, moved := range c.moves.CopiesOfPart(&part) {
		data, err := c.read(ctx, &moved, false)
		if data == nil || err != nil || found != nil && !bytes.Equal(found, data) {
			return nil, err
		}
		found = data
	}
	return found, nil
}
