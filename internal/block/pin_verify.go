package block

import (
	"context"
	"fmt"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func (s *server) verifyPinned(ctx context.Context, request *PinnedPieces) (*VerifyReply, error) {
	then, err := s.volume.pinnedIndex(request.Backup)
	if err != nil {
		return nil, err
	}
	read := func(arena paddock.ArenaID, offset uint64, into []byte) error {
		h, r := then.holdings[arena], rangeAt(offset, len(into))
		if h == nil || !h.held.covers(r) {
			return paddock.ErrGone
		}
		return s.volume.readSpans(arena, h.locate(nil, r), into)
	}
	return verifyPieces(ctx, request.Pieces, func(piece *schema.Piece, buffer []byte) error {
		_, err := readChecked(read, piece, buffer)
		return err
	})
}

// pinnedIndex is indexAtPin, but reads the journal only once for each pin.
func (v *volume) pinnedIndex(backup uint64) (_ *index, err error) {
	v.pinning <- struct{}{}
	defer func() { <-v.pinning }()
	v.mu.Lock()
	p := v.pin
	v.mu.Unlock()
	if backup == 0 || backup != p.backup {
		return nil, fmt.Errorf("the disk is not pinned for that backup: %w", paddock.ErrBadToken)
	}
	if p.index == nil {
		p.index, err = v.indexAtPin(backup)
		v.mu.Lock()
		v.pin.index = p.index
		v.mu.Unlock()
	}
	return p.index, err
}
