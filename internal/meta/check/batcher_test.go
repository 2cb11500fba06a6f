package check

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
	"github.com/paddockfs/paddock/internal/meta/arena"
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

func TestAProofOfVeryManyPiecesTakesItsTurnAmongTheLongOnes(t *testing.T) {
	storetest.Bubble(t, func(t *testing.T) {
		s := storetest.Start(t, 2)
		pieces := map[paddock.ArenaID]uint64{1: 1000, 2: longProofPieces + 5000}
		for id, count := range pieces {
			for first := uint64(0); first < count; first += 1000 {
				err := s.Update(t.Context(), 1, func(tx kv.Tx) error {
					for i := first; i < min(first+1000, count); i++ {
						schema.Put(tx, schema.OwnerKey(1, id, 10*i), &schema.Owner{Length: 10, Live: 10})
					}
					return nil
				})
				if err != nil {
					t.Fatal(err)
				}
			}
		}
		for id, count := range pieces {
			turns := 0
			batches, err := NewRescuer(s, nil).ownersIn(t.Context(), arena.Proof{Arena: id, AwaitLongTurn: func() error {
				turns++
				time.Sleep(10 * blockPatience) // which is no silence of the partition's
				return nil
			}})
			if err != nil || turns != int(id-1) || uint64(len(batches)) != (count+tinyPiecesPerRescue-1)/tinyPiecesPerRescue {
				t.Errorf("%d pieces waited for %d turns, and gave %d batches and %v", count, turns, len(batches), err)
			}
		}
	})
}
