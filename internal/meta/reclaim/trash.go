package reclaim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/job"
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
	j := job.Begin(term, r.lookout.Jobs, job.Config[schema.TrashLink]{Doing: "expire the trash", Partition: p, Name: nameOfEntry})
	defer j.End()
	for term.Err() == nil {
		summary, rest, err := r.passOverTrash(term, j)
		if err != nil {
			j.Note(err, everyEntry)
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

// everyEntry is the item for a failure of a whole pass.
var everyEntry schema.TrashLink

func nameOfEntry(link schema.TrashLink) string {
	if link == everyEntry {
		return "every entry"
	}
	return fmt.Sprintf("%q in directory %d", link.Name, link.Dir)
}

// passOverTrash drops the entries that have expired, and sums up what is left.
func (r *reclaimer) passOverTrash(ctx context.Context, j *job.Job[schema.TrashLink]) (_ *TrashSummary, rest time.Duration, _ error) {
	p := j.Partition
	snapshot, err := r.store.SnapshotAfter(ctx, schema.TrashEntries.In(p))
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
			stuck.Add(r.dropFromTrash(ctx, j, links))
			return nil
		})
	}
	var unagreed error
	agreed := sync.OnceValue(func() (agreed int64) {
		agreed, unagreed = r.expiryTime(ctx, view, p)
		return agreed
	})
	renewal := schema.ReadRenewal(view, p, now)
	hasPassed := func(moment int64) bool { return moment <= now && moment <= agreed() }
	kept, rows := &scale{reclaimer: r, view: view}, snapshot.Iterate(schema.TrashEntries.In(p))
	for ctx.Err() == nil && rows.Next() {
		link, entry := schema.TrashLinkOf(rows.Key()), schema.Decoded[schema.TrashEntry](rows.Value())
		switch {
		case entry == nil || link.Key() != rows.Key(): // it is left for the checker
		case !j.IsAside(link) && hasPassed(renewal.End(link.Deleted, entry.Expires)):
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
	j.Note(unagreed, everyEntry)
	j.Retain(func(link schema.TrashLink) bool { return link == everyEntry || view.Get(link.Key()) != nil })
	summary := &TrashSummary{Entries: kept.sum.Entries + stuck.Load(), Bytes: kept.sum.Bytes}
	return summary, time.Duration(summary.Entries+farReadCost*kept.farReads) * restPerEntry, errors.Join(rows.Close(), ctx.Err())
}

// dropFromTrash returns how many of the entries are left for the next pass.
func (r *reclaimer) dropFromTrash(term context.Context, j *job.Job[schema.TrashLink], links []schema.TrashLink) (left uint64) {
	ctx, cancel := context.WithTimeout(term, trashTimeout)
	defer cancel()
	undone := j.Update(striking(ctx, schema.TrashEntries), r.store, links, kv.Weighed(func(tx kv.Tx, link schema.TrashLink) bool {
		namespace.DropFromTrash(tx, link, time.Now().UnixNano())
		return true
	}))
	return uint64(len(undone))
}
