package meta

import (
	"context"
	"math/bits"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/kv"
)

// serialsPerBlock is how many creates share one write to a partition's counter.
const serialsPerBlock = 1 << 16

// serials hands out inode numbers from blocks that this server has set aside in
// the store. A block stays the server's whoever leads the partition, and what is
// left of it when the server stops is never used.
type serials struct {
	db kv.DB
	// blocks has each partition's block, except while someone is using it.
	blocks []chan serialBlock
}

type serialBlock struct{ next, end uint64 }

func newSerials(db kv.DB) *serials {
	s := &serials{db: db, blocks: make([]chan serialBlock, db.Partitions())}
	for p := range s.blocks {
		s.blocks[p] = make(chan serialBlock, 1)
		s.blocks[p] <- serialBlock{}
	}
	return s
}

// take returns an inode number in p that was never returned before.
func (s *serials) take(ctx context.Context, p paddock.Partition) (paddock.Inode, error) {
	var block serialBlock
	select {
	case block = <-s.blocks[p]:
		defer func() { s.blocks[p] <- block }()
	case <-ctx.Done():
		return 0, paddock.ErrUnavailable
	}
	step := serialStep(p)
	if block.next >= block.end {
		var first uint64
		err := s.db.Update(ctx, p, func(tx kv.Tx) error {
			first = namespace.ReserveSerials(tx, p, serialsPerBlock)
			return nil
		})
		if err != nil {
			return 0, err
		}
		block = serialBlock{(first + step - 1) / step * step, first + serialsPerBlock}
	}
	block.next += step
	return paddock.MakeInode(p, block.next-step), nil
}

// serialStep keeps to the inode numbers that a double holds exactly. JavaScript has no other numbers,
// and its archivers would take neighbours for links to one file. It is 1 in the first 32 partitions.
func serialStep(p paddock.Partition) uint64 {
	const exactBits = 53
	return 1 << max(bits.Len64(uint64(paddock.MakeInode(p, 0)))-exactBits, 0)
}
