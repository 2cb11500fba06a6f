package sabotage

import "testing"

// The seeded schedules seldom leave a directory to one mount, so each safeguard of a holding has a test of the client's.
func TestTheClientsTestsMissEachSafeguardOfAHolding(t *testing.T) {
	for name, safeguard := range map[string]struct {
		patch patch
		test  string
	}{
		"the recall": {
			patch{"meta/grant/holding.go", "spoilt = append(spoilt, HoldingKey(c.dir))", ""},
			"TestAHeldDirectoryShowsAnotherMountsChange",
		},
		"the recall by a new leader": {
			patch{"meta/grant/holding.go", "spoilt = append(spoilt, own)", ""},
			"TestAHeldDirectoryShowsAnotherMountsChange",
		},
		"the silence during its own change": {
			patch{"client/cache/holding.go", "h == nil || h.busy[h.dir] > 0 || h.busy[inode] > 0", "h == nil"},
			"TestAHeldDirectoryShowsNothingOlderThanAnotherMountHasSeen",
		},
		"the end after a change without news": {
			patch{"client/cache/holding.go", "if h.spoilt = h.spoilt || news == nil; w.holdingOf(h.dir) != h {", "if news == nil { news = &api.News{} }; if w.holdingOf(h.dir) != h {"},
			"TestAHeldDirectoryIsGivenUpAfterALostReply",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectFailure(t, "the mount has ", buildWith(t, "client", safeguard.patch), "-test.run=^"+safeguard.test+"$")
		})
	}
}
