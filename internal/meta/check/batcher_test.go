package check

import (
	"slices"
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func TestAProofTakesManyTinyPiecesAtOnceAndFewLargeOnes(t *testing.T) {
	for length, want := range map[uint32]int{10: 256, 1024: 64, 1 << 18: 16} {
		var b batcher
		var keys []kv.Key
		for i := range uint64(600) {
			keys = append(keys, schema.OwnerKey(0, 1, i*uint64(length)))
			b.add(keys[i], schema.Encode(&schema.Owner{Length: length, Live: length}))
		}
		if len(b.batches[0]) != want || len(b.batches[1]) != want || !slices.Equal(slices.Concat(b.batches...), keys) {
			t.Errorf("pieces of %d bytes make %d batches, the first of %d", length, len(b.batches), len(b.batches[0]))
		}
	}
}
