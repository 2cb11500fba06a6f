package kv

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// A Filter is a Bloom filter of keys, which goroutines may share. All of a key's bits are in one word, so each costs one miss of the processor's cache.
type Filter []atomic.Uint64

// NewFilter returns one that errs about once in 200 times when it has so many keys.
func NewFilter(keys int) Filter { return make(Filter, keys/4) }

func (f Filter) place(k Key) (*atomic.Uint64, uint64) {
	hash := xxhash.Sum64String(string(k))
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// Add reports whether the filter lacked k.
func (f Filter) Add(k Key) (isNew bool) {
	word, bits := f.place(k)
	return word.Load()&bits != bits && word.Or(bits)&bits != bits
}

// MayHave is true of every key that has been added. A nil Filter has none.
func (f Filter) MayHave(k Key) bool {
	if f == nil {
		return false
	}
	word, bits := f.place(k)
	return word.Load()&bits == bits
}
