package store

import "github.com/paddockfs/paddock"

// A Key names a value. Its first two bytes are its partition, big-endian. Keys
// whose third byte is zero are the store's own.
type Key string

// Partition returns the partition that holds the key.
func (k Key) Partition() paddock.Partition {
	return paddock.Partition(k[0])<<8 | paddock.Partition(k[1])
}

// tableAt is the byte of one of the store's own keys that names its table.
const tableAt = 3

// ownKey returns one of the store's own keys.
func ownKey(p paddock.Partition, table byte, rest ...byte) Key {
	return Key(append([]byte{byte(p >> 8), byte(p), 0, table}, rest...))
}

// The store's own tables. Package host has 'a'.
const (
	preparedTable = 'p' // a part that is prepared here, by txID
	decidedTable  = 'd' // a decision, by txID
	rosterTable   = 'r' // the roster, in the control partition
)

// A Range is the keys from From up to, but not including, To. It lies within one partition.
type Range struct{ From, To Key }

// Prefix returns the range of keys that begin with k.
func Prefix(k Key) Range {
	end := []byte(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Range{k, Key(end)}
}

// After returns the part of r that follows k.
func (r Range) After(k Key) Range { return Range{max(r.From, k+"\x00"), r.To} }

// Contains reports whether k lies in r.
func (r Range) Contains(k Key) bool { return r.From <= k && k < r.To }

// A Pair is a key and its value.
type Pair struct {
	Key   Key
	Value []byte
}

// A Tx is a transaction being put together. Every read becomes one of its
// compares, and nothing changes unless they all still hold when it commits.
// Reads see the transaction's own puts and deletes.
//
// A read that fails returns nothing and dooms the transaction: whatever its
// function then returns is ignored. Rules therefore need no error checks on
// reads, and must act on what they read only after Update or View returns nil.
type Tx interface {
	// Get returns k's value, or nil if it is absent. The value must not be changed.
	Get(k Key) []byte
	// Scan returns the first pairs of r in order, limit at most. It compares the
	// part of r that it covered, so an empty result compares that r is empty.
	Scan(r Range, limit int) []Pair

	// Put sets k's value, which must not be empty.
	Put(k Key, value []byte)
	Delete(k Key)
	// Add and Max change a counter without reading it, so they conflict with no
	// other Add or Max, and Get does not see them. An absent counter is zero, and Add
	// deletes one that reaches zero. Changes to one key take effect in the order made.
	Add(k Key, delta int64)
	Max(k Key, value int64)
	// MaxTime is Max for a Unix time in nanoseconds. It also replaces one that lies in the future, as a clock that was fast leaves it.
	MaxTime(k Key, now int64)

	// Fail dooms the transaction with err.
	Fail(err error)
}
