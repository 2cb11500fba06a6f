package block

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// DefaultVerifyBytesPerSecond takes a twentieth of a spinning disk's time, and reads 20 TB in four weeks.
	DefaultVerifyBytesPerSecond = 8 << 20

	// patrolDelay leaves a server that has just started to its catching up.
	patrolDelay = 10 * time.Minute
	// A round that takes less than patrolPeriod is followed by a rest.
	patrolPeriod = 24 * time.Hour
	// damagePage bounds how many damaged arenas one Description names.
	damagePage = 64
)

// patrol reads every piece that has a checksum, round after round, and notes the arenas that have a bad one. The
// leader has those mended. The journal says how far the round has got, so a server that restarts often still ends it.
func (s *server) patrol(ctx context.Context, pace *rate.Limiter) {
	buffer := make([]byte, schema.MaxPieceBytes)
	for rest := patrolDelay; wait.For(ctx, rest); {
		began, arenas := time.Now(), s.volume.arenas()
		first, _ := slices.BinarySearch(arenas, s.volume.patrolPosition())
		for _, arena := range arenas[first:] {
			s.volume.setPatrolPosition(arena)
			if s.patrolArena(ctx, arena, pace, buffer) != nil {
				return
			}
		}
		s.volume.setPatrolPosition(0)
		s.metrics.verifyRounds.Inc()
		if rest = patrolPeriod - time.Since(began); first > 0 {
			rest = 0 // nothing says when that round began
		}
	}
}

// patrolArena fails only when ctx ends. It stops at the first bad piece, since the mending reads them all.
func (s *server) patrolArena(ctx context.Context, arena paddock.ArenaID, pace *rate.Limiter, buffer []byte) error {
	var pieces []pieceSum
	s.volume.inspect(arena, func(h *holding) { pieces = h.sums.within(wholeArena) })
	for _, p := range pieces {
		if err := pace.WaitN(ctx, int(max(p.to-p.from, leastReadBytes))); err != nil {
			return err
		}
		s.metrics.verifiedBytes.Add(float64(p.to - p.from))
		if s.volume.isDamaged(arena, p, buffer) && ctx.Err() == nil {
			s.log.Warn("a piece fails its checksum, and will be mended from another copy", "arena", arena, "offset", p.from)
			s.metrics.damagedPieces.Inc()
			s.damaged.add(arena)
			break
		}
	}
	return ctx.Err()
}

func (v *volume) patrolPosition() paddock.ArenaID {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.patrolAt
}

// setPatrolPosition leaves the record to the next sync.
func (v *volume) setPatrolPosition(arena paddock.ArenaID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if arena != v.patrolAt {
		v.log(record{kind: recordPatrol, arena: arena})
	}
}

// A damageList has the arenas in which the patrol has found a bad piece, or a mend has had to leave one, until the leader has stored that.
type damageList struct {
	mu     sync.Mutex
	arenas map[paddock.ArenaID]bool
}

func (d *damageList) add(arena paddock.ArenaID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.arenas[arena] = true
}

func (d *damageList) page() []paddock.ArenaID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.arenas))[:min(len(d.arenas), damagePage)]
}

func (s *server) clearDamage(_ context.Context, request *Arenas) (*wire.Empty, error) {
	s.damaged.mu.Lock()
	defer s.damaged.mu.Unlock()
	for _, arena := range request.IDs {
		delete(s.damaged.arenas, arena)
	}
	return nil, nil
}
