package history

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
)

var one, two = makeStamp(1, 16), makeStamp(2, 16)

// on places a call on a mount, between two times.
func on(mount string, began, ended Time, c Call) Call {
	c.Mount, c.Began, c.Ended, c.Tied = mount, began, ended, ended
	if c.Verb == verbWrite {
		c.Tied = 0
	}
	return c
}

// inTurn places calls one after another, on alternating mounts.
func inTurn(calls ...Call) []Call {
	for i, c := range calls {
		calls[i] = on([]string{"m1", "m2"}[i%2], Time(10*i+1), Time(10*i+5), c)
	}
	return calls
}

func lost(c Call) Call                         { c.Unknown = true; return c }
func refused(errno syscall.Errno, c Call) Call { c.Errno = errno; return c }
func named(verb Verb, name string) Call        { return Call{Verb: verb, Name: name} }
func publish(name string, s Stamp) Call        { return Call{Verb: verbPublish, Name: name, Stamp: s} }
func open(name string, saw ...Stamp) Call      { return Call{Verb: verbRead, Name: name, Saw: saw} }
func missing(name string) Call                 { return refused(syscall.ENOENT, open(name)) }
func write(s Stamp) Call                       { return Call{Verb: verbWrite, Stamp: s} }
func read(saw ...Stamp) Call                   { return Call{Verb: verbRead, Saw: saw} }

// fenceAt says that m1's epoch was live at first, and fenced by the given time.
func fenceAt(t Time) []Roll {
	return []Roll{
		{Asked: t - 2, Answered: t - 2, Highest: 1, Oldest: map[string]paddock.Epoch{"m1": 1}},
		{Asked: t - 1, Answered: t, Highest: 2, Oldest: map[string]paddock.Epoch{"m1": 2}},
	}
}

// liveAt1 adds that m1 had its epoch from the very start.
func liveAt1(rolls []Roll) []Roll {
	return append([]Roll{{Asked: 1, Answered: 1, Highest: 1, Oldest: map[string]paddock.Epoch{"m1": 1}}}, rolls...)
}

func TestJudgeTellsGoodHistoriesFromBad(t *testing.T) {
	move := Call{Verb: verbRename, Name: "a/0", To: "b/0"}
	racingMoves := []Call{on("m1", 1, 2, publish("a/0", one)), on("m1", 3, 6, move), on("m2", 4, 5, move)}
	wholeOne := Call{Verb: verbRead, Size: 16, Sum: crc32.ChecksumIEEE(one.bytes())}
	failure := []Complaint{{Mount: "m1", Error: "EIO", Opened: 200, Began: 200, Ended: 210}}
	for _, test := range []struct {
		name, subject string
		want          Rule
		Record
	}{
		{"a rename moves a file", "names-1", "", Record{Calls: inTurn(publish("a/0", one), move, missing("a/0"), open("b/0", one))}},
		{"a rename leaves both names", "names-1", Linearizable, Record{Calls: inTurn(publish("a/0", one), move, open("a/0", one))}},
		{"a replaced file is seen", "inputs-1", Linearizable, Record{Calls: inTurn(publish("a/0", one), publish("a/0", two), open("a/0", one))}},
		{"a new name is missing", "inputs-1", Linearizable, Record{Calls: inTurn(publish("a/0", one), missing("a/0"))}},
		{"a published file is empty", "names-1", Linearizable, Record{Calls: inTurn(publish("a/0", one), open("a/0"))}},
		{"an old mode is seen", "inputs-1", Linearizable, Record{Calls: inTurn(publish("a/0", one),
			Call{Verb: verbChmod, Name: "a/0", Mode: 0o600}, Call{Verb: verbStat, Name: "a/0", Size: 16, Mode: 0o644})}},
		{"two creates win", "names-1", Linearizable, Record{Calls: inTurn(named(verbCreate, "a/0"), named(verbCreate, "a/0"))}},
		{"a create meets its own file", "names-1", Linearizable, Record{Calls: inTurn(refused(syscall.EEXIST, named(verbCreate, "a/0")))}},
		{"a full directory is removed", "names-1", Linearizable, Record{Calls: inTurn(
			named(verbMkdir, boxName), named(verbCreate, boxedName), named(verbRmdir, boxName))}},
		{"two renames win", "names-1", Linearizable, Record{Calls: racingMoves}},
		{"a lone rename is lost", "names-1", Linearizable, Record{Calls: inTurn(publish("a/0", one), move, missing("b/0"))}},
		{"directories loop", "ring-1", Linearizable, Record{Calls: inTurn(named(verbMoveIn, "x"), named(verbMoveIn, "y"), named(verbMoveIn, "z"))}},
		{"a refused move happens", "ring-1", Linearizable, Record{Calls: inTurn(
			refused(syscall.ENOENT, named(verbMoveIn, "x")), refused(syscall.ENOENT, named(verbFind, "x")))}},

		{"an unknown call lands late", "names-1", "", Record{Calls: inTurn(lost(publish("a/0", one)), missing("a/0"), open("a/0", one))}},
		{"an unknown call never lands", "names-1", "", Record{Calls: inTurn(lost(publish("a/0", one)), missing("a/0")), Rolls: fenceAt(9)}},
		{"an unknown call lands and is undone", "names-1", Linearizable, Record{Calls: inTurn(lost(publish("a/0", one)), open("a/0", one), missing("a/0"))}},
		{"an unknown call lands after its fence", "names-1", Linearizable, Record{
			Calls: inTurn(lost(publish("a/0", one)), missing("a/0"), open("a/0", one)), Rolls: fenceAt(9)}},
		{"a call from before a fence lands under the next epoch", "names-1", Linearizable, Record{
			Calls: []Call{on("m1", 5, 20, publish("a/0", one)), on("m2", 10, 11, publish("a/0", two)), on("m2", 21, 22, open("a/0", one))}, Rolls: liveAt1(fenceAt(9))}},
		{"a call from before a fence is answered after it", "names-1", "", Record{
			Calls: []Call{on("m1", 5, 20, publish("a/0", one)), on("m2", 10, 11, publish("a/0", two)), on("m2", 21, 22, open("a/0", two))}, Rolls: liveAt1(fenceAt(9))}},
		{"a failed call from before a fence lands under the next epoch", "names-1", Linearizable, Record{
			Calls: []Call{on("m1", 5, 20, lost(publish("a/0", one))), on("m2", 10, 11, missing("a/0")), on("m2", 21, 22, open("a/0", one))}, Rolls: liveAt1(fenceAt(9))}},
		{"a zombie's close publishes", "frames-1/f", Linearizable, Record{
			Calls: []Call{on("m1", 1, 20, write(one)), on("m2", 10, 11, read()), on("m2", 21, 22, read(one))}, Rolls: fenceAt(9)}},
		{"a zombie's write is confirmed", "frames-1/f", Fenced, Record{
			Calls: []Call{on("m1", 10, 20, write(one)), on("m2", 21, 22, read(one))}, Rolls: fenceAt(9)}},

		{"appends land in turn", "append-1/log", "", Record{Calls: inTurn(write(one), write(two), read(one, two))}},
		{"an append is lost", "append-1/log", Linearizable, Record{Calls: inTurn(write(one), write(two), read(two))}},
		{"an append is doubled", "append-1/log", Linearizable, Record{Calls: inTurn(write(one), read(one, one))}},
		{"appends swap", "append-1/log", Linearizable, Record{Calls: inTurn(write(one), write(two), read(two, one))}},
		{"an old size is seen", "append-1/log", Linearizable, Record{Calls: inTurn(write(one), Call{Verb: verbStat}, read(one))}},
		{"half a write is seen", "append-1/log", Whole, Record{Calls: inTurn(Call{Verb: verbRead, Garbled: "half"})}},
		{"a writer's mount sees unpublished bytes", "append-1/log", "", Record{
			Calls: []Call{on("m1", 1, 9, lost(write(one))), on("m1", 2, 3, read(one)), on("m2", 4, 5, read())}}},
		{"a writer's mount misses another's closed append", "append-1/log", Linearizable, Record{
			Calls: []Call{on("m2", 1, 2, write(two)), on("m1", 3, 9, lost(write(one))), on("m1", 4, 5, read(one)), on("m2", 10, 11, read(two))}}},
		{"a writer's mount sees too small a size", "append-1/log", Linearizable, Record{
			Calls: []Call{on("m2", 1, 2, write(two)), on("m1", 3, 9, lost(write(one))), on("m1", 4, 5, Call{Verb: verbStat}), on("m2", 10, 11, read(two))}}},
		{"a writer's mount sees part of its own write", "append-1/log", "", Record{
			Calls: []Call{on("m1", 1, 9, lost(write(one))), on("m1", 2, 3, Call{Verb: verbRead, Garbled: "half"})}}},
		{"a writer's mount sees zeros", "append-1/log", Whole, Record{
			Calls: []Call{on("m1", 1, 9, lost(write(one))), on("m1", 2, 3, Call{Verb: verbRead, Garbled: "half", Zeros: true})}}},
		{"a writer's mount sees bytes that were replaced", "overwrite-1/file", Linearizable, Record{
			Calls: []Call{on("m2", 1, 2, write(one)), on("m2", 3, 4, write(two)), on("m1", 5, 9, write(makeStamp(3, 16))), on("m1", 6, 7, read(one))}}},
		{"no directory can be moved", "ring-1", Unexcused, Record{Calls: inTurn(slices.Repeat([]Call{refused(syscall.ESTALE, named(verbMoveIn, "x"))}, 20)...)}},
		{"a read straddles a write", "overwrite-1/file", "", Record{
			Calls: []Call{on("m1", 1, 2, write(one)), on("m1", 3, 6, write(two)), on("m2", 4, 5, read(one)), on("m2", 4, 5, read(two))}}},
		{"a file stays torn", "overwrite-1/file", Linearizable, Record{
			Calls: []Call{on("m1", 1, 4, write(one)), on("m1", 2, 3, write(two)), on("m2", 5, 6, read(one)), on("m2", 5, 6, read(two))}}},
		{"a truncation is undone", "edits-1/f", Linearizable, Record{Calls: inTurn(write(one), Call{Verb: verbTruncate}, wholeOne)}},
		{"an unknown truncation is absent", "edits-1/f", "", Record{Calls: inTurn(write(one), lost(Call{Verb: verbTruncate}), wholeOne)}},
		{"two hold a lock at once", "locks-1/log", Linearizable, Record{Calls: inTurn(read(), read(), write(one), write(two), read(one, two))}},
		{"a lock changes hands", "locks-1/log", "", Record{Calls: inTurn(write(one), Call{Verb: verbWrite, Stamp: two, Size: 16}, read(one, two))}},

		{"an error follows a fault", "", "", Record{Complaints: failure, Faults: []Fault{{Excuses: []string{"m1"}, Ended: 150}}}},
		{"an error comes long after a fault", "", Unexcused, Record{Complaints: failure, Faults: []Fault{{Excuses: []string{"m1"}, Ended: 50}}}},
		{"an error follows another mount's fault", "", Unexcused, Record{Complaints: failure, Faults: []Fault{{Excuses: []string{"m2"}, Ended: 205}}}},
		{"a call waits out a fault", "", "", Record{Complaints: []Complaint{{Ended: 500}}, Faults: []Fault{{Ended: 450}}}},
		{"a call waits long after a fault", "", Progress, Record{Complaints: []Complaint{{Ended: 500}}, Faults: []Fault{{Ended: 350}}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.Recovery = 100
			for i := range test.Calls {
				test.Calls[i].Subject = test.subject
			}
			var got Rule
			verdict := test.Judge(time.Minute)
			for _, violation := range verdict.Violations {
				got += violation.Rule
			}
			if got != test.want {
				t.Fatalf("want %q, got: %v", test.want, verdict.Err())
			}
		})
	}
}

func TestCheckThatRunsOutOfTimeIsNoPass(t *testing.T) {
	var record Record
	for i := range 40 {
		record.Calls = append(record.Calls, on("m1", 1, 2, write(makeStamp(uint64(i+10), 8))))
	}
	record.Calls = append(record.Calls, on("m2", 3, 4, read(one)))
	for i := range record.Calls {
		record.Calls[i].Subject = "overwrite-1/file"
	}
	if got := record.Judge(time.Millisecond).Violations; len(got) != 1 || got[0].Rule != Undecided {
		t.Fatalf("got %v", got)
	}
}

func TestFailureLeavesSeedHistoryAndPicture(t *testing.T) {
	record := Record{Calls: inTurn(missing("a/0"), open("a/0", one)), Faults: []Fault{{What: "a kill", Ended: 3}}}
	record.Calls[0].Subject, record.Calls[1].Subject = "names-1", "names-1"
	dir := t.TempDir()
	if err := record.Judge(time.Minute).Save(dir); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"verdict.txt", "history.txt", "names-1.html"} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty: %v", name, err)
		}
	}
}

func TestDamagedBytesAreNoWholeWrite(t *testing.T) {
	long := makeStamp(3, 101)
	good := slices.Concat(long.bytes(), one.bytes())
	if saw, err := sequenceIn(good); err != nil || !slices.Equal(saw, []Stamp{long, one}) {
		t.Fatalf("got %v, %v", saw, err)
	}
	for at := range good {
		flipped := slices.Clone(good)
		flipped[at] ^= 1
		if _, err := sequenceIn(flipped); err == nil {
			t.Errorf("a flip at %d went unseen", at)
		}
		if _, err := sequenceIn(good[:at]); (err == nil) != (at == 0 || at == long.length()) {
			t.Errorf("cut at %d: %v", at, err)
		}
	}
}
