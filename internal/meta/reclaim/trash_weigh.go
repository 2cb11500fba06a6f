package reclaim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/route"
)

// A trashTerm is what a partition's leader remembers of its trash. No stored counter could be wrong,
// since each pass that looks for expired entries also weighs the others afresh.
type trashTerm struct{ summary atomic.Pointer[TrashSummary] }

func (r *reclaimer) answerTrash(_ context.Context, request *trashRequest) (*TrashSummary, error) {
	t, leads := r.trashTerms.Load(request.Partition)
	if !leads {
		return nil, paddock.ErrNotLeader
	}
	if summary := t.(*trashTerm).summary.Load(); summary != nil {
		return summary, nil
	}
	return nil, paddock.ErrBusy
}

// SumTrash adds up the trash of the partitions that answer before ctx ends. It also returns the errors of the others.
func SumTrash(ctx context.Context, router *route.Router, partitions int) (*TrashSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	parts, errs := make([]*TrashSummary, partitions), make([]error, partitions)
	var asking sync.WaitGroup
	for p := range paddock.Partition(partitions) {
		asking.Go(func() { parts[p], errs[p] = route.Call(ctx, router, p, askTrash, &trashRequest{Partition: p}) })
	}
	asking.Wait()
	sum := &TrashSummary{}
	for p, part := range parts {
		if errs[p] == nil {
			sum.add(part)
		}
	}
	return sum, errors.Join(errs...)
}

func (s *TrashSummary) add(part *TrashSummary) {
	s.Entries, s.Bytes = s.Entries+part.Entries, s.Bytes+part.Bytes
}

// ledTrash adds up the trash of the partitions that this server leads.
func (r *reclaimer) ledTrash() (sum TrashSummary) {
	for _, t := range r.trashTerms.Range {
		if summary := t.(*trashTerm).summary.Load(); summary != nil {
			sum.add(summary)
		}
	}
	return sum
}

func (r *reclaimer) exportTrash(metrics prometheus.Registerer) {
	gauge := func(name, help string, read func() uint64) {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("paddock_trash_entries", "Trash entries in the partitions that this server leads.", func() uint64 { return r.ledTrash().Entries })
	gauge("paddock_trash_bytes", "File data that only those entries keep, counted once.", func() uint64 { return r.ledTrash().Bytes })
}

// A scale weighs the entries of one pass over a partition's trash.
type scale struct {
	*reclaimer
	view kv.Tx
	sum  TrashSummary
	// farReads counts the inodes that were read in other partitions. Those that are silent are not asked again.
	farReads uint64
	silent   []paddock.Partition
}

// add counts what the entry keeps from being freed. The inode knows best, since a deleted file may still be written, or lose its other names.
func (s *scale) add(ctx context.Context, link schema.TrashLink, entry *schema.TrashEntry) {
	s.sum.Entries++
	var value []byte
	switch {
	case entry.Inode.Partition() == link.Dir.Partition():
		value = s.view.Get(schema.InodeKey(entry.Inode))
	case entry.HadOtherNames:
		value = s.readFar(ctx, entry.Inode)
	default:
		s.sum.Bytes += entry.Allocated
	}
	if record := schema.Decoded[schema.Inode](value); record != nil && len(record.Links) == 0 && record.InTrash() && record.LastTrashLink() == link {
		s.sum.Bytes += record.Allocated
	}
}

func (s *scale) readFar(ctx context.Context, id paddock.Inode) (value []byte) {
	if slices.Contains(s.silent, id.Partition()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, trashTimeout)
	defer cancel()
	s.farReads++
	err := s.store.View(kv.TrustingClocks(ctx), id.Partition(), func(tx kv.Tx) error {
		value = tx.Get(schema.InodeKey(id))
		return nil
	})
	if err != nil {
		s.silent = append(s.silent, id.Partition())
		return nil
	}
	return value
}
