package reclaim

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/route"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/wire"
)

// A replica that is down does not hear of moves. If its copy is all that a salvage has left, it places old files
// where their bytes no longer are. So while a replica is down, the compactor also writes a note of each move to the
// block servers. The notes belong to a file with no name, which is freed once every replica has caught up.
// A salvaged partition knows neither that file nor the moved pieces, and fsck searches the orphans for notes.

// A note is noteMark, and then the arena and offset of a piece and those of its copy.
// It has no checksum, since the piece's own say whether it is true.
const (
	noteMark  = "\x89paddock moved\x00\x01"
	noteBytes = len(noteMark) + 4*8
)

// A Place is where a piece begins.
type Place struct {
	Arena  paddock.ArenaID
	Offset uint64
}

// Forwarding says where the piece at each place was copied to. A copy may have moved again.
type Forwarding map[Place][]Place

func forwardingNotes(from paddock.ArenaID, moves []move) (notes []byte) {
	for _, m := range moves {
		notes = append(notes, noteMark...)
		for _, n := range []uint64{uint64(from), m.From, uint64(m.To.Piece.Arena), m.To.Piece.Offset} {
			notes = binary.BigEndian.AppendUint64(notes, n)
		}
	}
	return notes
}

// absorb takes in the whole notes that lie anywhere in data, since they may have been compacted too.
func (f Forwarding) absorb(data []byte) {
	placeAt := func(b []byte) Place {
		return Place{paddock.ArenaID(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint64(b[8:])}
	}
	for {
		if _, data, _ = bytes.Cut(data, []byte(noteMark)); len(data) < noteBytes-len(noteMark) {
			return
		}
		if from, to := placeAt(data), placeAt(data[16:]); !slices.Contains(f[from], to) {
			f[from] = append(f[from], to)
		}
	}
}

// Trail returns every place that the piece at start has been copied to, by any number of moves.
func (f Forwarding) Trail(start Place) []Place {
	trail := []Place{start}
	for i := 0; i < len(trail); i++ {
		for _, next := range f[trail[i]] {
			if !slices.Contains(trail, next) {
				trail = append(trail, next)
			}
		}
	}
	return trail[1:]
}

// Search reads all that one block server holds and no file has, and takes in the notes among it.
func (f Forwarding) Search(ctx context.Context, router *route.Router, partitions int, pool *wire.Pool, addr string) error {
	for request, more := (block.ListRequest{}), true; more; {
		page, err := callPatiently(ctx, pool, addr, block.List, &request)
		if err != nil {
			return err
		}
		for _, listed := range page.Copies {
			patient, cancel := context.WithTimeout(ctx, sweepPatience)
			owned, err := gatherPieces(patient, router, partitions, schema.Owners, listed.Arena, listed.Arena+1, piecesRequest{})
			cancel()
			if err == nil {
				err = f.searchArena(ctx, pool, addr, listed.Arena, owned[listed.Arena].Ranges)
			}
			if err != nil {
				return err
			}
			request.After = listed.Arena
		}
		more = page.More && len(page.Copies) > 0
	}
	return nil
}

func (f Forwarding) searchArena(ctx context.Context, pool *wire.Pool, addr string, id paddock.ArenaID, owned []block.Range) error {
	survey, err := callPatiently(ctx, pool, addr, block.FullSurvey, &block.SurveyRequest{Arena: id})
	if err != nil {
		return err
	}
	for _, rest := range Without(survey.Held, owned) {
		// The reads overlap, so that each note is wholly in one.
		for ; rest.From < rest.To; rest.From += uint64(block.MaxReadBytes - noteBytes) {
			request := &block.ReadRequest{Arena: id, Offset: rest.From, Length: uint32(min(rest.Length(), block.MaxReadBytes))}
			if reply, err := callPatiently(ctx, pool, addr, block.Read, request); err == nil {
				f.absorb(reply.Data)
			} else if paddock.Transient(err) || ctx.Err() != nil {
				return err
			}
		}
	}
	return nil
}

func callPatiently[Request, Reply any](ctx context.Context, pool *wire.Pool, addr string, method wire.Caller[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, sweepPatience)
	defer cancel()
	return method.Call(ctx, pool.To(addr), request)
}
