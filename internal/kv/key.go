// Package kv has the keys and transactions of the metadata store, without the store.
// Rules are written against it, so that a mount can run them without linking Raft or Pebble.
package kv

import "github.com/paddockfs/paddock"

// A Key names a value. Its first two bytes are its partition, big-endian. Keys
// whose third byte is zero are the store's own.
type Key string

// Partition returns the partition that holds the key.
func (k Key) Partition() paddock.Partition {
	return paddock.Partition(k[0])<<8 | paddock.Partition(k[1])
}

// A Range is the keys from From up to, but not including, To. It lies within one partition.
type Range struct{ From, To Key }

// Only returns the range that has k and no other key.
func Only(k Key) Range { return Range{k, k + "\x00"} }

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
