package reclaim

import (
	"context"
	"errors"
	"sync"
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
	// Reading an inode in another partition counts as farReadCost entries.
	farReadCost = 10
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
	for short := (cramp{}); term.Err() == nil; {
		through := t.evictThrough.Swap(0)
		if last := t.summary.Load(); last != nil && short.hasLasted(term, r, p) {
			through, short = max(through, last.oldestQuarter()), cramp{}
		}
		summary, rest, err := r.passOverTrash(term, p, through)
		if err != nil {
			r.trouble(term, "go through the trash", err)
			wait.For(term, trashRest)
			continue
		}
		t.summary.Store(summary)
		if summary.Entries == 0 {
			awaitRing(term, news, rescanEvery)
			short = cramp{}
		}
		wait.For(term, rest/10) // even in a hurry
		for ; rest >= 0; rest -= trashRest {
			if awaitRing(term, t.hurry, trashRest) || short.hasLasted(term, r, p) {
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
func (r *reclaimer) passOverTrash(ctx context.Context, p paddock.Partition, evictThrough int64) (_ *TrashSummary, rest time.Duration, _ error) {
	snapshot, err := r.store.Snapshot(ctx, p)
	if err != nil {
		return nil, 0, err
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
	agreed := sync.OnceValue(func() int64 {
		agreed, err := r.expiryTime(ctx, view, p, now)
		if err != nil {
			r.trouble(ctx, "expire the trash", err)
		}
		return agreed
	})
	renewal := schema.ReadRenewal(view, p, now)
	hasPassed := func(moment int64) bool { return moment <= now && moment <= agreed() }
	kept, rows := &scale{reclaimer: r, view: view}, snapshot.Iterate(schema.TrashEntries.In(p))
	for ctx.Err() == nil && rows.Next() {
		link, entry := schema.TrashLinkOf(rows.Key()), schema.Decoded[schema.TrashEntry](rows.Value())
		switch {
		case entry == nil || link.Key() != rows.Key(): // it is left for the checker
		case hasPassed(renewal.End(link.Deleted, entry.Expires)):
			batch = append(batch, link)
		case link.Deleted <= evictThrough:
			batch, evicted = append(batch, link), evicted.with(kept.weigh(ctx, link, entry))
		default:
			kept.add(kept.weigh(ctx, link, entry))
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
	summary.add(kept.ages())
	return summary, time.Duration(summary.Entries+farReadCost*kept.farReads) * restPerEntry, errors.Join(rows.Close(), ctx.Err())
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
