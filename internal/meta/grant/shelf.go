package grant

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// A shelf is recalled as a whole once this many of its keys have changed.
	maxShelfChanges = 4
	// A directory whose shelf kept changing gets no other for between one and two restlessTimes.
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
	keys    map[kv.Key]struct{}
	changes int
}

// ShelfKey stands for a directory's shelf. No entry has an empty name.
func ShelfKey(dir paddock.Inode) kv.Key { return schema.EntryKey(dir, "") }

// CompleteKey returns the key whose grant may say that a shelf has all the entries of that one's directory.
func CompleteKey(entry kv.Key) kv.Key {
	return schema.ChangeTimeKey(schema.Number[paddock.Inode](entry, 0))
}

// fetchShelf scans the directory only to learn which keys to lend. Their values are read once
// they are lent, as in fetch, so that no change can fall between a value and its loan.
func (l *ledger) fetchShelf(ctx context.Context, r *ShelfRequest) (*FetchReply, error) {
	if r.Most < 1 || r.Most > MaxShelf || len(r.From) > maxKeyBytes {
		return nil, syscall.EINVAL
	}
	var found survey
	if l.isStill(r.Dir) {
		err := l.db.View(kv.TrustingClocks(l.ctx), l.partition, func(tx kv.Tx) error {
			found = surveyFor(tx, r)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	lent := l.shelve(ctx, r, found)
	for _, unmarked := range lent {
		if unmarked != nil {
			unmarked.by = anybody // so that the next mount, whose path waits for this call, waits for no commit
		}
	}
	if _, claimed := lent[CompleteKey(ShelfKey(r.Dir))]; !claimed || !found.complete {
		return l.read(lent, nil)
	}
	return l.read(lent, func(tx kv.Tx) bool {
		return !slices.ContainsFunc(tx.Scan(schema.Entries.Of(r.Dir), r.Most+1), func(entry kv.Pair) bool {
			_, isLent := lent[entry.Key]
			return !isLent
		})
	})
}

func (l *ledger) isStill(dir paddock.Inode) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.restless.age(now, restlessTime)
	k := schema.ChangeTimeKey(dir)
	return now.Sub(l.began) > settleTime && !l.changed.asOf(now).has(k) && !l.restless.has(k) && !l.churns(k)
}

// A survey is the keys that a request is for.
type survey struct {
	keys []kv.Key
	// complete says that they include every entry, and that the request asks to be told so.
	complete bool
	// times says that the directory lies still, and that the request asks for its counters.
	times bool
}

func surveyFor(tx kv.Tx, r *ShelfRequest) (found survey) {
	if r.StillFor > 0 && time.Since(lastChange(tx, r.Dir)) < r.StillFor {
		return found
	}
	all := schema.Entries.Of(r.Dir)
	found.times = r.Times
	rows := schema.Scan[schema.Entry](tx, all, r.Most+1)
	switch {
	case len(rows) <= r.Most:
		found.complete = r.Complete
	case r.From == "":
		return found
	default:
		rows = schema.Scan[schema.Entry](tx, kv.Range{From: schema.EntryKey(r.Dir, r.From), To: all.To}, r.Most)
	}
	for _, row := range rows {
		found.keys = append(found.keys, row.Key)
		if row.Record.Type != syscall.S_IFDIR {
			found.keys = append(found.keys, schema.InodeKey(row.Record.Inode))
		}
	}
	return found
}

func lastChange(tx kv.Tx, dir paddock.Inode) time.Time {
	changed := kv.Counter(tx.Get(schema.ChangeTimeKey(dir)))
	if record := schema.Get[schema.Inode](tx, schema.InodeKey(dir)); record != nil {
		changed = max(changed, record.Ctime)
	}
	return time.Unix(0, changed)
}

// shelve makes the watch a holder of the directory's inode and, if anything was found, of its shelf.
func (l *ledger) shelve(ctx context.Context, r *ShelfRequest, found survey) lending {
	l.mu.Lock()
	defer l.mu.Unlock()
	w, own := l.find(ctx, r.Watch), ShelfKey(r.Dir)
	if w == nil {
		return nil
	}
	lent := make(lending, len(found.keys)+3)
	for _, k := range keysOfDir(r.Dir) {
		if (found.times || schema.TableOf(k) == schema.Inodes) && l.lendable(k) {
			l.hold(w, k, lent)
		}
	}
	if len(found.keys) == 0 && !found.complete || !l.lendable(own) {
		return lent
	}
	loan := l.hold(w, own, lent)
	if loan.heads == nil {
		loan.heads = &shelf{dir: r.Dir, loan: loan, keys: map[kv.Key]struct{}{}}
	}
	l.put(loan.heads, found.keys, lent)
	if found.complete && l.lendable(CompleteKey(own)) {
		l.hold(w, CompleteKey(own), lent)
	}
	return lent
}

// put puts on the shelf those keys that are fit to be cached. A file with names in two directories stays on the shelf of the first.
func (l *ledger) put(s *shelf, keys []kv.Key, lent lending) {
	changed := l.changed.asOf(time.Now())
	for _, k := range keys {
		if changed.has(k) || !l.lendable(k) {
			continue
		}
		if loan := l.loanOf(k); loan.on == nil || loan.on == s {
			loan.on, s.keys[k] = s, struct{}{}
			lent.add(k, loan, anybody)
		}
	}
}

// recallShelved tells the holders of a shelf that one of its keys is to change. If that keeps happening,
// it has them give up the rest too, but nobody waits for that.
func (l *ledger) recallShelved(s *shelf, k kv.Key, owed map[*watch]uint64) {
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
func (l *ledger) distrust(k kv.Key) {
	l.restless.age(time.Now(), restlessTime)
	l.restless.young[k]++
}

// unshelve is for a key that no holder of its shelf has any more.
func (l *ledger) unshelve(k kv.Key) {
	if loan := l.loans[k]; loan.on != nil {
		delete(loan.on.keys, k)
		loan.on, l.returned[k] = nil, struct{}{}
	}
}
