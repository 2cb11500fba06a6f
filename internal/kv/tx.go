package kv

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

	// Put sets k's value, which must not be empty. It keeps no reference to the bytes.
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

// A Prefetcher is a Tx that can read many keys at once.
type Prefetcher interface {
	Prefetch(keys []Key)
}

// Prefetch is for keys that the transaction is about to Get, so that their round trips overlap. It may compare them.
func Prefetch(tx Tx, keys []Key) {
	if prefetcher, ok := tx.(Prefetcher); ok {
		prefetcher.Prefetch(keys)
	}
}

// A Peeker is a Tx that can read a key without comparing it.
type Peeker interface {
	Peek(k Key) []byte
}

// Peek is Get for a value that need only be recent, so that a change to it should not spoil the transaction.
func Peek(tx Tx, k Key) []byte {
	if peeker, ok := tx.(Peeker); ok {
		return peeker.Peek(k)
	}
	return tx.Get(k)
}

// A Weigher is a Tx that knows about how many bytes it has read and written so far, with the history that snapshots need. No row is weightless.
type Weigher interface{ Weight() int }

// Weight returns zero for a Tx that is no Weigher.
func Weight(tx Tx) int {
	if weigher, ok := tx.(Weigher); ok {
		return weigher.Weight()
	}
	return 0
}

// A RangePeeker is a Tx that can scan without comparing.
type RangePeeker interface {
	PeekRange(r Range, limit int) []Pair
}

// PeekRange is Peek for a Scan.
func PeekRange(tx Tx, r Range, limit int) []Pair {
	if peeker, ok := tx.(RangePeeker); ok {
		return peeker.PeekRange(r, limit)
	}
	return tx.Scan(r, limit)
}
