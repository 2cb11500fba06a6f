package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/arena"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wire"
)

const (
	// Reading bytesPerRow counts as much as one row towards a slice's limit.
	bytesPerRow = 32 << 10
	// rowsPerVerify bounds what a block server reads for one call.
	rowsPerVerify = 2048
	blockPatience = time.Minute
)

func (e *examiner) layoutOf(ctx context.Context, ids ...paddock.ArenaID) (l arena.Layout, err error) {
	err = e.store.View(ctx, paddock.Control, func(tx store.Tx) error {
		l = arena.ReadLayout(tx, ids...)
		return nil
	})
	return l, err
}

// ask calls a block server once.
func ask[Request, Reply any](ctx context.Context, pool *wire.Pool, l arena.Layout, server string, method wire.Method[Request, Reply], request *Request) (*Reply, error) {
	addr, known := l.Addrs[server]
	if !known {
		return nil, fmt.Errorf("block server %s has no address: %w", server, paddock.ErrUnavailable)
	}
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	return method.Call(ctx, pool.To(addr), request)
}

// silent notes that a server's copies went unexamined. Silence is never evidence.
func (x *examination) silent(server string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !slices.Contains(x.reply.Silent, server) {
		x.reply.Silent = append(x.reply.Silent, server)
	}
}

func (x *examination) isSilent(server string) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Contains(x.reply.Silent, server)
}

// data has the block servers read the slice's pieces against their checksums.
func (x *examination) data(ctx context.Context) error {
	snapshot, err := x.store.Snapshot(ctx, x.Partition)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	rows := snapshot.Iterate(schema.Extents.Between(x.Partition, x.From, x.To))
	var batch []schema.Piece
	for last, verified := paddock.Inode(x.From), int64(0); err == nil && rows.Next(); x.reply.Examined++ {
		k := rows.Key()
		if inodeOf(k) > last && (x.reply.Examined >= int64(x.Limit) || len(x.reply.Findings) >= maxSuspects) {
			x.reply.Next = uint64(inodeOf(k))
			break
		}
		last = max(last, inodeOf(k))
		var e schema.Extent
		if x.Share > 1 && uint64(last)%x.Share != x.Turn || !decodeExtent(k, rows.Value(), &e) || len(batch) > 0 && e.Piece.Equal(&batch[len(batch)-1]) {
			continue
		}
		batch = append(batch, e.Piece)
		if x.reply.Examined += int64(e.Piece.Length / bytesPerRow); x.reply.Examined-verified >= rowsPerVerify {
			err, batch, verified = x.verify(ctx, batch), nil, x.reply.Examined
		}
	}
	if err := errors.Join(err, rows.Close()); err != nil {
		return err
	}
	return x.verify(ctx, batch)
}

func (x *examination) verify(ctx context.Context, pieces []schema.Piece) error {
	if len(pieces) == 0 {
		return nil
	}
	ids := map[paddock.ArenaID]bool{}
	for _, piece := range pieces {
		ids[piece.Arena] = true
	}
	l, err := x.layoutOf(ctx, slices.Collect(maps.Keys(ids))...)
	if err != nil {
		return err
	}
	var suspects []store.Key
	for i, v := range x.verdicts(ctx, l, pieces) {
		if len(v.unsound) > 0 || pieces[i].Arena == schema.LostArena {
			suspects = append(suspects, schema.OwnerKey(x.Partition, pieces[i].Arena, pieces[i].Offset))
		}
	}
	return each(ctx, suspects, x.judgeCopies)
}

// A verdict names the servers that answered for one piece.
type verdict struct {
	sound, unsound []string
	// lacking are those of the unsound that do not have it at all.
	lacking []string
}

func (x *examination) verdicts(ctx context.Context, l arena.Layout, pieces []schema.Piece) []verdict {
	shares := map[string][]int{}
	for i, piece := range pieces {
		for _, server := range l.FullCopies(piece.Arena) {
			shares[server] = append(shares[server], i)
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	verdicts := make([]verdict, len(pieces))
	for server, share := range shares {
		calls.Go(func() {
			bad, ok := x.verifyOn(ctx, l, server, pieces, share)
			mu.Lock()
			defer mu.Unlock()
			for at, i := range share {
				v := &verdicts[i]
				if missing, unsound := bad[at]; unsound {
					if v.unsound = append(v.unsound, server); missing {
						v.lacking = append(v.lacking, server)
					}
				} else if ok {
					v.sound = append(v.sound, server)
				}
			}
		})
	}
	calls.Wait()
	return verdicts
}

// verifyOn returns the positions, in share, of the pieces that the server lacks (true) or has wrong (false).
func (x *examination) verifyOn(ctx context.Context, l arena.Layout, server string, pieces []schema.Piece, share []int) (bad map[int]bool, answered bool) {
	if x.isSilent(server) {
		return nil, false
	}
	request := &block.VerifyRequest{Pieces: make([]schema.Piece, len(share))}
	for at, i := range share {
		request.Pieces[at] = pieces[i]
	}
	reply, err := ask(ctx, x.pool, l, server, block.Verify, request)
	if err != nil {
		x.silent(server)
		return nil, false
	}
	bad = map[int]bool{}
	for _, at := range reply.Corrupt {
		bad[at] = false
	}
	for _, at := range reply.Missing {
		bad[at] = true
	}
	return bad, true
}

// A sighting is a piece in use, as one transaction saw it.
type sighting struct {
	holding
	arena.Layout
	path string
}

func (e *examiner) sight(ctx context.Context, k store.Key) (s *sighting, err error) {
	err = e.store.View(ctx, k.Partition(), func(tx store.Tx) error {
		s = nil
		q := e.inquire(tx)
		if h, ok := q.holdingUnder(k); ok {
			s = &sighting{h, arena.ReadLayout(tx, h.piece.Arena), q.path(h.owner.Inode)}
		}
		return nil
	})
	return s, err
}

func (s *sighting) finding(kind Kind, format string, args ...any) Finding {
	return Finding{
		Kind: kind, Subject: Subject{pieceRule, string(ownerKey(s.owner.Inode, s.piece))},
		Inode: s.owner.Inode, Path: s.path, Piece: *s.piece, Bytes: uint64(s.owner.Live),
		Detail: fmt.Sprintf("%d bytes at %d, in arena %d at %d, ", s.piece.Length, s.owner.Start, s.piece.Arena, s.piece.Offset) + fmt.Sprintf(format, args...),
	}
}

// judgeCopies is the rule that every copy of the piece whose Owner is under k matches
// its checksums. A piece that dies is never used again, so one that is in use both
// before and after the block servers answer was in use while they did.
func (x *examination) judgeCopies(ctx context.Context, k store.Key) error {
	before, err := x.sight(ctx, k)
	if before == nil || err != nil {
		return err
	}
	id := before.piece.Arena
	v, err := x.settledVerdict(ctx, before)
	if err != nil {
		return err
	}
	s, err := x.sight(ctx, k)
	if s == nil || err != nil || !slices.Equal(before.FullCopies(id), s.FullCopies(id)) {
		return err
	}
	switch lost := len(v.unsound) == len(s.FullCopies(id)); {
	case lost && s.owner.Lost:
		x.report(s.finding(KnownLoss, "are on no block server"))
	case lost:
		f := s.finding(LostData, "are sound on no block server")
		f.Loss = true
		x.report(f)
	case len(v.sound) > 0 && len(v.unsound) > 0 && s.Arenas[id] != nil:
		slices.Sort(v.unsound)
		f := s.finding(BadCopy, "are missing or corrupt on %v", v.unsound)
		f.Sound, f.Unsound = v.sound, v.unsound
		x.report(f)
	}
	return nil
}
