package grant

import (
	"context"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	// maxCovers bounds the inodes in all the holdings of one partition.
	maxCovers = 1 << 20
	// holdPatience is how long a request waits for its directory to have no change under way.
	holdPatience = 50 * time.Millisecond
)

// A holding is a directory that is granted to its only writer: its record, its counters, all its entries, and the records of its files.
//
// It is one loan, of its HoldingKey, and a change to any of those keys recalls that. The exception is a change for
// which the holder has said that it is api.Busy. That passes the gate, and its reply brings the keys' new values.
// So a mount that fills a directory asks no server before each create, rename or unlink, and no reader ever waits for it.
//
// Only the HoldingKey is marked, with its watch. A held file has a name in the directory, so a new leader finds the rest there.
type holding struct {
	id     api.HoldingID
	dir    paddock.Inode
	holder *watch
	files  map[paddock.Inode]struct{}
	// spoilt says that the holder may have missed news.
	spoilt bool
}

// A cover says which holding has the keys of an inode, and the number of the last news that had any.
type cover struct {
	*holding
	number uint64
}

// holdings is a ledger's record of them. The ledger's lock guards it.
type holdings struct {
	byDir  map[paddock.Inode]*holding
	covers map[paddock.Inode]cover
	passes map[uint64]*Pass // by origin
	news   uint64
	// inherited has the keys of an earlier leader's holdings, for each inode that they may have. Those let no change pass.
	inherited map[paddock.Inode][]kv.Key
}

func newHoldings() holdings {
	return holdings{byDir: map[paddock.Inode]*holding{}, covers: map[paddock.Inode]cover{}, passes: map[uint64]*Pass{}}
}

// HoldingKey stands for a directory's holding. No entry has that name.
func HoldingKey(dir paddock.Inode) kv.Key { return schema.EntryKey(dir, "/") }

// InodeOf returns the inode that a cacheable key belongs to.
func InodeOf(k kv.Key) paddock.Inode { return schema.Number[paddock.Inode](k, 0) }

func keysOfDir(dir paddock.Inode) []kv.Key {
	return []kv.Key{schema.InodeKey(dir), schema.ChangeTimeKey(dir), schema.SubdirectoriesKey(dir)}
}

// Unseen is the origin of a transaction that changes nothing of what stat(2) or a look-up says. It recalls no holding, since those answer nothing else.
const Unseen = 2

// unguessable is never zero or Unseen, nor an origin that package reclaim uses.
func unguessable() uint64 { return rand.Uint64()>>1 | 1 }

func (hs *holdings) add(h *holding) {
	h.files = map[paddock.Inode]struct{}{}
	hs.byDir[h.dir], hs.covers[h.dir] = h, cover{holding: h}
}

// holdDir covers the keys first and reads them after, as fetch does.
func (l *ledger) holdDir(ctx context.Context, r *HoldRequest) (*HoldReply, error) {
	h, lent := l.beginHolding(ctx, r)
	if h == nil {
		return &HoldReply{}, nil
	}
	var rows []kv.Pair
	var updates []api.Update
	fetched, err := l.read(lent, func(tx kv.Tx) bool {
		rows, updates = tx.Scan(schema.Entries.Of(r.Dir), MaxShelf+1), nil
		for _, k := range keysOfDir(r.Dir) {
			updates = append(updates, api.Update{Holding: h.id, Key: string(k), Value: tx.Get(k)})
		}
		record := schema.Get[schema.Inode](tx, schema.InodeKey(r.Dir))
		return len(rows) <= MaxShelf && record != nil && record.IsDir()
	})
	pass := &Pass{ledger: l, dir: h, busy: map[paddock.Inode]*holding{r.Dir: h}}
	if err != nil || !fetched.Complete {
		pass.spoil()
		return &HoldReply{}, err
	}
	for _, row := range rows {
		updates = append(updates, api.Update{Holding: h.id, Key: string(row.Key), Value: row.Value})
		if entry := schema.Decoded[schema.Entry](row.Value); entry != nil && entry.Type != syscall.S_IFDIR && entry.Inode.Partition() == l.partition {
			pass.changed = append(pass.changed, schema.InodeKey(entry.Inode))
		}
	}
	news := pass.End()
	if news == nil {
		return &HoldReply{}, nil
	}
	news.Updates = append(news.Updates, updates...)
	return &HoldReply{Holding: h.id, News: *news}, nil
}

// beginHolding waits a moment for changes to the directory to end, as its mkdir does after it has been answered.
// Each change to an entry counts as one to the ChangeTime key.
func (l *ledger) beginHolding(ctx context.Context, r *HoldRequest) (*holding, lending) {
	late := time.After(holdPatience)
	l.gate.waiters.Add(1)
	defer l.gate.waiters.Add(-1)
	l.mu.Lock()
	for keys := keysOfDir(r.Dir); !l.gate.claim(tokenOf(keys[0]), keys...); {
		left := l.gate.left.next()
		l.mu.Unlock()
		select {
		case <-left:
		case <-late:
			return nil, nil
		}
		l.mu.Lock()
	}
	defer l.mu.Unlock()
	w, own := l.find(ctx, r.Watch), HoldingKey(r.Dir)
	_, covered := l.dirs.covers[r.Dir]
	if w == nil || covered || l.dirs.inherited[r.Dir] != nil || l.loans[own] != nil || !l.lendable(own) || len(l.dirs.covers) >= maxCovers {
		return nil, nil
	}
	h, lent := &holding{id: api.HoldingID(unguessable()), dir: r.Dir, holder: w}, lending{}
	l.dirs.add(h)
	l.hold(w, own, lent)
	return h, lent
}

// inheritHoldings follows inherit. No cacheable key changes meanwhile.
func (l *ledger) inheritHoldings() error {
	return l.db.View(l.ctx, l.partition, func(tx kv.Tx) error {
		l.dirs.inherited = map[paddock.Inode][]kv.Key{}
		for k := range l.loans {
			if !IsHoldingKey(k) {
				continue
			}
			dir := InodeOf(k)
			l.dirs.inherited[dir] = append(l.dirs.inherited[dir], k)
			kv.ScanAll(tx, schema.Entries.Of(dir), func(_ kv.Key, value []byte) {
				if entry := schema.Decoded[schema.Entry](value); entry != nil && entry.Type != syscall.S_IFDIR {
					l.dirs.inherited[entry.Inode] = append(l.dirs.inherited[entry.Inode], k)
				}
			})
		}
		return nil
	})
}

// IsHoldingKey reports whether k is a HoldingKey.
func IsHoldingKey(k kv.Key) bool {
	return len(k) == holdingKeyBytes && k == HoldingKey(InodeOf(k))
}

var holdingKeyBytes = len(HoldingKey(paddock.Root))

// tidyHoldings forgets those that have been given back.
func (l *ledger) tidyHoldings() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for dir, h := range l.dirs.byDir {
		if l.isOut(HoldingKey(dir)) {
			continue
		}
		for file := range h.files {
			delete(l.dirs.covers, file)
		}
		delete(l.dirs.covers, dir)
		delete(l.dirs.byDir, dir)
	}
	for inode, keys := range l.dirs.inherited {
		if !slices.ContainsFunc(keys, l.isOut) {
			delete(l.dirs.inherited, inode)
		}
	}
}

// isOut reports whether any mount may hold the key.
func (l *ledger) isOut(k kv.Key) bool {
	loan := l.loans[k]
	return loan != nil && (loan.inherited || len(loan.holders) > 0)
}

// holdingsSpoiltBy notes the keys in the origin's Pass, if that has them pass. It needs the lock. No holding can come to cover a key that has entered.
func (l *ledger) holdingsSpoiltBy(keys []kv.Key, origin uint64) (spoilt []kv.Key) {
	pass := l.dirs.passes[origin]
	for _, k := range keys {
		inode := InodeOf(k)
		c, covered := l.dirs.covers[inode]
		switch {
		case pass != nil && pass.lets(c.holding, inode), pass != nil && !covered && pass.dir != nil && schema.TableOf(k) == schema.Inodes:
			pass.changed = append(pass.changed, k)
		case covered:
			spoilt = append(spoilt, HoldingKey(c.dir))
		}
		for _, own := range l.dirs.inherited[inode] {
			if l.isOut(own) {
				spoilt = append(spoilt, own)
			}
		}
	}
	slices.Sort(spoilt)
	return slices.Compact(spoilt)
}
