package main

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

// call is an event on the one mount of a host, with times in milliseconds.
func call(host string, op op, v value, start, end int64) *event {
	return &event{Op: op, Host: host, Mount: host, Subject: "x", Value: v, Start: start * 1e6, End: end * 1e6}
}

func (e *event) on(subject string) *event { e.Subject = subject; return e }
func (e *event) at(offset int64) *event   { e.Offset = offset; return e }
func (e *event) failed() *event           { e.Err = "EIO"; return e }
func (e *event) refused() *event          { e.Refused = true; return e }
func (e *event) garbled() *event          { e.Garbled = true; return e.failed() }

func (e *event) gave(got, want string) *event { e.Got, e.Want = got, want; return e }

func TestTheJudgeConvictsTheGuiltyAndNobodyElse(t *testing.T) {
	one, two := call("a", opWrite, 1, 100, 110), call("a", opWrite, 2, 200, 210)
	removal, appended := call("a", opRemove, absent, 200, 210), call("a", opAppend, 1, 200, 210)
	readBack := call("z", opReadBack, absent, 900, 999)
	for name, test := range map[string]struct {
		rule   string
		events []*event
	}{
		"a fresh read":                 {"", []*event{one, two, call("b", opRead, 2, 300, 301)}},
		"a stale read":                 {"linearizable", []*event{one, two, call("b", opRead, 1, 300, 301)}},
		"stale by less than the skew":  {"", []*event{one, two, call("b", opRead, 1, 220, 221)}},
		"as stale, on the same host":   {"linearizable", []*event{one, two, call("a", opRead, 1, 220, 221)}},
		"a read from the future":       {"linearizable", []*event{two, call("b", opRead, 2, 10, 11)}},
		"a refused write that shows":   {"linearizable", []*event{call("a", opWrite, 1, 1, 2).refused(), call("a", opRead, 1, 3, 4)}},
		"a failed write that is late":  {"", []*event{call("a", opWrite, 3, 1, 2).failed(), two, call("b", opRead, 3, 300, 301)}},
		"new and then old":             {"linearizable", []*event{one, call("a", opWrite, 2, 200, 0), call("b", opRead, 2, 300, 301), call("b", opRead, 1, 302, 303)}},
		"missing after its creation":   {"linearizable", []*event{one, call("b", opRead, absent, 300, 301)}},
		"missing after its removal":    {"", []*event{one, removal, call("b", opRead, absent, 300, 301)}},
		"there after its removal":      {"linearizable", []*event{one, removal, call("b", opRead, 1, 300, 301)}},
		"an unlink that finds nothing": {"linearizable", []*event{one, call("a", opRemove, absent, 200, 210).refused()}},
		"two creators of one name":     {"exclusive", []*event{call("a", opWrite, 1, 1, 5).on("claim/1"), call("b", opWrite, 2, 1, 5).on("claim/1")}},
		"two winners of one rename":    {"exclusive", []*event{call("a", opRename, absent, 1, 5), call("b", opRename, absent, 1, 5)}},
		"two winners of one O_EXCL":    {"exclusive", []*event{call("a", opCreate, absent, 1, 5), call("b", opCreate, absent, 1, 5)}},
		"a step as on a local disk":    {"", []*event{call("a", opStep, absent, 1, 2).gave("EEXIST", "EEXIST")}},
		"a step that differs":          {"as local", []*event{call("a", opStep, absent, 1, 2).gave("ok", "EEXIST")}},
		"an append without a lock":     {"", []*event{call("a", opAppend, 1, 1, 2).at(anywhere), readBack, call("z", opFound, 1, 910, 911).at(7)}},
		"a file that survives":         {"", []*event{one, readBack, call("z", opRead, 1, 910, 911)}},
		"a lost file":                  {"durable", []*event{one, readBack}},
		"a lost append":                {"durable", []*event{appended, readBack}},
		"an append in its place":       {"", []*event{appended, readBack, call("z", opFound, 1, 910, 911)}},
		"a displaced append":           {"fenced", []*event{appended, readBack, call("z", opFound, 1, 910, 911).at(7)}},
		"an append after its fence":    {"fenced", []*event{call("a", opFence, absent, 50, 60), appended, readBack, call("z", opFound, 1, 910, 911)}},
		"half of a write":              {"whole", []*event{call("a", opRead, absent, 1, 2).garbled()}},
		"success without a majority":   {"honest", []*event{call("b", opOutage, absent, 10, 500), one}},
		"an error on the hurt mount":   {"", []*event{call("a", opFault, absent, 1, 9), call("a", opWrite, 1, 2, 3).failed()}},
		"an error on another":          {"no error", []*event{call("a", opFault, absent, 1, 9), call("b", opWrite, 1, 2, 3).failed()}},
	} {
		findings := judge(test.events, 50*time.Millisecond).findings
		delete(findings, "complete")
		if got := slices.Sorted(maps.Keys(findings)); len(got) > 1 || pick(got) != test.rule {
			t.Errorf("%s: found %v, want %q", name, findings, test.rule)
		}
	}
}

func TestOnlyAnOrphanHeldAcrossItsOwnMountsFenceMayStayStale(t *testing.T) {
	fault, later := call("a", opFault, absent, 1000, 20000), call("a", opFault, absent, 40000, 60000)
	silence, fence := call("a", opSilence, absent, 1000, 16000), call("a", opFence, absent, 1000, 1100)
	stale := func(opened, orphaned int64) *event {
		e := call("a", opOther, absent, 30000, 30001)
		e.Opened, e.Orphaned, e.Err = opened*1e6, orphaned*1e6, syscall.ESTALE.Error()
		return e
	}
	for name, test := range map[string]struct {
		allowed bool
		events  []*event
	}{
		"held through a long silence": {true, []*event{stale(500, 600), silence}},
		"held through a fence":        {true, []*event{stale(500, 600), fence}},
		"unlinked before recovery":    {true, []*event{stale(500, 19000), silence}},
		"unlinked after recovery":     {false, []*event{stale(500, 21000), silence}},
		"unlinked in another's fault": {false, []*event{stale(500, 25000), fence, call("b", opFault, absent, 900, 29000)}},
		"no open on record":           {false, []*event{stale(0, 600), silence}},
		"never unlinked":              {false, []*event{stale(500, 0), silence}},
		"opened after the silence":    {false, []*event{stale(16100, 16200), silence}},
		"opened after the fence":      {false, []*event{stale(1200, 1300), fence}},
		"no re-read":                  {false, []*event{stale(0, 0), silence}},
		"another error":               {false, []*event{stale(500, 600).failed(), silence}},
		"wrong bytes":                 {false, []*event{stale(500, 600).garbled(), silence}},
		"a fault without a fence":     {false, []*event{stale(500, 600)}},
		"silent for under a lease":    {false, []*event{stale(500, 600), call("a", opSilence, absent, 1000, 7000)}},
		"another mount's fence":       {false, []*event{stale(500, 600), call("b", opFence, absent, 1000, 1100)}},
		"a fence that is yet to come": {false, []*event{stale(500, 600), call("a", opFence, absent, 40000, 40100)}},
	} {
		findings := judge(append(test.events, fault, later), 50*time.Millisecond).findings
		delete(findings, "complete")
		if allowed := len(findings) == 0; allowed != test.allowed {
			t.Errorf("%s: found %v", name, findings)
		}
	}
}

func TestAnEmptyRecordDoesNotPass(t *testing.T) {
	if len(judge(nil, 0).findings) == 0 {
		t.Error("nothing was found")
	}
}

func TestContentThatIsCutOrChangedIsGarbled(t *testing.T) {
	whole := value(7).content(5000)
	if v, size, err := firstContent(whole); v != 7 || size != 5000 || err != nil {
		t.Errorf("whole content gave %d, %d, %v", v, size, err)
	}
	for _, bad := range [][]byte{whole[:4096], slices.Concat(whole[:4096], make([]byte, 904)), make([]byte, 5000)} {
		if _, _, err := firstContent(bad); !errors.Is(err, errGarbled) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAKilledRecordersChangesAreKeptOnceEach(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	lines := `{"op":"write","value":1,"start":1}
{"op":"write","value":2,"start":2}
{"op":"write","value":1,"start":1,"end":3}
{"op":"write","val`
	if err := os.WriteFile(path, []byte(lines), 0o644); err != nil {
		t.Fatal(err)
	}
	events, err := loadRecord(path)
	if err != nil || len(events) != 2 || !events[0].confirmed() || events[1].confirmed() {
		t.Errorf("got %v, %v", events, err)
	}
}
