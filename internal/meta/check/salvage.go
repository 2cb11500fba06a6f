package check

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// salvage reads the finding's piece for its repair. A missing extent or a stray Owner needs only
// the checksums, and the others need a copy of their own. Call settle after the repair.
func (c *checker) salvage(ctx context.Context, request *mendRequest) (settle func(), err error) {
	piece := request.Finding.Piece
	bytes, err := c.read(ctx, &piece, request.Finding.Kind == StrayOwner)
	switch {
	case err != nil || bytes == nil:
	case request.Finding.Kind == MissingExtent || request.Finding.Kind == StrayOwner:
		piece.Sums = schema.Sums(bytes)
		request.Salvage.Piece = piece
	default:
		if request.Finding.Kind == BadCopy {
			bytes = slices.Concat(bytes, piece.Note()) // this is a move, which a later salvage may have to find
		}
		written, err := c.writer.Store(ctx, bytes)
		request.Salvage = Salvage{Piece: written.Piece, Token: written.Token}
		return func() { c.writer.Settle(written) }, err
	}
	return func() {}, err
}

// read returns nil if the piece is certainly gone. If the checksums are lost, all copies must agree, unless any will do.
func (c *checker) read(ctx context.Context, piece *schema.Piece, anyCopy bool) (found []byte, err error) {
	err = c.readCopies(ctx, piece, func(bytes []byte) bool {
		switch {
		case len(piece.Sums) > 0:
			if slices.Equal(piece.Sums, schema.Sums(bytes)) {
				found = bytes
			}
			return found != nil
		case found != nil && !anyCopy && !slices.Equal(found, bytes):
			found = nil
			return true
		}
		found = bytes
		return false
	})
	return found, err
}

// readCopies asks every block server, since the arena's record may be wrong too. It fails if one is silent, unless another's copy was enough.
func (c *checker) readCopies(ctx context.Context, piece *schema.Piece, isEnough func(bytes []byte) bool) error {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	status, err := route.Call(ctx, c.router, paddock.Control, arena.GetStatus, &wire.Empty{})
	if err != nil {
		return err
	}
	request := &block.ReadRequest{Arena: piece.Arena, Offset: piece.Offset, Length: piece.Length}
	for _, server := range status.Servers {
		reply, failure := block.Read.Call(ctx, c.pool.To(server.Addr), request)
		if paddock.Transient(failure) {
			err = errors.Join(err, fmt.Errorf("block server %s: %w", server.Name, failure))
		} else if failure == nil && isEnough(reply.Data) {
			return nil
		}
	}
	return err
}
