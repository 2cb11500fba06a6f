package witness

import "testing"

func TestOneSkippedMarkShowsAnAbandonedHistoryIfItWasRecorded(t *testing.T) {
	t.Parallel()
	restore := []gap{{"a", 100, 300}, {"b", 100, 300}}
	undone := append([]gap{{"b", 200, 400}}, restore...)
	for name, test := range map[string]struct {
		known     testimony
		marks     Recorded
		abandoned bool
	}{
		"from before the backup":  {testimony{Gaps: restore}, Recorded{"a": 100}, false},
		"from after it":           {testimony{Gaps: restore}, Recorded{"a": 200}, true},
		"from after the restore":  {testimony{Gaps: restore}, Recorded{"a": 300}, false},
		"skipped by a vouch":      {testimony{Gaps: restore, Marks: map[string]uint64{vouchedKey("a"): 300}}, Recorded{"a": 200}, false},
		"brought back":            {testimony{Gaps: undone}, Recorded{"a": 200}, false},
		"from an undone restore":  {testimony{Gaps: undone}, Recorded{"b": 310}, true},
		"of a server without one": {testimony{Gaps: restore}, Recorded{"c": 200}, false},
	} {
		if got := test.known.abandons(test.marks); got != test.abandoned {
			t.Errorf("%s: abandoned is %v", name, got)
		}
	}
}

func TestARecordedMarkIsKeptOnlyFirstHandAndUntilItIsSkipped(t *testing.T) {
	t.Parallel()
	heard, other := decode(nil), decode(nil)
	heard.absorb(&testimony{Teller: "a", TellersRecorded: 200})
	if heard = decode(encode(heard)); heard.Recorded["a"] != 200 {
		t.Fatalf("the ledger has %v", heard.Recorded)
	}
	if other.absorb(heard); len(other.Recorded) > 0 {
		t.Errorf("hearsay was kept: %v", other.Recorded)
	}
	if heard.absorb(&testimony{Gaps: []gap{{"a", 100, 300}}}); len(heard.Recorded) > 0 {
		t.Errorf("a server that has been refilled would be condemned again by %v", heard.Recorded)
	}
}
