package reclaim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// The trash gives way once the block servers are fuller than evictAbove percent, by enough to reach evictDownTo.
	evictAbove, evictDownTo = 85, 80
	// Above urgentAbove percent, the room from one eviction has only evictionPause in which to show.
	urgentAbove   = 95
	evictionPause = 10 * time.Second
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
	sortAges(s.Ages)
}

// oldest returns the time through which entries must go to shed the wanted weight, or as much as there is, and what they weigh.
func (s *TrashSummary) oldest(wanted uint64, weigh func(TrashAge) uint64) (through int64, shed uint64) {
	for _, age := range s.Ages {
		if weight := weigh(age); weight > 0 && shed < wanted {
			through, shed = age.Through, shed+weight
		}
	}
	return through, shed
}

// oldestQuarter is what a partition gives up at a time, while one of its metadata servers is short of room.
func (s *TrashSummary) oldestQuarter() (through int64) {
	const atLeast = 1000
	through, _ = s.oldest(max(s.Entries/4, atLeast), func(a TrashAge) uint64 { return a.Entries })
	return through
}

// An eviction is what has been given up since the disks last had room. Its own room may be long in coming: it waits for
// a dead mount's fence, for millions of files to be freed, or for compaction. Unless it were counted, the whole trash would follow.
type eviction struct {
	at      time.Time
	through int64
	bytes   uint64
}

// evictTrash is the control partition's duty. It picks one time for all partitions, so that the oldest go first wherever they are.
func (r *reclaimer) evictTrash(term context.Context) {
	router, partitions := r.store.Router(), r.store.Partitions()
	var short shortage
	for last := (eviction{}); wait.For(term, trashRest); {
		account, err := route.Call(term, router, paddock.Control, arena.GetAccount, &wire.Empty{})
		if err != nil {
			continue
		}
		wanted, urgent := short.note(account, r.moved.Load())
		if wanted == 0 || urgent && time.Since(last.at) >= evictionPause {
			last = eviction{}
		}
		if wanted <= last.bytes {
			continue
		}
		// Full disks cannot wait for a partition that is down.
		sum, _ := askEveryTrash(term, router, partitions, trashRequest{Hurry: true})
		sum.Ages = slices.DeleteFunc(sum.Ages, func(a TrashAge) bool { return a.Through <= last.through })
		through, shed := sum.oldest(wanted-last.bytes, func(a TrashAge) uint64 { return a.Bytes })
		if shed == 0 {
			continue
		}
		last = eviction{cmp.Or(last.at, time.Now()), through, last.bytes + shed}
		if _, err := askEveryTrash(term, router, partitions, trashRequest{Hurry: true, EvictThrough: through}); err != nil {
			r.trouble(term, "have the trash give way", err)
		}
	}
}
