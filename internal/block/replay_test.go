package block

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/paddockfs/paddock"
)

func TestAnIndexThatIsBuiltInSharesIsTheSame(t *testing.T) {
	for seed := range uint64(4) {
		random, placed := rand.New(rand.NewPCG(seed, 0)), uint32(0)
		var records []record
		for range 3 * replayShares * recordsPerBatch {
			arena, r := paddock.ArenaID(1+random.IntN(40)), rangeAt(random.Uint64N(3*chunkBytes), 1+random.IntN(10_000))
			switch n := random.IntN(10_000); {
			case n < 2:
				records = append(records, pinRecord(uint64(n)))
			case n < 20:
				records = append(records, record{kind: recordDrop, arena: arena}, tallyRecord(r.From), record{kind: recordPatrol, arena: arena})
			case n < 1000:
				placed++
				records = append(records, record{recordPlace, arena, uint32(r.From / chunkBytes), placed})
			case n < 3000:
				records = append(records, rangeRecord(recordBury, arena, r))
			default:
				records = append(records, rangeRecord(recordHold, arena, r), record{kind: recordSumsOf, arena: arena}, pieceSum{uint32(r.From), uint32(r.To), uint32(n)}.record())
			}
		}
		want, got := index{holdings: map[paddock.ArenaID]*holding{}}, index{holdings: map[paddock.ArenaID]*holding{}}
		source := func(apply func(record)) {
			for _, r := range records {
				apply(r)
			}
		}
		source(want.apply)
		got.applyAll(source)
		slices.Sort(want.withheld)
		if slices.Sort(got.withheld); !reflect.DeepEqual(got, want) {
			t.Errorf("with seed %d the indexes differ", seed)
		}
	}
}
