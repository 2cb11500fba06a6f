package arena

import (
	"fmt"
	"testing"
)

func TestAbsentServersAndPinnedRoomAreNotFullDisks(t *testing.T) {
	server := func(used, pinned, free uint64) (m member) {
		m.up, m.tidied, m.said.Boot, m.record.Boot = true, true, 1, 1
		m.said.UsedBytes, m.said.PinnedBytes, m.said.FreeBytes = used, pinned, free
		return m
	}
	full, pinned, lost, returned := server(900, 0, 100), server(600, 300, 100), server(0, 0, 9000), server(900, 0, 100)
	lost.up, lost.overdue, returned.tidied = false, true, false
	for name, test := range map[string]struct {
		fleet           []member
		present, atBest bool
	}{
		"full":            {[]member{full, full}, true, true},
		"unheard":         {[]member{full, full, {}, {}}, true, false},
		"lost":            {[]member{full, full, lost, lost}, true, false},
		"too few are up":  {[]member{full, lost}, false, false},
		"pinned":          {[]member{pinned, pinned}, true, false},
		"with old copies": {[]member{full, full, returned}, true, false},
	} {
		for i := range test.fleet {
			test.fleet[i].record.Domain = fmt.Sprint(i)
		}
		if got := accountOf(test.fleet, 2); got.Present.Above(85) > 0 != test.present || got.AtBest.Above(85) > 0 != test.atBest {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
