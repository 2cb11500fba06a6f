package witness

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// format1Witness has seen meta1 reach the mark, by starts that each skipped from one mark to another. The newest is first.
func format1Witness(t *testing.T, mark, vouched uint64, starts ...[2]uint64) *Witness {
	var gaps []any
	for _, start := range starts {
		gaps = append(gaps, []any{"meta1", start[0], start[1]})
	}
	old, _ := msgp.AppendIntf(nil, map[string]any{
		"Marks": map[string]any{"meta1": mark, "/vouched/meta1": vouched}, "Gaps": gaps, "Recorded": map[string]any{"meta1": mark},
	})
	ledger := memoryLedger(binary.BigEndian.AppendUint32(old, crc32.ChecksumIEEE(old)))
	w, err := Serve(wire.NewServer(simnet.New().Node("witness", paddock.RoleServer)), &ledger)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestMarksThatAStartOfFormat1SkippedStayAbandoned(t *testing.T) {
	// The disk was copied at 110, ran from 200, and was put back to run from 300.
	starts := [][2]uint64{{110, 300}, {110, 200}, {10, 100}}
	restored := format1Witness(t, 310, 0, starts...).Format1Lineage("meta1", 320).Next(320, false)
	vouched := format1Witness(t, 310, 300, starts...).Format1Lineage("meta1", 320).Next(320, false)
	for count, want := range map[uint64]bool{5: false, 110: false, 210: true, 305: false, 320: false} {
		if m := (Mark{Count: count}); restored.Abandons(m) != want || vouched.Lost(m) != want || vouched.Abandons(m) {
			t.Errorf("whether mark %d was lost is not %v", count, want)
		}
	}
}

func TestWitnessesOfFormat1ForkOnlyIfTheySawDifferentHistories(t *testing.T) {
	live := format1Witness(t, 310, 0, [2]uint64{110, 300}, [2]uint64{10, 100}).View()
	abandoned := format1Witness(t, 210, 0, [2]uint64{110, 200}, [2]uint64{10, 100}).View()
	idle := format1Witness(t, 105, 0, [2]uint64{10, 100}).View()
	if !live.Forks(abandoned) || !abandoned.Forks(live) || idle.Forks(live) || abandoned.Forks(idle) {
		t.Errorf("the verdicts are wrong on %+v, %+v and %+v", live, abandoned, idle)
	}
}
