package schema

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Usage Charge Quota
//msgp:ignore UsageKey QuotaState

// A Usage is what some inodes take, or a change in that. See fs/namespace/sizes.go.
type Usage struct {
	// Bytes are those that have been written or reserved. Holes and further copies do not count.
	Bytes int64
	// Files are the regular ones. Others are the directories, symbolic links and special nodes.
	Files, Others int64
}

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage {
	return Usage{u.Bytes + v.Bytes, u.Files + v.Files, u.Others + v.Others}
}

// Minus returns the difference.
func (u Usage) Minus(v Usage) Usage { return u.Plus(v.Negated()) }

// Negated returns what cancels u.
func (u Usage) Negated() Usage { return Usage{-u.Bytes, -u.Files, -u.Others} }

// Inodes is what a quota's limit on files applies to.
func (u Usage) Inodes() int64 { return u.Files + u.Others }

// A Charge is what an inode has added to a directory's usage. The zero Charge has added nothing.
type Charge struct {
	Dir    paddock.Inode
	Bytes  uint64
	IsFile bool
}

// Usage returns the amount.
func (c Charge) Usage() Usage {
	switch {
	case c.Dir == 0:
		return Usage{}
	case c.IsFile:
		return Usage{Bytes: int64(c.Bytes), Files: 1}
	}
	return Usage{Others: 1}
}

// A UsageKey names a stored Usage. That is three counters, so that additions to it do not conflict.
type UsageKey kv.Key

// The last byte of a counter's key says which field it is.
const (
	bytesField, filesField, othersField = "b", "f", "o"
)

// PendingKey names the changes that p has made to dir's usage, and that are not yet in dir's total.
func PendingKey(p paddock.Partition, dir paddock.Inode) UsageKey {
	return UsageKey(PendingUsage.key(p, "", uint64(dir)))
}

// TotalKey names the usage of all that is beneath dir. It lies with the parent, so that one scan compares a directory's children.
// The root's parent is 0.
func TotalKey(parent, dir paddock.Inode) UsageKey {
	return UsageKey(TotalUsage.key(parent.Partition(), "", uint64(parent), uint64(dir)))
}

// Add changes the counters that u has a change for.
func (k UsageKey) Add(tx kv.Tx, u Usage) {
	add := func(field kv.Key, delta int64) {
		if delta != 0 {
			tx.Add(kv.Key(k)+field, delta)
		}
	}
	add(bytesField, u.Bytes)
	add(filesField, u.Files)
	add(othersField, u.Others)
}

// Bytes is the key of that counter alone.
func (k UsageKey) Bytes() kv.Key { return kv.Key(k) + bytesField }

// Get reads the counters, and compares them.
func (k UsageKey) Get(tx kv.Tx) Usage { return k.read(tx.Get) }

// Peek is Get without the compares.
func (k UsageKey) Peek(tx kv.Tx) Usage {
	return k.read(func(counter kv.Key) []byte { return kv.Peek(tx, counter) })
}

func (k UsageKey) read(get func(kv.Key) []byte) Usage {
	counter := func(field kv.Key) int64 { return kv.Counter(get(kv.Key(k) + field)) }
	return Usage{counter(bytesField), counter(filesField), counter(othersField)}
}

// UsageIn returns the part of a Usage that one of its counters has. A row whose key names no field has none.
func UsageIn(k kv.Key, value []byte) (u Usage) {
	numbers := 1
	if TableOf(k) == TotalUsage {
		numbers = 2
	}
	switch k[min(len(k), fieldsStart+8*numbers):] {
	case bytesField:
		u.Bytes = kv.Counter(value)
	case filesField:
		u.Files = kv.Counter(value)
	case othersField:
		u.Others = kv.Counter(value)
	}
	return u
}

// ChargedBelow is a number. Each of a partition's inodes that has a lower one has been charged, even if a format before 6 stored it.
const ChargedBelow Counter = "charged below"

// AllCharged is the last value of ChargedBelow.
const AllCharged = -1

// A Quota limits the usage beneath a directory. Zero is no limit.
type Quota struct {
	Bytes uint64
	// Files limits the inodes of every type.
	Files uint64
}

// A QuotaState is what the partitions are told of a quota. Zero says that there is none.
type QuotaState int64

// A QuotaState is made of these bits.
const (
	HasQuota QuotaState = 1 << iota
	BytesFull
	FilesFull
	// Full is both.
	Full = BytesFull | FilesFull
)

// StateAt returns the state of a quota, which may be nil, at some usage.
func (q *Quota) StateAt(used Usage) (state QuotaState) {
	if q == nil {
		return 0
	}
	if q.Bytes > 0 && used.Bytes >= int64(q.Bytes) {
		state |= BytesFull
	}
	if q.Files > 0 && used.Inodes() >= int64(q.Files) {
		state |= FilesFull
	}
	return state | HasQuota
}

// QuotaStateKey names p's copy of the state of dir's quota. The original is the one in dir's own partition.
func QuotaStateKey(p paddock.Partition, dir paddock.Inode) kv.Key {
	return QuotaStates.key(p, "", uint64(dir))
}
