package mount

import (
	"testing"
	"time"
)

func TestAListingLeavesOutOnlyNamesThatWereAbsentAfterItBegan(t *testing.T) {
	var ls listings
	began := time.Now()
	ls.open(7)
	ls.missed(7, "before", began.Add(-time.Second))
	ls.missed(7, "after", began.Add(time.Second))
	ls.missed(8, "elsewhere", began.Add(time.Second))
	for _, name := range []string{"before", "after", "elsewhere", "never"} {
		if got := ls.cameAfter(7, name, began); got != (name == "after") {
			t.Errorf("%s is left out: %v", name, got)
		}
	}
	if ls.close(7); ls.absences != 0 || len(ls.byDir) != 0 {
		t.Errorf("%d names in %d directories are still kept", ls.absences, len(ls.byDir))
	}
}
