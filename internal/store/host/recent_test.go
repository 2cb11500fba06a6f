package host

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

// The smaller tables overflow their buckets, their rings and their bytes all the time, and many keys share a tag.
func TestARecentWriteIsTheLastOneOrUnknown(t *testing.T) {
	for _, maxBytes := range []int{0, 4 << 10, 128 << 10, 8 << 20} {
		random, recent, last := rand.New(rand.NewPCG(1, 2)), newRecentWrites(maxBytes), map[string][]byte{}
		found, asked := 0, 0
		for range 300 {
			writes := make([]raftlog.KeyValue, 1+random.IntN(1<<random.IntN(11)))
			for i := range writes {
				w := &writes[i]
				if w.Key = fmt.Append(nil, random.IntN(3000)); random.IntN(4) > 0 {
					w.Value = bytes.Repeat(fmt.Append(nil, random.Int()), 1+random.IntN(8)+random.IntN(2000)/1999*4000)
				}
				last[string(w.Key)] = w.Value
			}
			recent.add(1, writes)
			for key, want := range last {
				value, known := recent.find(1, []byte(key))
				if asked++; known {
					found++
				}
				if known && (!bytes.Equal(value, want) || (value == nil) != (want == nil)) {
					t.Fatalf("within %d bytes, %s is %.40q and not %.40q", maxBytes, key, value, want)
				}
			}
			if pages := recent.last - recent.dropped; recent.bytes > maxBytes && pages > 1 {
				t.Fatalf("%d pages take %d bytes of %d", pages, recent.bytes, maxBytes)
			}
		}
		if found == 0 || maxBytes == 8<<20 && found < asked*99/100 {
			t.Errorf("within %d bytes, %d keys of %d were found", maxBytes, found, asked)
		}
	}
}

func TestARecentWriteIsNeverOlderThanOneThatWasAddedBeforeTheRead(t *testing.T) {
	const keys = 24
	recent := newRecentWrites(1 << 10)
	var appliers sync.WaitGroup
	for term := range uint64(3) {
		var added atomic.Uint64
		key := func(i uint64) []byte { return fmt.Append(nil, term, i%keys) }
		appliers.Go(func() {
			for i := uint64(keys); i < 20000; i++ {
				recent.add(term, []raftlog.KeyValue{{Key: key(i), Value: binary.BigEndian.AppendUint64(nil, i)}})
				added.Store(i)
			}
		})
		appliers.Go(func() {
			for range 20000 {
				i := added.Load()
				if value, known := recent.find(term, key(i)); known && (binary.BigEndian.Uint64(value) < i || binary.BigEndian.Uint64(value)%keys != i%keys) {
					t.Errorf("write %d had been added, and the read gave %x", i, value)
					return
				}
			}
		})
	}
	appliers.Wait()
}
