package mount

import (
	"testing"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

func TestTheBuffersOfACallBoundItsEarlierParts(t *testing.T) {
	const short = -100
	for name, c := range map[string]struct {
		lengths []int
		call    proc.Reading
		want    int
	}{
		"one buffer, after a full part":      {[]int{4096, maxPartBytes, maxPartBytes}, proc.Reading{Buffers: 1}, 2},
		"one buffer, after any other":        {[]int{maxPartBytes, maxPartBytes - 1}, proc.Reading{Buffers: 1}, 0},
		"too few buffers to fill a part":     {[]int{4096}, proc.Reading{Buffers: 100}, 0},
		"just enough":                        {[]int{4096, 4096}, proc.Reading{Buffers: 128}, 1},
		"as many as the kernel allows":       {[]int{256, 256, 256, 256, 256, 256, 256, 256, 256, 256}, proc.Reading{Buffers: 1024}, 8},
		"a call ends at the end of the file": {[]int{maxPartBytes, short}, proc.Reading{Buffers: 1024}, 0},
		"but a ring asks again":              {[]int{maxPartBytes, short}, proc.Reading{Buffers: 1, ByRing: true}, 2},
	} {
		var sums partSums
		for _, length := range c.lengths {
			sums = sums.with(make([]byte, max(length, -length)), length < 0)
		}
		if got := len(sums.within(c.call).parts); got != c.want {
			t.Errorf("%s: %d parts may be of the call, want %d", name, got, c.want)
		}
	}
}
