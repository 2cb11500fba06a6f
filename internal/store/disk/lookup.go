package disk

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// Much of a point read goes into making an iterator, and opening a table on each level. So iterators are kept between reads.

const (
	// iteratorLife bounds how long a kept iterator keeps replaced tables on the disk.
	iteratorLife = 100 * time.Millisecond
	// Keys that share their first nearBytes, which are a partition and a kind of record, are mostly in the same tables.
	nearBytes = 3
)

// keptIterators read the state's tables, and not its memtables.
//
// Invariant: an iterator is used only in the age that was read before it was made. An age ends whenever the tables have gained
// writes, and before a reader can depend on that. So a kept iterator finds what a new one would. A compaction changes no answer.
type keptIterators struct {
	age   atomic.Uint64
	idle  [64]idleIterators
	isDue atomic.Bool // to be closed
}

type idleIterators struct {
	mu   sync.Mutex
	list []keptIterator
	_    [32]byte // to the end of a cache line
}

type keptIterator struct {
	*pebble.Iterator
	age uint64
}

// Lookup is Get for the state. It searches no memtable for a key that none has. The disk must be held.
func (d *Disk) Lookup(key []byte) (value []byte, err error) {
	if d.unflushed.mayHave(key) {
		return Get(d.State, key)
	}
	idle := &d.kept.idle[xxhash.Sum64(key[:min(len(key), nearBytes)])%uint64(len(d.kept.idle))]
	iter, err := d.takeIterator(idle)
	if err != nil {
		return nil, err
	}
	if iter.SeekPrefixGE(key) {
		value = bytes.Clone(iter.Value())
	}
	if iter.Error() != nil || !idle.keep(iter, &d.kept.age) {
		err = iter.Close()
	}
	return value, err
}

func (d *Disk) takeIterator(idle *idleIterators) (iter keptIterator, err error) {
	age := d.kept.age.Load()
	idle.mu.Lock()
	if last := len(idle.list) - 1; last >= 0 {
		iter, idle.list = idle.list[last], idle.list[:last]
	}
	idle.mu.Unlock()
	if iter.Iterator != nil {
		if iter.age >= age {
			return iter, nil
		}
		iter.Close() // it has had no error
	}
	if !d.kept.isDue.Swap(true) {
		time.AfterFunc(iteratorLife, func() {
			if d.Hold() == nil {
				defer d.Release()
				d.kept.close()
			}
		})
	}
	iter.Iterator, err = d.State.NewIter(&pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: true})
	return keptIterator{iter.Iterator, age}, err
}

// keep refuses an iterator whose age is over, since close may have passed already.
func (idle *idleIterators) keep(iter keptIterator, age *atomic.Uint64) (isKept bool) {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	if isKept = iter.age == age.Load(); isKept {
		idle.list = append(idle.list, iter)
	}
	return isKept
}

// close ends the age, and closes the idle iterators. The others are closed by their readers.
func (k *keptIterators) close() {
	k.isDue.Store(false)
	k.age.Add(1)
	for i := range k.idle {
		idle := &k.idle[i]
		idle.mu.Lock()
		list := idle.list
		idle.list = nil
		idle.mu.Unlock()
		for _, iter := range list {
			iter.Close()
		}
	}
}

// noteFlush is called once reads see the new tables. The age must end before the filters stop sending their keys to the memtables.
func (d *Disk) noteFlush(info pebble.FlushInfo) {
	d.kept.age.Add(1)
	d.unflushed.noteFlush(info)
}
