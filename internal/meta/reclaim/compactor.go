package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// An epoch begins moves for only so long, since its tenures end with it, and sweeps and proofs wait for that.
	roundTime = 30 * time.Second
	// One arena is emptied at a time for each block server, up to maxArenasAtOnce. The servers limit their own rates.
	maxArenasAtOnce = 128
	// Less free room than ampleBytes is short however little is used, since dead bytes count as neither.
	ampleBytes = 4 << 30
	// Where there is no room for a whole arena, it is emptied stretchBytes at a time, so that its first chunks make room for the rest.
	stretchBytes = 4 << 20
)

var (
	errRoundIsOver    = errors.New("the round is over")
	errNoRoomToMove   = fmt.Errorf("its servers lack the room to pack it: %w", paddock.ErrBusy)
	errReplicaIsShort = errors.New("a metadata server is down or catching up")
)

// A compactor has pieces moved as a mount writes them: under an epoch, into arenas
// of its own, and then by one transaction. So it is fenced, and its orphans are
// swept, like any other writer's. A reader with the old extent gets the same bytes
// or ErrGone, and a piece that was overwritten meanwhile is simply not moved.
// The bytes go straight from one block server to another (move.go).
type compactor struct {
	*reclaimer
	// An eager one moves every piece, never rests, and does not wait for a writer to seal what it has published.
	eager bool
	// byChunks has it empty a device's wasteful chunks, even where they adjoin others that are well filled.
	byChunks   bool
	movedBytes atomic.Uint64
	// isStuck says that no block server takes its writes, so it gives up.
	isStuck atomic.Bool
}

// A round is what a compactor does under one epoch.
type round struct {
	*compactor
	epoch  paddock.Epoch
	endsAt time.Time
	// relocating admits one transaction in each partition.
	relocating []chan struct{}
	// recorded has the keys of the compactions that it has stored.
	recorded     sync.Map
	sources      sources
	destinations destinations
}

// compact empties the arenas, under new epochs that end any other of the same name. It returns those that must wait for a metadata server, or for room.
func (c *compactor) compact(ctx context.Context, name string, arenas []paddock.ArenaID) (putOff []paddock.ArenaID, failure error) {
	for len(arenas) > 0 {
		outcomes, err := c.runRound(ctx, name, arenas)
		if err != nil {
			return putOff, err
		}
		var unfinished []paddock.ArenaID
		for i, err := range outcomes {
			switch {
			case errors.Is(err, errRoundIsOver) && !c.isStuck.Load():
				unfinished = append(unfinished, arenas[i])
			case errors.Is(err, errRoundIsOver), errors.Is(err, errReplicaIsShort):
				putOff = append(putOff, arenas[i])
			case errors.Is(err, paddock.ErrFenced):
				return putOff, err
			case err != nil:
				failure = cmp.Or(failure, fmt.Errorf("arena %d: %w", arenas[i], err))
			}
		}
		arenas = unfinished
	}
	return putOff, failure
}

// runRound returns how it went for each arena.
func (c *compactor) runRound(ctx context.Context, name string, arenas []paddock.ArenaID) ([]error, error) {
	servers, err := c.readLayout(ctx)
	if err != nil {
		return nil, err
	}
	held, err := lease.Take(ctx, c.store.Router(), lease.Request{Name: name, Purpose: schema.ForUpkeep})
	if err != nil {
		return nil, err
	}
	defer held.Leave(ctx)
	r := &round{compactor: c, epoch: held.Epoch(), endsAt: time.Now().Add(roundTime)}
	r.sources.arenas, r.sources.turns = map[string]int{}, map[string]chan struct{}{}
	r.destinations.idle = map[string][]*destination{}
	for range c.store.Partitions() {
		r.relocating = append(r.relocating, make(chan struct{}, 1))
	}
	outcomes := make([]error, len(arenas))
	var workers errgroup.Group
	workers.SetLimit(min(max(len(servers.Addrs), 1), maxArenasAtOnce))
	for i, id := range arenas {
		if outcomes[i] = errRoundIsOver; !r.isOver() {
			workers.Go(func() error {
				outcomes[i] = r.empty(ctx, id)
				return nil
			})
		}
	}
	return outcomes, errors.Join(workers.Wait(), ctx.Err())
}

func (r *round) isOver() bool { return r.isStuck.Load() || time.Now().After(r.endsAt) }

// A source is an arena that is being emptied.
type source struct {
	id paddock.ArenaID
	// addrs are those of the copies that have answered.
	addrs []string
	// wanted has the pieces that are to move.
	wanted []block.Range
	// isShort says that one of its servers is short of room.
	isShort bool
	// borrows says that it may need kept room, which only its own servers lend. Strangers then has the addresses of all the others.
	borrows   bool
	strangers []string
	// hasBegun says that the round has moved some of it. Until then the round's end does not stop it, so every round gets further.
	hasBegun bool
}

func (r *round) empty(ctx context.Context, id paddock.ArenaID) error {
	l, err := r.readLayout(ctx, id)
	if err != nil || l.Arenas[id] == nil {
		return err
	}
	// To move pieces that overlap would hide from fsck that a file has another's bytes.
	owned, err := Pieces(ctx, r.store, schema.Owners, id, id+1)
	if err != nil || len(owned[id].Overlaps) > 0 {
		return err
	}
	s, reach := &source{id: id, wanted: owned[id].Ranges}, r.reach(ctx, l, id)
	step, grain := reach, uint64(1)
	for _, server := range l.Arenas[id].Listed() {
		if said, err := ask(ctx, r.reclaimer, l, server, block.Describe, &wire.Empty{}); err == nil {
			s.addrs, grain = append(s.addrs, l.Addrs[server]), max(grain, said.GrainBytes)
			if s.isShort = s.isShort || said.FreeBytes < max(said.UsedBytes, ampleBytes); said.FreeBytes < block.ArenaBytes {
				step, s.borrows = stretchBytes, s.borrows || said.Kept.WantedBytes > 0
			}
		}
	}
	if len(s.addrs) == 0 {
		return nil
	}
	defer r.sources.prefer(s.addrs)()
	if s.borrows {
		s.strangers = slices.DeleteFunc(slices.Sorted(maps.Values(l.Addrs)), func(addr string) bool { return slices.Contains(s.addrs, addr) })
	}
	if r.byChunks && grain > schema.AlignToPage(1) {
		s.wanted = wastefulChunks(s.wanted, grain)
	} else if s.borrows || !r.eager && !isRemnant(l.Arenas[id], block.TotalLength(s.wanted)) { // what is borrowed must all come back
		s.wanted = wastefulRuns(s.wanted, grain, nil)
	}
	if step < reach {
		select {
		case r.candidates.tight <- struct{}{}:
			defer func() { <-r.candidates.tight }()
		case <-ctx.Done():
			return ctx.Err()
		}
		if r.isOver() {
			return errRoundIsOver
		}
	}
	for from := r.skipPinned(ctx, l, id); err == nil && from < reach; from += step {
		stretch := block.Range{From: from, To: min(from+step, reach)}
		for p := 0; err == nil && p < r.store.Partitions() && len(within(s.wanted, []block.Range{stretch})) > 0; p++ {
			err = r.moveShare(ctx, s, stretch, paddock.Partition(p))
		}
	}
	return err
}

// wastefulRuns returns the owned bytes that are worth moving, on disks that lend room in units of grain. Pieces that share
// such units form a run, which gives back all its room if it moves, and perhaps none if only some of it does. Other pieces stay in the units that are pinned.
func wastefulRuns(owned []block.Range, grain uint64, pinned map[uint64]bool) (wanted []block.Range) {
	for len(owned) > 0 {
		n := 1
		for n < len(owned) && owned[n].From/grain == (owned[n-1].To-1)/grain {
			n++
		}
		run := owned[:n]
		first, last := run[0].From/grain, (run[n-1].To-1)/grain
		live, taken := block.TotalLength(run), (last-first+1)*grain
		for _, end := range slices.Compact([]uint64{first, last}) {
			if pinned[end] {
				taken -= grain
			}
		}
		if owned = owned[n:]; taken >= live+live/crampedWasteShare {
			wanted = append(wanted, run...)
		}
	}
	return wanted
}

// reach returns where the compactor stops in an arena. It must not follow what is written meanwhile, which may be its own output.
func (r *round) reach(ctx context.Context, l arena.Layout, id paddock.ArenaID) uint64 {
	record := l.Arenas[id]
	reach := record.Sealed
	if r.eager && record.Owner != 0 && record.Owner != r.epoch {
		for _, server := range record.Listed() {
			if survey, err := ask(ctx, r.reclaimer, l, server, block.FullSurvey, &block.SurveyRequest{Arena: id}); err == nil && len(survey.Held) > 0 {
				reach = max(reach, survey.Held[len(survey.Held)-1].To) // any one copy may lag
			}
		}
	}
	return reach
}

// moveShare moves those of p's pieces that are wanted, and begin in a stretch of the arena.
func (r *round) moveShare(ctx context.Context, s *source, stretch block.Range, p paddock.Partition) error {
	for rest := (kv.Range{From: schema.OwnerKey(p, s.id, stretch.From), To: schema.OwnerKey(p, s.id, stretch.To)}); ; {
		var rows []kv.Pair
		err := r.store.View(ctx, p, func(tx kv.Tx) error {
			rows = tx.Scan(rest, piecesPerMove)
			return nil
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		pieces, used := s.oneMove(rows)
		if rest = rest.After(rows[used-1].Key); len(pieces) == 0 {
			continue
		}
		if s.hasBegun && r.isOver() || r.isStuck.Load() {
			return errRoundIsOver
		}
		// A metadata server that lags may be all that a salvage has left, and its old files would then need a repair (search.go).
		// But it may stay down for long, and writers must not run out of room.
		if !r.eager && !s.isShort && !r.store.IsWhole(ctx) {
			return errReplicaIsShort
		}
		if err := r.move(ctx, s, p, pieces); err != nil {
			return err
		}
	}
}

// oneMove returns as many of the wanted pieces as one move takes, and how many rows that used.
func (s *source) oneMove(rows []kv.Pair) (pieces []block.Range, used int) {
	var total uint64
	for _, row := range rows {
		if piece, ok := RangeOf(row.Key, row.Value); ok && s.wants(piece) {
			if total += block.PackedBytes(piece); total > bytesPerMove {
				break
			}
			pieces = append(pieces, piece)
		}
		used++
	}
	return pieces, used
}

func (s *source) wants(piece block.Range) bool {
	i, _ := slices.BinarySearchFunc(s.wanted, piece.From+1, func(r block.Range, at uint64) int { return cmp.Compare(r.To, at) })
	return i < len(s.wanted) && s.wanted[i].From <= piece.From
}
