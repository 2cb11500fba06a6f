package reclaim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

// A scan of every extent takes minutes in a large filesystem, and one fault can leave orphans in hundreds of arenas.
// So one scan runs at a time, for all the sweeps that waited when it began, and a server gives scans half a core at most.

const (
	// extentsPerPage takes a core a fraction of a second.
	extentsPerPage = 1 << 18
	// scansAtOnce is few enough that no page runs out of patience, if one server leads all those partitions.
	scansAtOnce = 4
	// scanPause lets the sweeps that one fault has caused gather.
	scanPause = 100 * time.Millisecond
)

// A suspicion is the bytes of an arena that seem to be orphans.
type suspicion struct {
	arena  paddock.ArenaID
	ranges []block.Range
	// err is set when judged is closed.
	judged chan struct{}
	err    error
}

type extentScans struct {
	// turn is held for a scan of the filesystem, and reading for a page of this server's and the rest after it.
	turn, reading chan struct{}

	mu      sync.Mutex
	waiting []*suspicion
}

func (s *extentScans) add(one *suspicion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting, one)
}

func (s *extentScans) takeAll() (all []*suspicion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, s.waiting = s.waiting, nil
	return all
}

// confirmUnused fails if an extent refers to any of the ranges. Its sweep gives way to others while it waits.
func (r *reclaimer) confirmUnused(ctx context.Context, id paddock.ArenaID, ranges []block.Range) error {
	own := &suspicion{arena: id, ranges: ranges, judged: make(chan struct{})}
	r.scans.add(own)
	<-r.sweeping
	defer func() { r.sweeping <- struct{}{} }()
	select {
	case r.scans.turn <- struct{}{}:
		wait.For(ctx, scanPause)
		all := r.scans.takeAll()
		err := r.scanExtents(ctx, all)
		for _, s := range all {
			s.err = cmp.Or(s.err, err)
			close(s.judged)
		}
		<-r.scans.turn
	case <-own.judged:
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
	return own.err
}

// scanExtents gives an error to each suspicion that an extent refutes. Only each page has a time limit, as the whole may be large.
func (r *reclaimer) scanExtents(ctx context.Context, all []*suspicion) error {
	if len(all) == 0 {
		return nil
	}
	var arenas []paddock.ArenaID
	byArena := map[paddock.ArenaID][]*suspicion{}
	for _, s := range all {
		arenas, byArena[s.arena] = append(arenas, s.arena), append(byArena[s.arena], s)
	}
	var mu sync.Mutex
	refute := func(p paddock.Partition, used block.ArenaRanges) {
		mu.Lock()
		defer mu.Unlock()
		for _, s := range byArena[used.Arena] {
			if both := within(used.Ranges, s.ranges); len(both) > 0 {
				s.err = fmt.Errorf("arena %d: a file of partition %d uses the bytes at %d, which the reverse map lacks; scrub or fsck mends that: %w",
					s.arena, p, both[0].From, paddock.ErrCorrupt)
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scansAtOnce)
	for p := range paddock.Partition(r.store.Partitions()) {
		group.Go(func() error {
			for request := (usedRequest{Arenas: arenas, From: string(schema.Extents.In(p).From)}); request.From != ""; {
				ctx, cancel := context.WithTimeout(ctx, sweepPatience)
				page, err := route.Call(ctx, r.store.Router(), p, listUsed, &request)
				cancel()
				if err != nil {
					return err
				}
				for _, used := range page.Arenas {
					refute(p, used)
				}
				request.From = page.Next
			}
			return nil
		})
	}
	return group.Wait()
}

// listUsed ends a page only between files, because a change to a file can move an extent to an earlier key.
func (r *reclaimer) listUsed(ctx context.Context, request *usedRequest) (*usedReply, error) {
	from := kv.Key(request.From)
	if len(from) < 3 || schema.TableOf(from) != schema.Extents {
		return nil, fmt.Errorf("malformed range of extents: %w", syscall.EINVAL)
	}
	// A replica that has lost a file's rows would deny the file in both maps.
	if err := r.store.Agreed(ctx, from.Partition()); err != nil {
		return nil, err
	}
	select {
	case r.scans.reading <- struct{}{}:
	case <-ctx.Done():
		return nil, paddock.Interrupted(ctx)
	}
	var took time.Duration
	defer func() { time.AfterFunc(took, func() { <-r.scans.reading }) }()
	snapshot, err := r.store.Snapshot(ctx, from.Partition())
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	if err := refuseIfSalvaged(snapshot, from.Partition()); err != nil {
		return nil, err
	}
	page, rows := &usedReply{}, snapshot.Iterate(kv.Range{From: from, To: schema.Extents.In(from.Partition()).To})
	began, wanted, used := time.Now(), slices.Sorted(slices.Values(request.Arenas)), map[paddock.ArenaID][]block.Range{}
	var e schema.Extent
	var last paddock.Inode
	for n := 0; rows.Next(); n++ {
		file := schema.Number[paddock.Inode](rows.Key(), 0)
		if n >= extentsPerPage && file != last && file.Partition() == from.Partition() {
			page.Next = string(schema.Extents.Of(file).From)
			break
		}
		last = file
		// An extent that does not decode still has its Owner.
		if schema.Decode(rows.Value(), &e) != nil || e.Piece.Offset >= e.Piece.End() {
			continue
		}
		if _, isWanted := slices.BinarySearch(wanted, e.Piece.Arena); isWanted {
			used[e.Piece.Arena] = append(used[e.Piece.Arena], block.Range{From: e.Piece.Offset, To: e.Piece.End()})
		}
	}
	for _, id := range slices.Compact(wanted) {
		if len(used[id]) > 0 {
			page.Arenas = append(page.Arenas, block.ArenaRanges{Arena: id, Ranges: Joined(used[id])})
		}
	}
	took = time.Since(began)
	return page, rows.Close()
}
