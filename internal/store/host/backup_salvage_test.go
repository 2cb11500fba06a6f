package host

import "testing"

func copyOf(name string, runs ...position) survivor {
	return survivor{name, &endings{Name: name, Last: runs[len(runs)-1:], Runs: [][]position{runs}}}
}

func TestTheLatestCopyHasEveryEntryThatIsKnownToBeCommitted(t *testing.T) {
	for want, survivors := range map[string][]survivor{
		"committed": {copyOf("later term", position{4, 1}, position{5, 3}), copyOf("committed", position{5, 2})},
		"longer":    {copyOf("committed", position{5, 2}), copyOf("longer", position{4, 1}, position{7, 2}, position{8, 4})},
		"first":     {copyOf("first", position{4, 1}, position{5, 2}), copyOf("second", position{5, 2})},
	} {
		if got := latestHolder(survivors, 0); got != want {
			t.Errorf("chose %q, want %q", got, want)
		}
	}
}
