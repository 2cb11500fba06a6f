package reclaim

import (
	"testing"

	"github.com/paddockfs/paddock/internal/meta/arena"
)

func TestNoMinorityOfClocksExpiresTheTrash(t *testing.T) {
	for _, test := range []struct {
		clocks []int64
		want   int64
	}{
		{[]int64{5}, 5},
		{[]int64{900, 5}, 5},
		{[]int64{900, 5, 6}, 6},
		{[]int64{900, 0, 6}, 6},
		{[]int64{900, 0, 0}, 0},
		{[]int64{900, 901, 5, 6}, 6},
		{[]int64{900, 901, 0, 0, 6}, 6},
	} {
		if got, err := reachedByMost(test.clocks); got != test.want || (err == nil) != (got != 0) {
			t.Errorf("%v: got %d and error %v, want %d", test.clocks, got, err, test.want)
		}
	}
}

func TestOnlyALastingShortageThatDeletesWouldEaseCostsTheTrash(t *testing.T) {
	full, roomy := arena.Usage{LiveBytes: 9000, FreeBytes: 1000}, arena.Usage{LiveBytes: 9000, FreeBytes: 9000}
	for name, test := range map[string]struct {
		account               arena.Account
		readings, moves, want uint64
	}{
		"full":               {arena.Account{Present: full, AtBest: full}, shortReadings, 0, 500},
		"briefly full":       {arena.Account{Present: full, AtBest: full}, shortReadings - 1, 0, 0},
		"pinned":             {arena.Account{Present: full, AtBest: full, IsPinned: true, IsRefusing: true}, 100, 0, 0},
		"being repacked":     {arena.Account{Present: full, AtBest: full}, 100, 300, 0},
		"servers are absent": {arena.Account{Present: full, AtBest: roomy}, 100, 0, 0},
		"writers fail":       {arena.Account{Present: full, AtBest: roomy, IsRefusing: true}, shortReadings, 0, 500},
	} {
		var short shortage
		var got uint64
		test.account.Copies = 2
		for i := range test.readings {
			got, _ = short.note(&test.account, i*test.moves)
		}
		if got != test.want {
			t.Errorf("%s: %d bytes are to go, want %d", name, got, test.want)
		}
	}
}

func TestWhatWasDeletedInOneMomentIsGivenUpInSmallParts(t *testing.T) {
	const entries, wanted = 3 * entriesPerMerge, entriesPerMerge / 2
	var s scale
	for i := range int64(entries) {
		s.add(TrashAge{Through: 1 + i*7919%entries, Entries: 1, Bytes: 1})
	}
	var sum TrashSummary
	sum.add(s.ages())
	if through, _ := sum.oldest(wanted, func(a TrashAge) uint64 { return a.Bytes }); through < wanted || through > wanted+entries/100 || len(sum.Ages) > 4*agesPerTrash {
		t.Errorf("%d entries go for %d, out of %d ages", through, wanted, len(sum.Ages))
	}
}
