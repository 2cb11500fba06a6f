package namespace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestCutsLeaveEveryByteThatTheyDoNotCover(t *testing.T) {
	const size = 64
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(most int) (spans []schema.Span) {
		for range 1 + random.IntN(most) {
			from := random.Uint64N(size)
			spans = append(spans, schema.Span{From: from, To: from + 1 + random.Uint64N(size/3)})
		}
		return spans
	}
	has := func(spans []schema.Span, offset uint64) bool {
		return slices.ContainsFunc(spans, func(s schema.Span) bool { return s.From <= offset && offset < s.To })
	}
	for range 2000 {
		spans, cuts := draw(4), draw(6)
		exact, bounded := spansWithout(spans, cuts, size), spansWithout(spans, cuts, 0)
		for offset := range uint64(2 * size) {
			if want := has(spans, offset) && !has(cuts, offset); has(exact, offset) != want || want && !has(bounded, offset) || len(bounded) > len(spans) {
				t.Fatalf("%v without %v gave %v, or %v with no room", spans, cuts, exact, bounded)
			}
		}
	}
}
