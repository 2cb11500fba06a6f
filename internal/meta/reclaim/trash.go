package reclaim

import (
	"context"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// Between passes a leader rests for trashRest, and restPerEntry more for each entry, so that they take a few percent of a core.
	trashRest    = time.Second
	restPerEntry = 200 * time.Microsecond
	// trashTimeout keeps a partition that is down from holding up the work in others.
	trashTimeout = 10 * time.Second
	// ageBits is how many bits of an entry's age tell its TrashAge.
	ageBits = 7
)

// A trashTerm is what a partition's leader remembers of its trash. The trash has
// no index and no counters that could be wrong: each pass finds all of it out afresh.
type trashTerm struct {
	summary      atomic.Pointer[TrashSummary]
	evictThrough atomic.Int64
	hurry        wait.Bell
}

func (r *reclaimer) answerTrash(_ context.Context, request *trashRequest) (*TrashSummary, error) {
	found, leads := r.trashTerms.Load(request.Partition)
	if !leads {
		return nil, paddock.ErrNotLeader
	}
	t := found.(*trashTerm)
	if request.EvictThrough != 0 {
		t.evictThrough.Store(request.EvictThrough)
	}
	if request.Hurry {
		t.hurry.Ring()
	}
	if summary := t.summary.Load(); summary != nil {
		return summary, nil
	}
	return nil, paddock.ErrBusy
}

// expireTrash passes over p's trash for as long as this server leads it. It sleeps while that is empty.
func (r *reclaimer) expireTrash(term context.Context, p paddock.Partition) {
	t, news := &trashTerm{hurry: wait.NewBell()}, r.lookout.follow(term, r.store, p, schema.TrashEntries).stirred
	r.trashTerms.Store(p, t)
	defer r.trashTerms.CompareAndDelete(p, t)
	for evictedAt := time.Now(); term.Err() == nil; {
		isCramped := func() bool { return r.store.Room(p) != nil && time.Since(evictedAt) >= evictionPause }
		through := t.evictThrough.Swap(0)
		if last := t.summary.Load(); last != nil && isCramped() {
			through, evictedAt = max(through, last.oldestQuarter()), time.Now()
		}
		summary, err := r.passOverTrash(term, p, through)
		if err != nil {
			r.trouble(term, "go through the trash", err)
			wait.For(term, trashRest)
			continue
		}
		t.summary.Store(summary)
		if summary.Entries == 0 {
			awaitRing(term, news, rescanEvery)
		}
		rest := time.Duration(summary.Entries) * restPerEntry
		wait.For(term, rest/10) // even in a hurry
		for ; rest >= 0; rest -= trashRest {
			if awaitRing(term, t.hurry, trashRest) || isCramped() {
				break
			}
		}
	}
}

// awaitRing reports whether the wait ended before the limit.
func awaitRing(ctx context.Context, bell wait.Bell, limit time.Duration) bool {
	select {
	case <-bell:
	case <-ctx.Done():
	case <-time.After(limit):
		return false
	}
	return true
}

// passOverTrash drops the entries that have expired or were deleted by evictThrough, and sums up what is left.
func (r *reclaimer) passOverTrash(ctx context.Context, p paddock.Partition, evictThrough int64) (*TrashSummary, error) {
	snapshot, err := r.store.Snapshot(ctx, p)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	view, now := snapshot.Tx(p), time.Now().UnixNano()
	summary := &TrashSummary{EvictedAt: schema.TrashEvictedAt.Read(view, p), EvictedThrough: schema.TrashEvictedThrough.Read(view, p)}
	var (
		dropping errgroup.Group
		batch    []schema.TrashLink
		evicted  TrashAge
		stuck    atomic.Uint64
	)
	dropping.SetLimit(transactionsAtOnce)
	flush := func() {
		links, through := batch, evicted.Through
		batch = nil
		dropping.Go(func() error {
			stuck.Add(r.dropFromTrash(ctx, p, links, through))
			return nil
		})
	}
	ages, rows := map[int64]TrashAge{}, snapshot.Iterate(schema.TrashEntries.In(p))
	for ctx.Err() == nil && rows.Next() {
		link, entry := schema.TrashLinkOf(rows.Key()), schema.Decoded[schema.TrashEntry](rows.Value())
		switch {
		case entry == nil || link.Key() != rows.Key(): // it is left for the checker
		case entry.Expires <= now:
			batch = append(batch, link)
		case link.Deleted <= evictThrough:
			batch, evicted = append(batch, link), evicted.with(link, heldBytes(view, link, entry))
		default:
			age := roughly(now - link.Deleted)
			ages[age] = ages[age].with(link, heldBytes(view, link, entry))
		}
		if len(batch) == inodesPerTransaction {
			flush()
		}
	}
	flush()
	dropping.Wait()
	if evicted.Entries > 0 {
		summary.EvictedAt, summary.EvictedThrough = now, max(summary.EvictedThrough, evicted.Through)
		r.metrics.evictedEntries.Add(float64(evicted.Entries))
		r.log.Warn("a disk is nearly full, so the trash gives up its oldest entries before their time", "partition", p,
			"entries", evicted.Entries, "bytes", evicted.Bytes, "deleted_through", time.Unix(0, evicted.Through))
	}
	summary.Entries = stuck.Load()
	summary.add(slices.Collect(maps.Values(ages)))
	return summary, errors.Join(rows.Close(), ctx.Err())
}

// heldBytes is what the entry keeps from being freed. The inode knows best, since a deleted file may still be written.
func heldBytes(view kv.Tx, link schema.TrashLink, entry *schema.TrashEntry) uint64 {
	if entry.Inode.Partition() != link.Dir.Partition() {
		return entry.Allocated
	}
	record := schema.Decoded[schema.Inode](view.Get(schema.InodeKey(entry.Inode)))
	if record == nil || len(record.Links) > 0 || !record.InTrash() || record.Trash.Links[len(record.Trash.Links)-1] != link {
		return 0
	}
	return record.Allocated
}

func roughly(age int64) int64 {
	age = max(age, 0)
	dropped := max(bits.Len64(uint64(age))-ageBits, 0)
	return age >> dropped << dropped
}

func (a TrashAge) with(link schema.TrashLink, bytes uint64) TrashAge {
	return TrashAge{max(a.Through, link.Deleted), a.Entries + 1, a.Bytes + bytes}
}

// dropFromTrash returns how many of the entries are left for the next pass.
func (r *reclaimer) dropFromTrash(term context.Context, p paddock.Partition, links []schema.TrashLink, evictedThrough int64) (left uint64) {
	if len(links) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(term, trashTimeout)
	defer cancel()
	err := r.store.Update(striking(ctx, schema.TrashEntries), p, func(tx kv.Tx) error {
		now := time.Now().UnixNano()
		for _, link := range links {
			namespace.DropFromTrash(tx, link, now)
		}
		if evictedThrough != 0 {
			tx.MaxTime(schema.TrashEvictedAt.Key(p), now)
			tx.MaxTime(schema.TrashEvictedThrough.Key(p), evictedThrough)
		}
		return nil
	})
	switch half := len(links) / 2; {
	case err == nil:
		return 0
	case half > 0 && !paddock.Transient(err): // one damaged inode must not keep the others
		return r.dropFromTrash(term, p, links[:half], evictedThrough) + r.dropFromTrash(term, p, links[half:], evictedThrough)
	}
	r.trouble(term, "drop a trash entry", err)
	return uint64(len(links))
}
