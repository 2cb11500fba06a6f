package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// An arena is watched for compactPause first, because one that is emptying by itself is cheaper left alone.
	compactPause = 20 * time.Second
	// An arena is not worth compacting for less than minWasteBytes, or for its record unless it has less than remnantBytes.
	minWasteBytes = 1 << 20
	remnantBytes  = block.ArenaBytes / 64
	maxCandidates = 1 << 16
	// An arena may waste one part in wasteShare of what it holds. With the sixteenth that a piece may waste, that makes under a quarter.
	wasteShare = 6
	// A server is cramped once it has less than one part in crampedShare free, and an
	// arena of its is then worth compacting if it wastes one part in crampedWasteShare.
	crampedShare, crampedWasteShare = 16, 8
)

// WorthCompacting reports whether the arena has no writer, and wastes room in a way that discards
// cannot cure: its pieces are scattered over pages that are partly empty, or so
// few remain that they are not worth a record and a file on each server.
func WorthCompacting(record *schema.Arena, held block.Listed) bool {
	wasteful := held.AllocatedBytes >= held.LiveBytes+max(minWasteBytes, held.LiveBytes/wasteShare)
	return held.LiveBytes > 0 && record.Owner == 0 && (wasteful || isRemnant(record, held.LiveBytes))
}

func isRemnant(record *schema.Arena, liveBytes uint64) bool {
	return record.Sealed == block.ArenaBytes && liveBytes < remnantBytes
}

func isCramped(said *block.Description) bool {
	return said.FreeBytes < max(said.UsedBytes/crampedShare, stretchBytes)
}

// worthSqueezing is WorthCompacting for an arena on a cramped server, where writers wait for whatever can be had.
// Those writers may keep taking the arena, so an owner is no bar: only what is sealed moves.
func worthSqueezing(record *schema.Arena, held block.Listed) bool {
	return held.LiveBytes > 0 && record.Sealed > 0 && held.AllocatedBytes >= held.LiveBytes+max(minWasteBytes, held.LiveBytes/crampedWasteShare)
}

// candidates are the arenas that were worth compacting when they last changed, with
// the bytes that they held. They are not stored, since the scrubber finds them again, and sooner searchCrampedServers.
type candidates struct {
	stirred wait.Bell
	// pinned has the arenas that wait for the end of a backup.
	pinned sync.Map
	// tight admits one of the arenas whose servers have little room, whichever compactor has it.
	tight chan struct{}

	mu   sync.Mutex
	live map[paddock.ArenaID]uint64
}

func newCandidates() *candidates {
	return &candidates{stirred: wait.NewBell(), tight: make(chan struct{}, 1), live: map[paddock.ArenaID]uint64{}}
}

func (c *candidates) consider(id paddock.ArenaID, record *schema.Arena, held block.Listed, cramped bool) {
	worth := WorthCompacting(record, held) || cramped && worthSqueezing(record, held)
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.live, id); worth && len(c.live) < maxCandidates {
		c.live[id] = held.LiveBytes
		c.stirred.Ring()
	}
}

// putBack makes arenas ripe after the next pause, whatever they hold.
func (c *candidates) putBack(ids ...paddock.ArenaID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		c.live[id] = 0
		c.stirred.Ring()
	}
}

// ripe waits for candidates, and takes those that then keep most of their bytes for a while.
func (c *candidates) ripe(ctx context.Context) (ripe []paddock.ArenaID) {
	select {
	case <-c.stirred:
	case <-ctx.Done():
	}
	wait.For(ctx, sweepPause) // candidates come in crowds
	c.mu.Lock()
	before := maps.Clone(c.live)
	c.mu.Unlock()
	if !wait.For(ctx, compactPause) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, was := range before {
		if is, still := c.live[id]; still && is >= was-was/8 {
			ripe = append(ripe, id)
			delete(c.live, id)
		}
	}
	slices.Sort(ripe)
	return ripe
}

func (r *reclaimer) compactOnRequest(term context.Context) {
	var searching sync.WaitGroup
	defer searching.Wait()
	searching.Go(func() { r.searchCrampedServers(term) })
	searching.Go(func() { r.regainKeptRoom(term) })
	for term.Err() == nil {
		if ripe := r.candidates.ripe(term); len(ripe) > 0 {
			c := &compactor{reclaimer: r}
			putOff, err := c.compact(term, "compaction", ripe)
			if err != nil && !errors.Is(err, paddock.ErrOffline) && !errors.Is(err, paddock.ErrFenced) {
				r.trouble(term, "compact", err)
			}
			r.candidates.putBack(putOff...)
		}
	}
}
