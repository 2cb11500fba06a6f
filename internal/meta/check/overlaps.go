package check

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// maxRivals bounds a finding. Those that it leaves out have findings of their own.
const maxRivals = 16

// judgeOverlaps is the rule that no two pieces share a byte. It needs no second look:
// no offset is ever given out twice, so overlapping pieces are wrong whenever each was seen.
//
// A claim that fails its checksums is the false one. Of those that pass, nothing says which is true, so each names the others.
func (x *examination) judgeOverlaps(ctx context.Context, a *arenaSurvey) error {
	var mu sync.Mutex
	var sound []Finding
	err := x.eachOwner(ctx, a.id, a.owned.Overlaps, func(ctx context.Context, k kv.Key) error {
		s, err := x.sight(ctx, k)
		if s == nil || err != nil {
			return err
		}
		f := s.finding(DoubleOwned, "overlap another piece")
		if len(x.verdicts(ctx, s.Layout, []schema.Piece{f.Piece})[0].sound) == 0 {
			x.report(f)
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		sound = append(sound, f)
		return nil
	})
	nameRivals(sound)
	x.report(sound...)
	return err
}

func nameRivals(claims []Finding) {
	slices.SortFunc(claims, func(a, b Finding) int { return cmp.Compare(a.Piece.Offset, b.Piece.Offset) })
	for i := range claims {
		f := &claims[i]
		for j := i + 1; j < min(len(claims), i+1+maxRivals) && claims[j].Piece.Offset < f.Piece.End(); j++ {
			f.Rivals, claims[j].Rivals = append(f.Rivals, claims[j].Inode), append(claims[j].Rivals, f.Inode)
		}
	}
}

// anyOverlap reports whether two pieces share a byte in any arena.
func (e *examiner) anyOverlap(ctx context.Context) (bool, error) {
	const arenasAtOnce = 256
	for x := (&examination{examiner: e, slice: &slice{To: math.MaxUint64, Limit: arenasAtOnce}}); x.From < x.To; x.From = x.reply.Next {
		if _, _, err := x.nextArenas(ctx); err != nil {
			return false, err
		}
		owned, err := reclaim.Pieces(ctx, e.store, schema.Owners, paddock.ArenaID(x.From), paddock.ArenaID(x.reply.Next))
		if err != nil {
			return false, err
		}
		for id, pieces := range owned {
			if id != schema.LostArena && len(pieces.Overlaps) > 0 {
				return true, nil
			}
		}
	}
	return false, nil
}
