package witness

import (
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
)

func (l Lineage) at(count uint64) Mark { return Mark{l[len(l)-1].ID, count} }

func TestTwoCopiesOfADiskHaveEachLostTheOthersMarksWhateverTheirCounts(t *testing.T) {
	copied := Lineage{}.Next(0, false)
	first, second := copied.Next(10, false), copied.Next(10, false)
	for m, want := range map[Mark]bool{copied.at(10): false, second.at(20): false, {}: false, copied.at(11): true, first.at(20): true, first.at(1 << 60): true} {
		if second.Lost(m) != want || second.Abandons(m) != want {
			t.Errorf("whether %v was lost is not %v", m, want)
		}
	}
}

func TestADiskAnswersForNoMarkFromBeforeItsLineage(t *testing.T) {
	old := Lineage{}.Next(0, false).at(5)
	l := Lineage{}.Next(0, false)
	for mark := range uint64(2 * maxBoots) {
		if l = l.Next(10+mark, false); l.Lost(old) || len(l) > maxBoots {
			t.Fatalf("with %d boots, the mark of the disk that it replaced is lost: %v", len(l), l.Lost(old))
		}
	}
}

func TestABootThatWasVouchedForCondemnsNobody(t *testing.T) {
	copied := Lineage{}.Next(0, false)
	vouched := copied.Next(10, true)
	next := vouched.Next(30, false)
	if m := copied.at(15); !vouched.Lost(m) || vouched.Abandons(m) || next.Abandons(m) || !next.Abandons(vouched.at(31)) {
		t.Error("the verdicts are wrong")
	}
}

func TestALateWordFromAnEarlierBootIsNoVerdict(t *testing.T) {
	earlier := Lineage{}.Next(0, false)
	later := earlier.Next(10, false)
	known := decode(nil)
	known.absorb(&statement{Teller: "meta1", Recorded: later.at(20)})
	known.absorb(&statement{Teller: "meta1", Recorded: earlier.at(9), Judged: Mark{1, 1}, Lost: true, Abandons: true})
	if known.Seen["meta1"] != later.at(20) || known.Abandoned || known.Rollback != 0 {
		t.Errorf("the witness now has %+v", known)
	}
}

func TestALedgerOfFormat1KeepsItsFoundingAndItsMarks(t *testing.T) {
	for founding, marks := range map[uint64]map[string]any{undrawn: {"meta1": 7}, 1 << 62: {"meta1": 7, "/founding": 1 << 62, "/vouched/meta1": 3}} {
		old, _ := msgp.AppendIntf(nil, map[string]any{"Marks": marks, "Gaps": []any{[]any{"meta1", 1, 2}}, "Recorded": map[string]any{"meta1": 6}})
		got := decode(binary.BigEndian.AppendUint32(old, crc32.ChecksumIEEE(old)))
		want := &testimony{Format: paddock.Format, Founding: founding, Marks: map[string]uint64{"meta1": 7}, Seen: Recorded{"meta1": {Count: 6}}}
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(decode(encode(got)), want) {
			t.Errorf("it became %+v", got)
		}
	}
}

func TestTheFirstMarkOfABootIsNeverCalledRecorded(t *testing.T) {
	var w Witness
	w.SpeakFor("meta1", Lineage{}.Next(0, false), 10)
	for _, step := range []struct{ mark, want uint64 }{{10, 0}, {11, 11}} {
		if w.noteRecorded(step.mark); w.self.Load().mark().Count != step.want {
			t.Errorf("after mark %d it tells %v", step.mark, w.self.Load().mark())
		}
	}
}
