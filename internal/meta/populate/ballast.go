package populate

import (
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
)

// meanLayerBytes has the mean size of a realistic file in each of the last level's directories. The mean of all is 5 MB.
var meanLayerBytes = []int{11_000_000, 3_970_000, 30_000}

// pieceLengths returns those of the shot's nth realistic file.
func (s shot) pieceLengths(n int) (lengths []uint32) {
	mean := meanLayerBytes[n/framesPerLayer%len(meanLayerBytes)]
	for rest := mean/2 + rand.New(rand.NewPCG(s.Number, uint64(n))).IntN(mean); rest > 0; rest -= schema.MaxPieceBytes {
		lengths = append(lengths, uint32(min(rest, schema.MaxPieceBytes)))
	}
	return lengths
}

func (s shot) realisticPieces() (count int) {
	for n := range s.Files {
		count += len(s.pieceLengths(n))
	}
	return count
}

// A ballaster stores realistic shots. Their bytes are zeros that take no room on a block server's host.
// It has an epoch to itself, whose end gives back its arenas.
type ballaster struct {
	*loader
	lease *lease.Lease
	// tenure has Start where the next piece goes, and unsent has the pieces before that which its servers have yet to hear of.
	tenure *api.TakeArenaReply
	unsent []block.Range
}

func (l *loader) realisticSequence(ctx context.Context, dir paddock.Inode, shots []shot) error {
	held, err := lease.Take(ctx, l.router, lease.Request{Name: fmt.Sprint("populate-", shots[0].Number/shotsPerSequence), Purpose: schema.ForUpkeep, Log: l.log})
	if err != nil {
		return err
	}
	defer held.Leave(ctx)
	b := &ballaster{loader: l, lease: held}
	for _, s := range shots {
		request := &plantRequest{Dir: dir, Shot: s, Epoch: held.Epoch()}
		if err := b.store(ctx, request); err != nil {
			return err
		}
		if l.form == Stranded {
			l.made.Add(int64(s.Files))
		} else if err := l.plant(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// store fills in the request's places, and the least of their tokens.
func (b *ballaster) store(ctx context.Context, request *plantRequest) error {
	for n := range request.Shot.Files {
		for _, length := range request.Shot.pieceLengths(n) {
			if b.tenure == nil || b.tenure.Start+uint64(length) > b.tenure.End {
				if err := b.takeArena(ctx); err != nil {
					return err
				}
			}
			if request.Token == 0 {
				request.Token = b.tenure.Token
			}
			r := block.Range{From: b.tenure.Start, To: b.tenure.Start + uint64(length)}
			request.Places, b.unsent = append(request.Places, place{b.tenure.Arena, r.From}), append(b.unsent, r)
			b.tenure.Start = schema.AlignToPage(r.To)
		}
	}
	return b.send(ctx)
}

func (b *ballaster) takeArena(ctx context.Context) (err error) {
	if err := b.send(ctx); err != nil {
		return err
	}
	if b.tenure, err = route.Call(ctx, b.router, paddock.Control, api.TakeArena, &api.TakeArenaRequest{Epoch: b.lease.Epoch()}); err != nil {
		return err
	}
	b.tenure.Start = schema.AlignToPage(b.tenure.Start)
	return nil
}

func (b *ballaster) send(ctx context.Context) error {
	if len(b.unsent) == 0 {
		return nil
	}
	request := &block.ZerosRequest{Arena: b.tenure.Arena, Token: b.tenure.Token, Pieces: b.unsent}
	b.unsent = nil
	var calls errgroup.Group
	for _, addr := range b.tenure.Addrs {
		calls.Go(func() error {
			block.Waive.Notify(b.pool.To(addr), &block.Waiver{Arena: request.Arena, Token: request.Token})
			_, err := block.WriteZeros.Call(ctx, b.pool.To(addr), request)
			return err
		})
	}
	return calls.Wait()
}
