package reclaim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
	"github.com/paddockfs/paddock/internal/store"
	"github.com/paddockfs/paddock/internal/wait"
)

// A partition vouches for its reverse map of an arena by the digest of its extents there (schema/digest.go). It reads all its
// extents, to recount the digests, only after an upgrade or a repair, or when a digest and the reverse map differ.

const (
	// A recount rests after so many extents, for as long as they took, and a server makes one recount at a time.
	extentsPerStint = 1 << 16
	digestsPerWrite = 1024
)

var errRecountOvertaken = errors.New("a repair or another recount came in between")

// A recounter belongs to one term of a partition's leader.
type recounter struct {
	wanted wait.Bell

	mu sync.Mutex
	// Recounts are numbered as they begin. finished is the last that succeeded, and ended is closed when the next is over.
	begun, finished int
	busy            bool
	ended           chan struct{}
	disputes        map[paddock.ArenaID]dispute
}

// A dispute is how far an arena's digest was from its reverse map, and the first recount to begin after that was seen.
type dispute struct {
	excess  int64
	recount int
}

// keepDigests recounts p's digests whenever that is needed, for as long as this server leads it.
func (r *reclaimer) keepDigests(term context.Context, p paddock.Partition) {
	c := &recounter{wanted: wait.NewBell(), ended: make(chan struct{}), disputes: map[paddock.ArenaID]dispute{}}
	r.recounters.Store(p, c)
	j := job.Begin(term, r.lookout.Jobs, job.Config[paddock.Partition]{Doing: "recount the digests of extents", Partition: p,
		Name: func(p paddock.Partition) string { return fmt.Sprint("partition ", p) }, Again: func(...paddock.Partition) { c.wanted.Ring() }})
	defer j.End()
	kept := false
	err := r.store.View(term, p, func(tx kv.Tx) error {
		kept = schema.AreDigestsKept(tx, p)
		return nil
	})
	if err == nil && !kept {
		c.wanted.Ring()
	}
	for c.wanted.Await(term) {
		c.mu.Lock()
		c.begun, c.busy = c.begun+1, true
		c.mu.Unlock()
		err := r.recount(term, p)
		if j.Note(err, p); err != nil {
			wait.For(term, sweepPause)
		}
		c.mu.Lock()
		if err == nil {
			c.finished = c.begun
		}
		close(c.ended)
		c.ended, c.busy = make(chan struct{}), false
		c.mu.Unlock()
	}
	r.recounters.CompareAndDelete(p, c)
	close(c.ended)
}

// progress returns the last recount that succeeded, and a channel that is closed when the next is over.
func (c *recounter) progress() (finished int, ended <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.finished, c.ended
}

// ask has a recount begin, unless the one that closes ended is under way or over.
func (c *recounter) ask(ended <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.busy && ended == c.ended {
		c.wanted.Ring()
	}
}

// noteExcess returns the recount that must be over before the difference can be blamed on the reverse map.
func (c *recounter) noteExcess(id paddock.ArenaID, excess int64) (recount int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if excess == 0 {
		delete(c.disputes, id)
	} else if c.disputes[id].excess != excess {
		c.disputes[id] = dispute{excess, c.begun + 1}
	}
	return c.disputes[id].recount
}

// listUsed fails unless the extents bear out the partition's reverse map of the arena.
func (r *reclaimer) listUsed(ctx context.Context, request *usedRequest) (*block.ArenaRanges, error) {
	p, id := request.Partition, request.Arena
	// Both waits can take minutes. They go on without this call, which says so before its caller gives up.
	waiting, cancel := context.WithTimeout(ctx, sweepPatience/3)
	defer cancel()
	// A replica that has lost a file's rows would deny the file in both maps.
	if err := r.store.Agreed(waiting, p); err != nil && waiting.Err() != nil {
		return nil, fmt.Errorf("partition %d is still comparing its replicas, as it does after each election: %w", p, paddock.ErrBusy)
	} else if err != nil {
		return nil, err
	}
	for {
		value, leads := r.recounters.Load(p)
		if !leads {
			return nil, paddock.ErrNotLeader
		}
		c := value.(*recounter)
		finished, ended := c.progress()
		use, err := r.readUse(ctx, p, id)
		if err != nil {
			return nil, err
		}
		if use.digestIsKept {
			if recount := c.noteExcess(id, use.excess); use.excess == 0 {
				return &block.ArenaRanges{Arena: id, Ranges: use.owned.Ranges}, nil
			} else if recount <= finished {
				return nil, fmt.Errorf("arena %d: the extents of partition %d differ from its reverse map; scrub or fsck mends that: %w", id, p, paddock.ErrCorrupt)
			}
		}
		c.ask(ended)
		select {
		case <-ended:
		case <-waiting.Done():
			return nil, fmt.Errorf("partition %d is still recounting its extents: %w", p, paddock.ErrBusy)
		}
	}
}

// A use is what one snapshot of a partition has of an arena.
type use struct {
	owned        ArenaPieces
	digestIsKept bool
	// excess is the stored digest, less the one that the reverse map yields.
	excess int64
}

func (r *reclaimer) readUse(ctx context.Context, p paddock.Partition, id paddock.ArenaID) (u use, _ error) {
	snapshot, err := r.store.SnapshotOf(ctx, p, schema.OwnersIn(p, id), kv.Only(schema.DigestKey(p, id)),
		kv.Only(schema.Salvaged.Key(p)), kv.Only(schema.DigestsRightAt.Key(p)), kv.Only(schema.DigestEdits.Key(p)))
	if err != nil {
		return u, err
	}
	defer snapshot.Close()
	if err := refuseIfSalvaged(snapshot, p); err != nil {
		return u, err
	}
	view := snapshot.Tx(p)
	u.digestIsKept, u.excess = schema.AreDigestsKept(view, p), kv.Counter(view.Get(schema.DigestKey(p, id)))
	rows := snapshot.Iterate(schema.OwnersIn(p, id))
	for rows.Next() {
		if owner := schema.Decoded[schema.Owner](rows.Value()); owner != nil {
			piece := schema.Piece{Offset: schema.Number[uint64](rows.Key(), 1), Length: owner.Length}
			u.excess -= piece.Digest(int64(owner.Live))
			u.owned.add(block.Range{From: piece.Offset, To: piece.End()})
		}
	}
	return u, errors.Join(rows.Close(), view.Err())
}

// recount finds how far each digest was wrong in one snapshot, and adds that, so files may change meanwhile.
// Each write compares and raises DigestEdits, so that none is made twice, or after a repair that the snapshot lacks.
func (r *reclaimer) recount(term context.Context, p paddock.Partition) error {
	edits, lacking, err := r.countLacking(term, p)
	for arenas := slices.Sorted(maps.Keys(lacking)); err == nil; edits++ {
		batch := arenas[:min(len(arenas), digestsPerWrite)]
		arenas = arenas[len(batch):]
		err = r.store.Update(term, p, func(tx kv.Tx) error {
			if schema.DigestEdits.Read(tx, p) != edits {
				return errRecountOvertaken
			}
			for _, id := range batch {
				tx.Add(schema.DigestKey(p, id), lacking[id])
			}
			if schema.DigestEdits.Set(tx, p, edits+1); len(arenas) == 0 {
				schema.DigestsRightAt.Set(tx, p, edits+1)
			}
			return nil
		})
		if len(arenas) == 0 {
			break
		}
	}
	return err
}

// countLacking returns what must be added to each digest that is wrong.
func (r *reclaimer) countLacking(term context.Context, p paddock.Partition) (edits int64, lacking map[paddock.ArenaID]int64, _ error) {
	select {
	case r.recounting <- struct{}{}:
		defer func() { <-r.recounting }()
	case <-term.Done():
		return 0, nil, paddock.Interrupted(term)
	}
	snapshot, err := r.store.Snapshot(term, p)
	if err != nil {
		return 0, nil, err
	}
	defer snapshot.Close()
	if lacking, err = r.digestsOfExtents(term, snapshot, p); err != nil {
		return 0, nil, err
	}
	stored := snapshot.Iterate(schema.Digests.In(p))
	for stored.Next() {
		if id := schema.Number[paddock.ArenaID](stored.Key(), 0); stored.Key() == schema.DigestKey(p, id) {
			lacking[id] -= kv.Counter(stored.Value())
		}
	}
	maps.DeleteFunc(lacking, func(_ paddock.ArenaID, amount int64) bool { return amount == 0 })
	view := snapshot.Tx(p)
	edits = schema.DigestEdits.Read(view, p)
	return edits, lacking, errors.Join(stored.Close(), view.Err())
}

// digestsOfExtents passes over an extent that does not decode. Its Owner then differs from the digest, and so nothing is freed.
func (r *reclaimer) digestsOfExtents(ctx context.Context, snapshot *store.Snapshot, p paddock.Partition) (map[paddock.ArenaID]int64, error) {
	digests, rows := map[paddock.ArenaID]int64{}, snapshot.Iterate(schema.Extents.In(p))
	var e schema.Extent
	for n, began := 1, time.Now(); ctx.Err() == nil && rows.Next(); n++ {
		if r.metrics.recountedExtents.Inc(); schema.Decode(rows.Value(), &e) == nil {
			digests[e.Piece.Arena] += e.Piece.Digest(int64(e.Length))
		}
		if n%extentsPerStint == 0 {
			wait.For(ctx, time.Since(began))
			began = time.Now()
		}
	}
	return digests, errors.Join(rows.Close(), ctx.Err())
}
