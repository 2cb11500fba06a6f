package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/history"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// MaxSnapshots is the length of the list at which no more are taken by hand. The schedule goes on, so one reply must carry MaxKept more.
	MaxSnapshots = 1000
	// changePatience bounds one attempt to change the list, which needs every partition.
	changePatience = 10 * time.Second
	// numberOrigin is the start of the year 2000.
	numberOrigin = 946_684_800
)

var errSalvaged = fmt.Errorf(`after a salvage, no snapshot is taken until "paddock fsck --repair" has run: %w`, paddock.ErrDenied)

// CheckName fails unless a snapshot can have the name.
func CheckName(name string) error {
	if namespace.CheckName(name) != nil || strings.HasPrefix(name, "#") || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("a snapshot's name must be a file name that has no control character and does not begin with #: %w", syscall.EINVAL)
	}
	return nil
}

// listedIn returns p's snapshots, from the newest. One whose record is damaged goes by its number.
func listedIn(tx kv.Tx, p paddock.Partition) (listed []Listed) {
	kv.ScanAll(tx, schema.Snapshots.In(p), func(k kv.Key, value []byte) {
		s := Listed{Number: schema.SnapshotIn(k)}
		if record := schema.Decoded[schema.Snapshot](value); record != nil {
			s.Snapshot = *record
		}
		s.Name = cmp.Or(s.Name, numbered(s.Number))
		listed = append(listed, s)
	})
	return listed
}

func numbered(n history.Number) string { return fmt.Sprintf("#%d", n) }

// askEach runs a function in a view of each partition, all at once.
func askEach[T any](ctx context.Context, db kv.DB, read func(kv.Tx, paddock.Partition) T) ([]T, error) {
	answers := make([]T, db.Partitions())
	var group errgroup.Group
	for p := range paddock.Partition(db.Partitions()) {
		group.Go(func() error {
			return db.View(ctx, p, func(tx kv.Tx) error {
				answers[p] = read(tx, p)
				return nil
			})
		})
	}
	return answers, group.Wait()
}

// changeList runs a transaction that is given a floor for the numbers, and whether any partition awaits fsck.
// Only a salvage makes the partitions differ in those, so they need not be read in that transaction.
func (k *keeper) changeList(ctx context.Context, change func(tx kv.Tx, floor history.Number, isSalvaged bool) error) error {
	ctx, cancel := context.WithTimeout(ctx, changePatience)
	defer cancel()
	select {
	case k.changing <- struct{}{}:
		defer func() { <-k.changing }()
	case <-ctx.Done():
		return paddock.Interrupted(ctx)
	}
	type state struct {
		last       history.Number
		isSalvaged bool
	}
	states, err := askEach(ctx, k.Store, func(tx kv.Tx, p paddock.Partition) state {
		return state{history.Head(tx, p).Last, schema.Salvaged.Read(tx, p) != 0}
	})
	if err != nil {
		return err
	}
	var all state
	for _, s := range states {
		all = state{max(all.last, s.last), all.isSalvaged || s.isSalvaged}
	}
	return k.Store.Update(ctx, paddock.Control, func(tx kv.Tx) error { return change(tx, all.last, all.isSalvaged) })
}

func (k *keeper) take(tx kv.Tx, floor history.Number, isSalvaged bool, record schema.Snapshot) error {
	listed := listedIn(tx, paddock.Control)
	switch at := slices.IndexFunc(listed, func(s Listed) bool { return s.Name == record.Name }); {
	case at >= 0 && listed[at].Nonce == record.Nonce:
		return nil
	case at >= 0:
		return fmt.Errorf("there is a snapshot called %q already: %w", record.Name, syscall.EEXIST)
	case len(listed) >= MaxSnapshots && !record.Scheduled:
		return fmt.Errorf("there are %d snapshots, which is the most; delete one first: %w", len(listed), syscall.ENOSPC)
	case isSalvaged:
		return errSalvaged
	}
	// Numbers keep up with the clock. After a restore, a mount that still has a lost snapshot open then finds no other in its place.
	now := time.Now()
	record.Taken = now.UnixNano()
	history.Take(tx, k.Store.Partitions(), max(floor, history.Number(max(now.Unix()-numberOrigin, 0))), &record)
	return nil
}

func (k *keeper) takeByHand(ctx context.Context, r *TakeRequest) (*wire.Empty, error) {
	if err := CheckName(r.Name); err != nil {
		return nil, err
	}
	return &wire.Empty{}, k.changeList(ctx, func(tx kv.Tx, floor history.Number, isSalvaged bool) error {
		return k.take(tx, floor, isSalvaged, schema.Snapshot{Name: r.Name, Nonce: r.Nonce})
	})
}

func (k *keeper) deleteByHand(ctx context.Context, r *DeleteRequest) (*wire.Empty, error) {
	return &wire.Empty{}, k.changeList(ctx, func(tx kv.Tx, floor history.Number, _ bool) error {
		if r.Number == 0 || r.Number > floor {
			return syscall.ENOENT
		}
		history.Delete(tx, k.Store.Partitions(), floor, r.Number)
		return nil
	})
}

func (k *keeper) names(ctx context.Context, _ *wire.Empty) (reply *api.SnapshotNames, err error) {
	err = k.Store.View(ctx, paddock.Control, func(tx kv.Tx) error {
		reply = &api.SnapshotNames{}
		for _, s := range listedIn(tx, paddock.Control) {
			reply.Snapshots = append(reply.Snapshots, api.SnapshotName{Name: s.Name, Number: s.Number, Taken: s.Taken})
		}
		return nil
	})
	return reply, err
}

// list also shows those that the control partition has forgotten, under their numbers, so that they can be deleted.
func (k *keeper) list(ctx context.Context, _ *wire.Empty) (*Listing, error) {
	for {
		before, err := k.names(ctx, nil)
		if err != nil {
			return nil, err
		}
		shares, err := askEach(ctx, k.Store, shareOf)
		if err != nil {
			return nil, err
		}
		// The partitions seem to differ if the list changes while they are read.
		if after, err := k.names(ctx, nil); err != nil || slices.Equal(before.Snapshots, after.Snapshots) {
			return joined(shares), err
		}
	}
}

func shareOf(tx kv.Tx, p paddock.Partition) Listing {
	share := Listing{Snapshots: listedIn(tx, p), Pruning: len(tx.Scan(schema.Prunes.In(p), 1)) > 0}
	// One scan, since a round trip for each snapshot would outlast the schedule's period.
	held := map[kv.Key][]byte{}
	for _, counter := range kv.PeekRange(tx, schema.HeldCounters(p), math.MaxInt) {
		held[counter.Key] = counter.Value
	}
	for i, s := range share.Snapshots {
		share.Snapshots[i].HeldBytes = uint64(max(kv.Counter(held[schema.HeldBy(s.Number).Key(p)]), 0))
	}
	if p == paddock.Control {
		share.Schedule = scheduleIn(tx)
	}
	return share
}

func joined(shares []Listing) *Listing {
	all, listers := map[history.Number]Listed{}, map[history.Number]int{}
	listing := &Listing{Schedule: shares[paddock.Control].Schedule}
	for p, share := range shares {
		listing.Pruning = listing.Pruning || share.Pruning
		for _, s := range share.Snapshots {
			if known, ok := all[s.Number]; ok {
				s.Snapshot, s.HeldBytes = known.Snapshot, s.HeldBytes+known.HeldBytes
			} else if p != int(paddock.Control) {
				s.Name, s.Scheduled = numbered(s.Number), false
			}
			listers[s.Number]++
			s.Damaged = listers[s.Number] < len(shares)
			all[s.Number] = s
		}
	}
	for _, n := range slices.Sorted(maps.Keys(all)) {
		listing.Snapshots = append(listing.Snapshots, all[n])
	}
	return listing
}
