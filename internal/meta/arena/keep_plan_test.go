package arena

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
)

func TestKeptRoomHoldsTheReservationsWhereverEachPieceGoes(t *testing.T) {
	const piece = 1 << 20
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		copies, fleet := 1+random.IntN(3), make([]member, 3+random.IntN(5))
		for i := range fleet {
			m := &fleet[i]
			m.name, m.up, m.record.Domain = fmt.Sprint(i), true, fmt.Sprint(i%(3+len(fleet)/3))
			m.said.FreeBytes = piece * random.Uint64N(1+random.Uint64N(200))
		}
		certain := certainBytes(fleet, copies, member.keepable)
		reserved := min(certain, random.Uint64N(1+2*certain)) / piece * piece
		plan := planKeeping(fleet, copies, reserved)
		if !plan.suffices || whyNotKeep(fleet, copies, certain+1) == nil {
			t.Fatalf("%d bytes are certain, and %d got the plan %+v", certain, reserved, plan)
		}
		for _, m := range fleet {
			if plan.bytes[m.name] > m.said.FreeBytes {
				t.Fatalf("a server with %d bytes is to keep %d", m.said.FreeBytes, plan.bytes[m.name])
			}
		}
		order := random.Perm(len(fleet)) // to fill the same servers first is the worst that writers can do
		for left := reserved; left > 0; left -= piece {
			domains := map[string]bool{}
			for _, i := range order {
				if m := fleet[i]; len(domains) < copies && !domains[m.record.Domain] && plan.bytes[m.name] >= keptSlackBytes {
					domains[m.record.Domain] = true
					plan.bytes[m.name] -= piece
				}
			}
			if len(domains) < copies {
				t.Fatalf("%d of %d bytes find no room for %d copies", left, reserved, copies)
			}
		}
	}
}

func TestNoReservationCountsOnTheRoomThatARefillNeeds(t *testing.T) {
	const mib = 1 << 20
	emptied, full := member{name: "emptied", up: true}, member{name: "full", up: true}
	emptied.record.Domain, emptied.record.Disk, full.record.Domain = "a", 1, "b"
	emptied.said.Boot, emptied.said.Disk, emptied.said.FreeBytes = 1, 2, 100*mib
	full.said.UsedBytes, full.said.FreeBytes = 60*mib, 240*mib
	for bytes, want := range map[uint64]error{30 * mib: nil, 80 * mib: errRoomIsAway, 120 * mib: errNoRoomToKeep} {
		if got := whyNotKeep([]member{emptied, full}, 2, bytes); got != want {
			t.Errorf("a reservation of %d MiB gets %v, not %v", bytes/mib, got, want)
		}
	}
}

func TestWritersWaitWhileRoomIsKeptInThePlaceOfALateServer(t *testing.T) {
	const mib = 1 << 20
	for _, test := range []struct {
		late        string
		reservedMiB uint64
		want        error
	}{
		{"heard", 2100, paddock.ErrBusy},
		{"unheard", 2100, paddock.ErrBusy},
		{"lost", 2100, syscall.ENOSPC},
		{"heard", 2490, syscall.ENOSPC},
	} {
		leader := &term{Manager: &Manager{Config: Config{Copies: 2}}, keeper: newKeeper(1), members: map[string]*member{}, random: rand.New(rand.NewPCG(1, 2))}
		leader.keeper.totalBytes.Store(test.reservedMiB * mib)
		for i := range 6 {
			m := &member{name: fmt.Sprint(i), up: i > 0, overdue: i == 0 && test.late == "lost"}
			if m.record.Domain = m.name; m.up || test.late != "unheard" {
				m.said.Boot, m.said.Kept = 1, block.Kept{Serial: 1, WantedBytes: test.reservedMiB * mib, Bytes: 1000 * mib}
			}
			leader.members[m.name] = m
		}
		if _, err := leader.findSite(1, nil, block.ForWrites); !errors.Is(err, test.want) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
