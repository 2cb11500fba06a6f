package mount

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/mount/vfs"
)

func TestOnlyADelegationThatLastsPutsOffTheGuard(t *testing.T) {
	const second, lead = time.Second, time.Second
	start := time.Unix(1000, 0)
	for storable, orderly := range map[bool]time.Duration{false: 0, true: orderlyFor} {
		f := &guardedFile{Pages: vfs.Pages{Storable: storable}}
		for _, step := range []struct {
			what                  string
			now, lasts, due, lost time.Duration
		}{
			{"granted", 0, 6 * second, 3 * second, 5 * second},
			{"renewed", 2 * second, 6 * second, 5 * second, 7 * second},
			{"taken by a fence", 4 * second, 0, 4 * second, 4 * second},
			{"still gone", 5 * second, 0, 5 * second, 4 * second},
			{"too short to drop the pages in", 6 * second, lead, 6*second + lead/2, 4 * second},
			{"granted again", 7 * second, 6 * second, 10 * second, 12 * second},
		} {
			got := f.timesUnder(start.Add(step.now), step.lasts, lead)
			if due, lost := got.Due.Sub(start), got.Lost.Sub(start); due != step.due || lost != step.lost+orderly || got.Storable != storable {
				t.Errorf("%s, storable %v: the pages are due at %v, and lost at %v", step.what, storable, due, lost)
			}
		}
	}
}
