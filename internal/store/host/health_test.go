package host

import (
	"testing"

	"github.com/paddockfs/paddock/internal/store/host/roster"
)

func TestALeaderGivesWayOnlyToOneThatIsBetterOff(t *testing.T) {
	for name, c := range map[string]struct {
		own    ailment
		others []candidate
		want   roster.ServerID
	}{
		"a sound one stays":                   {sound, []candidate{{2, sound, true}}, 0},
		"a bad follower unseats nobody":       {missesFollower, []candidate{{2, sound, true}}, 0},
		"a slow one goes to a sound one":      {slow, []candidate{{2, slow, false}, {3, sound, false}}, 3},
		"a slow one stays among slow ones":    {slow, []candidate{{2, slow, false}, {3, missesLeader, false}}, 0},
		"a cut one goes to a slow one":        {missesLeader, []candidate{{2, missesLeader, false}, {3, slow, false}}, 3},
		"a hung one goes to the least ailing": {hung, []candidate{{2, stalled, false}, {3, slow, false}, {4, missesLeader, false}}, 3},
		"a hung one stays among hung ones":    {hung, []candidate{{2, hung, false}}, 0},
		"one on probation comes last":         {stalled, []candidate{{2, sound, false}, {3, sound, true}, {4, sound, true}}, 3},
		"but will do":                         {stalled, []candidate{{2, sound, false}}, 2},
		"there may be nobody":                 {hung, nil, 0},
	} {
		if got := successor(c.own, c.others); got != c.want {
			t.Errorf("%s: the lead goes to server %d, not %d", name, got, c.want)
		}
	}
}

func TestAReportOfLevelOneIsNeverTakenForBetterThanItIs(t *testing.T) {
	for want, r := range map[ailment]report{sound: {}, stalled: {Unwell: true}, hung: {Unwell: true, Hung: true}, slow: {Unwell: true, Ailment: uint8(slow), Level: 2}} {
		if got := r.ailment(); got != want || got.takesEntries() != (want <= slow) {
			t.Errorf("%+v is taken for ailment %d, not %d", r, got, want)
		}
	}
}

func TestACutFromALeaderIsKnownFromAReportOfEitherLevel(t *testing.T) {
	hearsOnlyFirst := func(id roster.ServerID) bool { return id == 1 }
	for _, c := range []struct {
		report report
		isCut  bool
	}{
		{report{Hears: 2}, true},
		{report{Hears: 1}, false},
		{report{Hears: 2, HeardLeaders: []uint16{1}, Level: 2}, false},
		{report{Hears: 2, HeardLeaders: []uint16{1, 2}, Level: 2}, true},
	} {
		if got := c.report.hearsLeaderBeyond(1, hearsOnlyFirst); got != c.isCut {
			t.Errorf("%+v shows a cut: %v", c.report, got)
		}
	}
}
