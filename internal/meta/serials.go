package meta

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/namespace"
	"github.com/paddockfs/paddock/internal/store"
)

// serialsPerBlock is how many creates share one write to a partition's counter.
const serialsPerBlock = 1 << 16

// serials hands out inode numbers from blocks that this server has set aside in
// the store. A block stays the server's whoever leads the partition, and what is
// left of it when the server stops is never used.
type serials struct {
	db store.DB
	// blocks has each partition's block, except while someone is using it.
	blocks []chan serialBlock
}

type serialBlock struct{ next, end uint64 }

func newSerials(db store.DB) *serials {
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
	if block.next == block.end {
		var first uint64
		err := s.db.Update(ctx, p, func(tx store.Tx) error {
			first = namespace.ReserveSerials(tx, p, serialsPerBlock)
			return nil
		})
		if err != nil {
			return 0, err
		}
		block = serialBlock{first, first + serialsPerBlock}
	}
	block.next++
	return paddock.MakeInode(p, block.next-1), nil
}
