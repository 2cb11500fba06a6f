package reclaim

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	piecesPerPage    = 1 << 18
	partitionsAtOnce = 16
)

// Pieces gathers what every partition lists in table, which is schema.Owners or
// schema.DeadPieces, for the arenas from first up to, but not including, end. It
// returns all of it or an error, never a part.
//
// The partitions are read at different moments. That is enough below an arena's
// seal, where the reverse map only ever loses rows.
func Pieces(ctx context.Context, s *store.Store, table schema.Table, first, end paddock.ArenaID) (map[paddock.ArenaID]ArenaPieces, error) {
	return gatherPieces(ctx, s.Router(), s.Partitions(), table, first, end, piecesRequest{})
}

// gatherPieces takes the options of its requests from model.
func gatherPieces(ctx context.Context, router *route.Router, partitions int, table schema.Table, first, end paddock.ArenaID, model piecesRequest) (map[paddock.ArenaID]ArenaPieces, error) {
	var mu sync.Mutex
	arenas := map[paddock.ArenaID]ArenaPieces{}
	gather := func(page []ArenaPieces) {
		mu.Lock()
		defer mu.Unlock()
		for _, part := range page {
			all := arenas[part.Arena]
			arenas[part.Arena] = ArenaPieces{Arena: part.Arena, Unreadable: all.Unreadable || part.Unreadable, Rows: all.Rows + part.Rows,
				Ranges: append(all.Ranges, part.Ranges...), Overlaps: append(all.Overlaps, part.Overlaps...)}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionsAtOnce)
	for p := range paddock.Partition(partitions) {
		group.Go(func() error {
			rows := table.Between(p, uint64(first), uint64(end))
			for request := (piecesRequest{string(rows.From), string(rows.To), model.SignedOnly, model.ToFree, model.MovedOnly}); request.From != ""; {
				page, err := route.Call(ctx, router, p, listPieces, &request)
				if err != nil {
					return err
				}
				gather(page.Arenas)
				request.From = page.Next
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for id, arena := range arenas {
		arena.sort()
		arenas[id] = arena
	}
	return arenas, nil
}

func (r *reclaimer) listPieces(ctx context.Context, request *piecesRequest) (*piecesReply, error) {
	wanted := kv.Range{From: kv.Key(request.From), To: kv.Key(request.To)}
	if len(wanted.From) < 3 || wanted.To < wanted.From {
		return nil, fmt.Errorf("malformed range of pieces: %w", syscall.EINVAL)
	}
	p := wanted.From.Partition()
	snapshot, err := r.store.SnapshotOf(ctx, p, wanted, kv.Only(schema.Salvaged.Key(p)))
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	if request.ToFree {
		if err := refuseIfSalvaged(snapshot, p); err != nil {
			return nil, err
		}
	}
	page, rows := &piecesReply{}, snapshot.Iterate(wanted)
	for n := 0; rows.Next(); n++ {
		if n == piecesPerPage {
			page.Next = string(rows.Key())
			break
		}
		if (!request.SignedOnly || isSigned(rows.Key(), rows.Value())) && (!request.MovedOnly || isMoved(rows.Value())) {
			page.add(rows.Key(), rows.Value())
		}
	}
	return page, rows.Close()
}

func isSigned(k kv.Key, value []byte) bool {
	dead := schema.Decoded[schema.Dead](value)
	return dead != nil && dead.IsSigned(k)
}

func isMoved(value []byte) bool {
	owner := schema.Decoded[schema.Owner](value)
	return owner != nil && owner.Origins != "" && !owner.Lost
}

func (page *piecesReply) add(k kv.Key, value []byte) {
	id := schema.Number[paddock.ArenaID](k, 0)
	if len(page.Arenas) == 0 || page.Arenas[len(page.Arenas)-1].Arena != id {
		page.Arenas = append(page.Arenas, ArenaPieces{Arena: id})
	}
	arena := &page.Arenas[len(page.Arenas)-1]
	arena.Rows++
	if piece, ok := RangeOf(k, value); ok {
		arena.add(piece)
	} else {
		arena.Unreadable = true
	}
}

// RangeOf returns the bytes that an Owner or a Dead stands for, unless the row makes no sense.
func RangeOf(k kv.Key, value []byte) (_ block.Range, ok bool) {
	var length uint32
	if schema.TableOf(k) == schema.DeadPieces {
		var dead schema.Dead
		ok = schema.Decode(value, &dead) == nil
		length = dead.Length
	} else {
		var owner schema.Owner
		ok = schema.Decode(value, &owner) == nil
		length = owner.Length
	}
	piece := block.Range{From: schema.Number[uint64](k, 1)}
	piece.To = piece.From + uint64(length)
	return piece, ok && piece.From < piece.To && length <= schema.MaxPieceBytes
}
