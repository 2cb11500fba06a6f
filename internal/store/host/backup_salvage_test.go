package host

import (
	"testing"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
)

func copyOf(name string, runs ...raftlog.Position) survivor {
	return survivor{name, &endings{Name: name, Last: runs[len(runs)-1:], Runs: [][]raftlog.Position{runs}}}
}

func TestTheLatestCopyHasEveryEntryThatIsKnownToBeCommitted(t *testing.T) {
	for want, survivors := range map[string][]survivor{
		"committed": {copyOf("later term", raftlog.Position{Index: 4, Term: 1}, raftlog.Position{Index: 5, Term: 3}), copyOf("committed", raftlog.Position{Index: 5, Term: 2})},
		"longer":    {copyOf("committed", raftlog.Position{Index: 5, Term: 2}), copyOf("longer", raftlog.Position{Index: 4, Term: 1}, raftlog.Position{Index: 7, Term: 2}, raftlog.Position{Index: 8, Term: 4})},
		"first":     {copyOf("first", raftlog.Position{Index: 4, Term: 1}, raftlog.Position{Index: 5, Term: 2}), copyOf("second", raftlog.Position{Index: 5, Term: 2})},
	} {
		if got := latestHolder(survivors, 0); got != want {
			t.Errorf("chose %q, want %q", got, want)
		}
	}
}
