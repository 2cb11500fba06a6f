package witness

import (
	"slices"
	"testing"
)

func TestARestoreThatWasUndoneCondemnsNobody(t *testing.T) {
	t.Parallel()
	// All go back from 200 to 100 at the time 300. At 400, a, b and c go back to 200. At 500, b and c go back to 100.
	first := []gap{{"a", 100, 300}, {"b", 100, 300}, {"c", 100, 300}, {"d", 100, 300}, {"e", 100, 300}}
	second := slices.Concat(first, []gap{{"a", 200, 401}, {"b", 200, 400}, {"c", 200, 400}})
	third := slices.Concat(second, []gap{{"b", 100, 500}, {"c", 100, 500}})
	restored := map[string]uint64{"a": 410, "b": 410, "c": 410, "d": 200, "e": 200}
	for name, test := range map[string]struct {
		self      string
		marks     map[string]uint64
		gaps      []gap
		abandoned bool
	}{
		"in the second restore":  {"a", restored, second, false},
		"left out of the second": {"d", map[string]uint64{"a": 310, "b": 310, "c": 310, "e": 310}, second, true},
		"alone on the later one": {"a", map[string]uint64{"b": 200, "c": 200, "d": 200, "e": 200}, first, true},
		"left out of the third":  {"a", restored, third, true},
	} {
		if got := (&testimony{Marks: test.marks}).isAbandoned(test.self, mergeGaps(test.gaps, nil)); got != test.abandoned {
			t.Errorf("%s: abandoned is %v", name, got)
		}
	}
}
