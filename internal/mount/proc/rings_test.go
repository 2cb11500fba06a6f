package proc

import (
	"fmt"
	"testing"
)

func TestARingMayReadUnlessAllItsRequestsWaitInPolls(t *testing.T) {
	ring := func(submitted, completed uint32, polls ...int) string {
		info := fmt.Sprintf("pos:\t0\nSqTail:\t%d\nCqTail:\t%d\nPollList:\n", submitted, completed)
		for _, op := range polls {
			info += fmt.Sprintf("  op=%d, task_works=0\n", op)
		}
		return info + "CqOverflowList:\n"
	}
	for name, c := range map[string]struct {
		first, second string
		want          bool
	}{
		"idle":                        {ring(7, 7), ring(7, 7), false},
		"locked":                      {"pos:\t0\n", "pos:\t0\n", true},
		"gone":                        {"", "", false},
		"a read":                      {ring(8, 7), ring(8, 7), true},
		"a poll and an idle read":     {ring(9, 7, 6, 22), ring(9, 7, 6, 22), false},
		"a poll as the counts wrap":   {ring(0, 1<<32-1, 6), ring(0, 1<<32-1, 6), false},
		"a read beside a poll":        {ring(9, 7, 6), ring(9, 7, 6), true},
		"a poll later than the count": {ring(8, 7, 6), ring(9, 7, 6), true},
		"a multishot read":            {ring(8, 7, 49), ring(8, 7, 49), true},
	} {
		next := c.first
		got := ringMayRead(func() (info string) {
			info, next = next, c.second
			return info
		})
		if got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
