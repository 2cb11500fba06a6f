package reclaim

import "testing"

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
