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

// expireTrash passes over p's trash for as long as this server leads it. It sleeps while that is empty.
func (r *reclaimer) expireTrash(term context.Context, p paddock.Partition) {
	t, news := &trashTerm{}, r.lookout.follow(term, r.store, p, schema.TrashEntries).stirred
	r.trashTerms.Store(p, t)
	defer r.trashTerms.CompareAndDelete(p, t)
	for term.Err() == nil {
		summary, rest, err := r.passOverTrash(term, p)
		if err != nil {
			r.trouble(term, "go through the trash", err)
			wait.For(term, trashRest)
			continue
		}
		t.summary.Store(summary)
		if summary.Entries == 0 {
			select {
			case <-news:
			case <-term.Done():
			case <-time.After(rescanEvery):
			}
		}
		wait.For(term, trashRest+rest)
	}
}

// passOverTrash drops the entries that have expired, and sums up what is left.
func (r *reclaimer) passOverTrash(ctx context.Context, p paddock.Partition) (_ *TrashSummary, rest time.Duration, _ error) {
	snapshot, err := r.store.Snapshot(ctx, p)
	if err != nil {
		return nil, 0, err
	}
	defer snapshot.Close()
	view, now := snapshot.Tx(p), time.Now().UnixNano()
	var (
		dropping errgroup.Group
		batch    []schema.TrashLink
		stuck    atomic.Uint64
	)
	dropping.SetLimit(transactionsAtOnce)
	flush := func() {
		links := batch
		batch = nil
		dropping.Go(func() error {
			stuck.Add(r.dropFromTrash(ctx, p, links))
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
		default:
			kept.add(ctx, link, entry)
		}
		if len(batch) == inodesPerTransaction {
			flush()
		}
	}
	flush()
	dropping.Wait()
	summary := &TrashSummary{Entries: kept.sum.Entries + stuck.Load(), Bytes: kept.sum.Bytes}
	return summary, time.Duration(summary.Entries+farReadCost*kept.farReads) * restPerEntry, errors.Join(rows.Close(), ctx.Err())
}

// dropFromTrash returns how many of the entries are left for the next pass.
func (r *reclaimer) dropFromTrash(term context.Context, p paddock.Partition, links []schema.TrashLink) (left uint64) {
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
		return nil
	})
	switch half := len(links) / 2; {
	case err == nil:
		return 0
	case half > 0 && !paddock.Transient(err): // one damaged inode must not keep the others
		return r.dropFromTrash(term, p, links[:half]) + r.dropFromTrash(term, p, links[half:])
	}
	r.trouble(term, "drop a trash entry", err)
	return uint64(len(links))
}
