package reclaim

import (
	"cmp"
	"context"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// A TrashAge of several entries has one part in agesPerTrash of the entries and of the bytes at most.
	agesPerTrash = 512
	// entriesPerMerge bounds the entries that a scale remembers singly.
	entriesPerMerge = 1 << 17
)

// A scale weighs the entries of one pass over a partition's trash.
type scale struct {
	*reclaimer
	view           kv.Tx
	single, merged []TrashAge
	// farReads counts the inodes that were read in other partitions. Those that are silent are not asked again.
	farReads uint64
	silent   []paddock.Partition
}

func (s *scale) add(entry TrashAge) {
	if s.single = append(s.single, entry); len(s.single) == entriesPerMerge {
		s.merged, s.single = append(s.merged, mergeAges(s.single)...), s.single[:0]
	}
}

func (s *scale) ages() []TrashAge { return mergeAges(append(s.merged, s.single...)) }

// mergeAges goes by weight and not by time, since an age is given up whole, and most of a trash may have been deleted in one minute.
func mergeAges(ages []TrashAge) (merged []TrashAge) {
	var all TrashAge
	for _, age := range ages {
		all = all.with(age)
	}
	sortAges(ages)
	for _, age := range ages {
		if last := len(merged) - 1; last >= 0 {
			if both := merged[last].with(age); both.Entries <= all.Entries/agesPerTrash && both.Bytes <= all.Bytes/agesPerTrash {
				merged[last] = both
				continue
			}
		}
		merged = append(merged, age)
	}
	return merged
}

func sortAges(ages []TrashAge) {
	slices.SortFunc(ages, func(a, b TrashAge) int { return cmp.Compare(a.Through, b.Through) })
}

func (a TrashAge) with(b TrashAge) TrashAge {
	return TrashAge{max(a.Through, b.Through), a.Entries + b.Entries, a.Bytes + b.Bytes}
}

// weigh finds what the entry keeps from being freed. The inode knows best, since a deleted file may still be written, or lose its other names.
func (s *scale) weigh(ctx context.Context, link schema.TrashLink, entry *schema.TrashEntry) TrashAge {
	age := TrashAge{Through: link.Deleted, Entries: 1}
	var value []byte
	switch {
	case entry.Inode.Partition() == link.Dir.Partition():
		value = s.view.Get(schema.InodeKey(entry.Inode))
	case entry.HadOtherNames:
		value = s.readFar(ctx, entry.Inode)
	default:
		age.Bytes = entry.Allocated
	}
	if record := schema.Decoded[schema.Inode](value); record != nil && len(record.Links) == 0 && record.InTrash() && record.LastTrashLink() == link {
		age.Bytes = record.Allocated
	}
	return age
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
