package reclaim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// The trash gives way once the block servers are fuller than evictAbove percent, by enough to reach evictDownTo.
	evictAbove, evictDownTo = 85, 80
	// The room from an eviction may wait for a dead mount's fence, or for compaction. So until it shows, the next comes only after
	// evictionTimeout. That is cut to evictionPause if the disks grow fuller by worseBy percent, or are fuller than urgentAbove.
	evictionPause, evictionTimeout = 10 * time.Second, 3 * time.Minute
	worseBy, urgentAbove           = 2, 95
)

// SumTrash adds up the trash of the partitions that answer before ctx ends. It also returns the errors of the others.
func SumTrash(ctx context.Context, router *route.Router, partitions int) (*TrashSummary, error) {
	return askEveryTrash(ctx, router, partitions, trashRequest{})
}

func askEveryTrash(ctx context.Context, router *route.Router, partitions int, request trashRequest) (*TrashSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	parts, errs := make([]*TrashSummary, partitions), make([]error, partitions)
	var asking sync.WaitGroup
	for p := range paddock.Partition(partitions) {
		own := request
		own.Partition = p
		asking.Go(func() { parts[p], errs[p] = route.Call(ctx, router, p, askTrash, &own) })
	}
	asking.Wait()
	sum := &TrashSummary{}
	for p, part := range parts {
		if errs[p] == nil {
			sum.add(part.Ages)
			sum.EvictedAt, sum.EvictedThrough = max(sum.EvictedAt, part.EvictedAt), max(sum.EvictedThrough, part.EvictedThrough)
		}
	}
	return sum, errors.Join(errs...)
}

func (s *TrashSummary) add(ages []TrashAge) {
	for _, age := range ages {
		s.Entries, s.Bytes = s.Entries+age.Entries, s.Bytes+age.Bytes
	}
	s.Ages = append(s.Ages, ages...)
	slices.SortFunc(s.Ages, func(a, b TrashAge) int { return cmp.Compare(a.Through, b.Through) })
}

// oldest returns the time through which entries must go, to shed the wanted weight or as much as there is.
func (s *TrashSummary) oldest(wanted uint64, weigh func(TrashAge) uint64) (through int64, enough bool) {
	for _, age := range s.Ages {
		if shed := min(weigh(age), wanted); shed > 0 {
			through, wanted = age.Through, wanted-shed
		}
	}
	return through, wanted == 0
}

// oldestQuarter is what a partition gives up at a time, while one of its metadata servers is short of room.
func (s *TrashSummary) oldestQuarter() (through int64) {
	const atLeast = 1000
	through, _ = s.oldest(max(s.Entries/4, atLeast), func(a TrashAge) uint64 { return a.Entries })
	return through
}

// evictTrash is the control partition's duty. It picks one time for all partitions, so that the oldest go first wherever they are.
// A summary that predates the last eviction only leads to that time being picked again.
func (r *reclaimer) evictTrash(term context.Context) {
	router, partitions := r.store.Router(), r.store.Partitions()
	for wait.For(term, trashRest) {
		wanted, percent := r.wantedBytes(term)
		if wanted == 0 {
			continue
		}
		// Full disks cannot wait for a partition that is down.
		sum, _ := askEveryTrash(term, router, partitions, trashRequest{Hurry: true})
		through, enough := sum.oldest(wanted, func(a TrashAge) uint64 { return a.Bytes })
		if through == 0 {
			continue
		}
		if _, err := askEveryTrash(term, router, partitions, trashRequest{Hurry: true, EvictThrough: through}); err != nil {
			r.trouble(term, "have the trash give way", err)
		}
		if enough {
			r.awaitRoom(term, percent)
		}
	}
}

func (r *reclaimer) awaitRoom(term context.Context, before uint64) {
	for began := time.Now(); wait.For(term, trashRest) && time.Since(began) < evictionTimeout; {
		wanted, percent := r.wantedBytes(term)
		if wanted == 0 || percent > min(before+worseBy, urgentAbove) && time.Since(began) >= evictionPause {
			return
		}
	}
}

// wantedBytes returns how much file data should go, and how full the disks are. It is zero when in doubt, and when dropping it would not help.
func (r *reclaimer) wantedBytes(ctx context.Context) (wanted, percent uint64) {
	isFull := func(used, capacity uint64) bool { return used > capacity/100*evictAbove }
	space, err := route.Call(ctx, r.store.Router(), paddock.Control, api.Space, &wire.Empty{})
	if err != nil || !isFull(space.UsedBytes, space.CapacityBytes) {
		return 0, 0
	}
	// The figures of a server that is down do not move, however much is dropped.
	fleet, err := route.Call(ctx, r.store.Router(), paddock.Control, arena.GetStatus, &wire.Empty{})
	if err != nil || !slices.ContainsFunc(fleet.Servers, func(s arena.ServerStatus) bool { return s.Up && isFull(s.UsedBytes, s.CapacityBytes) }) {
		return 0, 0
	}
	// An open backup pins the room of all that was written before it.
	var backup *schema.Backup
	err = r.store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		backup = schema.Decoded[schema.Backup](tx.Get(schema.BackupKey()))
		return nil
	})
	if err != nil || backup != nil && backup.ID != 0 {
		return 0, 0
	}
	return (space.UsedBytes - space.CapacityBytes/100*evictDownTo) / uint64(space.Copies), 100 * space.UsedBytes / space.CapacityBytes
}
