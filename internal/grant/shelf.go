package grant

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	// A shelf is recalled as a whole once this many of its keys have changed.
	maxShelfChanges = 4
	// restlessTime is how long, or twice this at most, a directory that only seemed still is not trusted again.
	restlessTime = time.Minute
)

// A shelf is entries of one directory, and the inodes of their files, granted together.
//
// Each is a marked key with a loan, and is recalled by itself, so replacing one input
// leaves its neighbours cached. But the loan does not list who has it. That is
// anybody who holds the shelf's own key, so a holder costs the same whatever
// the size of the directory. A mount drops all that came with that key when it is recalled.
//
// That there are no other entries is a grant apart, since it is the only one that
// a create must wait for. It hangs on the directory's ChangeTime key.
type shelf struct {
	dir     paddock.Inode
	loan    *loan // of its own key
	keys    map[store.Key]struct{}
	changes int
}

// ShelfKey stands for a directory's shelf. No entry has an empty name.
func ShelfKey(dir paddock.Inode) store.Key { return schema.EntryKey(dir, "") }

// CompleteKey returns the key whose grant may say that a shelf has all the entries of that one's directory.
func CompleteKey(entry store.Key) store.Key {
	return schema.ChangeTimeKey(schema.Number[paddock.Inode](entry, 0))
}

// fetchShelf looks only to learn which keys to lend. It then reads them as fetch does.
func (l *ledger) fetchShelf(ctx context.Context, r *ShelfRequest) (*FetchReply, error) {
	if r.Most < 1 || r.Most > MaxShelf || len(r.From) > maxKeyBytes {
		return nil, syscall.EINVAL
	}
	if !l.isStill(r.Dir) {
		return &FetchReply{}, nil
	}
	var keys []store.Key
	var whole bool
	err := l.db.View(store.TrustingClocks(l.ctx), l.partition, func(tx store.Tx) error {
		keys, whole = survey(tx, r)
		return nil
	})
	if err != nil || len(keys) == 0 && !(whole && r.Complete) {
		return &FetchReply{}, err
	}
	lent, complete := l.shelve(ctx, r, keys, whole && r.Complete)
	if !complete {
		return l.read(lent, nil)
	}
	return l.read(lent, func(tx store.Tx) bool {
		return !slices.ContainsFunc(tx.Scan(schema.Entries.Of(r.Dir), r.Most+1), func(entry store.Pair) bool {
			_, found := lent[entry.Key]
			return !found
		})
	})
}

func (l *ledger) isStill(dir paddock.Inode) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.changed.age(now, settleTime)
	l.restless.age(now, restlessTime)
	k := schema.ChangeTimeKey(dir)
	return now.Sub(l.began) > settleTime && !l.changed.has(k) && !l.restless.has(k)
}

// survey returns the keys that the request is for, and whether they include every entry.
func survey(tx store.Tx, r *ShelfRequest) (keys []store.Key, whole bool) {
	all := schema.Entries.Of(r.Dir)
	rows := schema.Scan[schema.Entry](tx, all, r.Most+1)
	if whole = len(rows) <= r.Most; !whole {
		if r.From == "" {
			return nil, false
		}
		rows = schema.Scan[schema.Entry](tx, store.Range{From: schema.EntryKey(r.Dir, r.From), To: all.To}, r.Most)
	}
	for _, row := range rows {
		if keys = append(keys, row.Key); row.Record.Type != syscall.S_IFDIR {
			keys = append(keys, schema.InodeKey(row.Record.Inode))
		}
	}
	return keys, whole
}

// shelve makes the watch a holder of the shelf, and puts on it those keys that are fit to be cached.
func (l *ledger) shelve(ctx context.Context, r *ShelfRequest, keys []store.Key, wantComplete bool) (lent lending, complete bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w, own := l.find(ctx, r.Watch), ShelfKey(r.Dir)
	if w == nil || !l.lendable(own) {
		return nil, false
	}
	lent = make(lending, len(keys)+2)
	loan := l.hold(w, own, lent)
	if loan.heads == nil {
		loan.heads = &shelf{dir: r.Dir, loan: loan, keys: map[store.Key]struct{}{}}
	}
	s := loan.heads
	for _, k := range keys {
		if !l.lendable(k) || l.changed.has(k) {
			continue
		}
		// A file with names in two directories stays on the shelf of the first.
		if loan := l.loanOf(k); loan.on == nil || loan.on == s {
			loan.on, s.keys[k] = s, struct{}{}
			lent.add(k, loan)
		}
	}
	if complete = wantComplete && l.lendable(CompleteKey(own)); complete {
		l.hold(w, CompleteKey(own), lent)
	}
	return lent, complete
}

// recallShelved tells the holders of a shelf that one of its keys is to change. If that keeps happening,
// it has them give up the rest too, but nobody waits for that.
func (l *ledger) recallShelved(s *shelf, k store.Key, owed map[*watch]uint64) {
	for w := range s.loan.holders {
		owed[w] = w.recall(k)
	}
	if s.changes++; s.changes%maxShelfChanges != 0 {
		return
	}
	l.distrust(schema.ChangeTimeKey(s.dir))
	for w := range s.loan.holders {
		w.recall(ShelfKey(s.dir))
	}
}

// distrust keeps the directory with this ChangeTime key off the shelves.
func (l *ledger) distrust(k store.Key) {
	l.restless.age(time.Now(), restlessTime)
	l.restless.young[k] = struct{}{}
}

// unshelve is for a key that no holder of its shelf has any more.
func (l *ledger) unshelve(k store.Key) {
	if loan := l.loans[k]; loan.on != nil {
		delete(loan.on.keys, k)
		loan.on, l.returned[k] = nil, struct{}{}
	}
}
