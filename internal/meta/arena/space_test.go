package arena

import (
	"fmt"
	"testing"
)

func TestUsableRoomNeedsAPartnerInAnotherDomain(t *testing.T) {
	for _, test := range []struct {
		domains [][]uint64
		copies  int
		want    uint64
	}{
		{nil, 2, 0},
		{[][]uint64{{0}, {0}, {1000}}, 2, 0},
		{[][]uint64{{30}, {30}, {1000}}, 2, 60},
		{[][]uint64{{30}, {30}, {1000}}, 1, 1060},
		{[][]uint64{{30}, {30}, {30}}, 2, 45},
		{[][]uint64{{500, 500}, {30}}, 2, 30},
		{[][]uint64{{10}, {20}, {900}, {1000}}, 3, 30},
		{[][]uint64{{900}, {1000}}, 3, 0},
	} {
		var fleet []member
		for domain, servers := range test.domains {
			for _, free := range servers {
				var m member
				m.record.Domain, m.said.FreeBytes = fmt.Sprint(domain), free
				fleet = append(fleet, m)
			}
		}
		if got := usableBytes(fleet, test.copies, member.unfilled); got != test.want {
			t.Errorf("%d copies on %v: got %d, want %d", test.copies, test.domains, got, test.want)
		}
	}
}
