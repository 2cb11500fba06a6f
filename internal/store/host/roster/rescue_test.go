package roster

import "testing"

func TestAReplicaThatFitsOnlyOnceLeavesRoomForACompaction(t *testing.T) {
	const reserve = 35
	for _, test := range []struct {
		free, size int64
		fits       bool
	}{{96, 56, false}, {112, 56, true}, {81, 36, true}, {54, 20, false}, {55, 20, true}} {
		r := &Roster{Servers: []Server{{Name: "lost"}, {Name: "taker"}}, Placement: [][]ServerID{{1}}}
		room := &Room{Spare: map[string]int64{"taker": test.free - 2*reserve}, Slack: map[string]int64{"taker": reserve},
			Sizes: []int64{test.size}, Holders: [][]string{{"lost"}}}
		if fits := len(r.load(room).rescuers(0, []ServerID{2})) == 1; fits != test.fits {
			t.Errorf("a replica of %d fits in %d: %v", test.size, test.free, fits)
		}
	}
}
