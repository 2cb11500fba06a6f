package block

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var (
	zeroBytes [schema.SumBytes]byte
	zeroSum   = schema.Sums(zeroBytes[:])[0]
)

// ZeroSums returns the checksums of so many zeros.
func ZeroSums(length int) []uint32 {
	return append(slices.Repeat([]uint32{zeroSum}, length/schema.SumBytes), schema.Sums(zeroBytes[:length%schema.SumBytes])...)
}

// writeZeros lets a benchmark load more than its disks could hold. The index and the journal are as real data would make them.
func (s *server) writeZeros(ctx context.Context, request *ZerosRequest) (*wire.Empty, error) {
	if !s.volume.disk.Sparse() {
		return nil, fmt.Errorf("%s is not on a sparse file: %w", s.name, syscall.EOPNOTSUPP)
	}
	end := uint64(0)
	for _, r := range request.Pieces {
		if checkPiece(r) != nil || r.From < end || r.From%pageBytes != 0 {
			return nil, fmt.Errorf("the pieces must be in order, and begin on pages: %w", syscall.EINVAL)
		}
		end = r.To
	}
	if end == 0 {
		return nil, nil
	}
	door, err := s.gate.admit(&WriteRequest{Arena: request.Arena, Token: request.Token, Offset: request.Pieces[0].From}, wire.PeerOf(ctx).Name)
	if err != nil {
		return nil, err
	}
	defer s.gate.leave(door)
	return nil, s.volume.appendZeros(request.Arena, request.Pieces)
}

// appendZeros punches the pieces out, and then says that they are held.
func (v *volume) appendZeros(arena paddock.ArenaID, pieces []Range) (err error) {
	all := Range{pieces[0].From, roundUp(pieces[len(pieces)-1].To, pageBytes)}
	var spans []span
	v.mu.Lock()
	h := v.claim(arena, all)
	if h.held.overlaps(all) || h.dead.overlaps(all) {
		err = fmt.Errorf("bytes %d to %d of arena %d are used already: %w", all.From, all.To, arena, syscall.EEXIST)
	} else {
		spans, err = v.place(arena, h, v.addressableBytes, all)
	}
	v.mu.Unlock()

	for ; err == nil && len(spans) > 0; spans = spans[1:] {
		if len(spans) > 1 && spans[0].offset+spans[0].length == spans[1].offset {
			spans[1] = span{spans[0].offset, spans[0].length + spans[1].length}
		} else {
			err = v.disk.Trim(spans[0].offset, spans[0].length)
		}
	}
	if err == nil {
		err = v.sync()
	}

	v.mu.Lock()
	for i := 0; err == nil && i < len(pieces); i++ {
		v.log(rangeRecord(recordHold, arena, pieces[i]))
	}
	v.release(arena, h, all)
	v.mu.Unlock()
	if err != nil {
		return err
	}
	for _, r := range pieces {
		v.noteSum(arena, r, ZeroSums(int(r.Length())))
	}
	return v.syncLog()
}

// addressableBytes is the room for bytes that take none on the host.
func (v *volume) addressableBytes() uint64 {
	chunks := v.spareChunks()
	return min((chunks-min(chunks, v.capacity/discardShare+2))*chunkBytes, v.limit-min(v.limit, v.heldBytes))
}
