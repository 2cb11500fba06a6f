package arena_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

func (f *farm) awaitNoOwner(id paddock.ArenaID) *schema.Arena {
	f.Helper()
	f.await("the arena is taken back", func() bool { return f.record(id).Owner == 0 })
	return f.record(id)
}

func TestAFencedMountsArenaGoesToAnotherBeyondItsLongestCopy(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		zombie, heir := f.mount("mount1"), f.mount("mount2")
		lost := zombie.take()
		zombie.write(lost, noise(100))
		unconfirmed, err := zombie.send(lost, noise(5000), lost.Addrs[1])
		f.expect(err, nil)

		zombie.fence()
		for _, addr := range lost.Addrs {
			_, err = zombie.send(lost, noise(1), addr)
			f.expect(err, paddock.ErrBadToken)
		}
		_, err = zombie.tryTake()
		f.expect(err, paddock.ErrFenced)

		f.awaitNoOwner(lost.Arena)
		next := heir.take()
		if next.Arena != lost.Arena || next.Token <= lost.Token || next.Start < unconfirmed.End() {
			f.Fatalf("after %+v came %+v", lost, next)
		}
		heir.write(next, noise(100))
		f.checkEveryCopy()
	})
}

func TestAnArenaWaitsForEveryCopyToConfirmTheFence(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		zombie, heir := f.mount("mount1"), f.mount("mount2")
		lost := zombie.take()
		mend := f.net.Cut("meta1", lost.Addrs[0])
		zombie.fence()
		f.restartMeta()
		if next := heir.take(); next.Arena == lost.Arena || f.record(lost.Arena).Owner == 0 {
			f.Fatal("the arena was taken back while a copy still obeyed the old token")
		}
		late, err := zombie.send(lost, noise(5000), lost.Addrs[0])
		f.expect(err, nil)

		mend()
		if record := f.awaitNoOwner(lost.Arena); record.Sealed < late.End() {
			f.Fatalf("got %+v", record)
		}
		_, err = zombie.send(lost, noise(1), lost.Addrs[0])
		f.expect(err, paddock.ErrBadToken)
	})
}

func TestAnArenaIsRetiredIfACopyMayHaveForgottenItsLength(t *testing.T) {
	inFarm(t, 1, 1, func(f *farm) {
		m, old := f.mount("mount1"), f.disks["block1"].Clone()
		tenure := m.fill(1)[0]
		f.kill("block1")
		f.start("block1", old)
		m.seal(tenure)
		if record := f.awaitNoOwner(tenure.Arena); record.Sealed != block.ArenaBytes || m.take().Arena == tenure.Arena {
			f.Fatalf("published bytes could be written again: %+v", record)
		}
	})
}

func TestATakeThatRacesAFenceLeavesNoTokenOpen(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		f.net.Delay("*", "*", 4*time.Millisecond)
		granted := 0
		for round := range 30 {
			m := f.mount(fmt.Sprint("mount", round))
			var taking sync.WaitGroup
			for i := range 10 {
				taking.Go(func() {
					time.Sleep(time.Duration(i) * 2 * time.Millisecond)
					m.tryTake()
				})
			}
			if _, err := m.tryTake(); err == nil {
				granted++
			}
			m.fence()
			taking.Wait()
			for _, s := range f.status().Servers {
				if s.Tenures > 0 {
					f.Fatalf("round %d left %d open on %s", round, s.Tenures, s.Name)
				}
			}
		}
		if granted == 0 {
			f.Fatal("no arena was ever lent")
		}
	})
}

func TestASealIsInEveryPartitionAndSparesLaterTenures(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenures := m.fill(3)
		m.seal(tenures[1])
		m.seal(tenures[0])
		f.expect(f.store.View(f.Context(), paddock.Control, func(tx kv.Tx) error {
			for p := range paddock.Partition(partitions) {
				if s := schema.Get[schema.Standing](tx, schema.StandingKey(p, m.Epoch())); s == nil || s.SealedThrough != tenures[1].Token {
					return fmt.Errorf("partition %d has %+v", p, s)
				}
			}
			return nil
		}), nil)
		f.awaitNoOwner(tenures[0].Arena)
		f.awaitNoOwner(tenures[1].Arena)
		m.write(tenures[2], noise(1))
	})
}

func TestDeletedSparesAreNeitherLentNorWaitedFor(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenures := m.fill(100)
		m.seal(tenures[99])
		for _, tenure := range tenures {
			f.awaitNoOwner(tenure.Arena)
			f.expect(f.store.Update(f.Context(), paddock.Control, func(tx kv.Tx) error { arena.Delete(tx, tenure.Arena); return nil }), nil)
		}
		if next := m.take(); next.Arena <= tenures[99].Arena {
			f.Fatalf("got %+v", next)
		}
	})
}

func TestASpareOnAnAvoidedServerIsLentOnlyIfThereIsNoOther(t *testing.T) {
	for servers, wantSpare := range map[int]bool{2: true, 3: false} {
		inFarm(t, servers, 2, func(f *farm) {
			m := f.mount("mount1")
			first := m.fill(1)[0]
			m.seal(first)
			f.awaitNoOwner(first.Arena)
			time.Sleep(time.Second)
			if next := m.take(first.Addrs[0]); (next.Arena == first.Arena) != wantSpare {
				f.Errorf("of %d servers, one that avoids %s got %+v after %+v", servers, first.Addrs[0], next, first)
			}
		})
	}
}

func TestOnlyAnEpochsHolderMayUseItsArenas(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		owner, other := f.mount("mount1"), f.mount("mount2")
		tenure := owner.take()
		write := api.Write{Token: tenure.Token, Piece: owner.write(tenure, noise(10))}
		f.expect(f.arenas.CheckWrite(f.Context(), owner.Epoch(), write), nil)
		f.expect(f.arenas.CheckWrite(f.Context(), other.Epoch(), write), paddock.ErrBadToken)
		_, err := try(f, other.router, api.Seal, api.SealRequest{Epoch: owner.Epoch(), Through: tenure.Token})
		f.expect(err, paddock.ErrDenied)

		owner.seal(tenure)
		f.awaitNoOwner(tenure.Arena)
		write.Token = other.take().Token
		f.expect(f.arenas.CheckWrite(f.Context(), other.Epoch(), write), paddock.ErrBadToken)
	})
}

func TestCopiesGoToDifferentDomainsOrNowhere(t *testing.T) {
	inFarm(t, 1, 2, func(f *farm) {
		m := f.mount("mount1")
		f.start("block2", memdisk.New(diskBytes), func(c *block.Config) { c.Domain = "block1" })
		if tenure, err := m.tryTake(); err == nil {
			f.Fatalf("one domain was given two copies: %v", tenure.Addrs)
		}
		f.start("block3", memdisk.New(diskBytes))
		for _, tenure := range m.fill(10) {
			if len(tenure.Addrs) != 2 || !slices.Contains(tenure.Addrs, "block3") {
				f.Fatalf("got %v", tenure.Addrs)
			}
		}
	})
}

func TestAWholeFarmMovesOffASilentServerAtOnce(t *testing.T) {
	inFarm(t, 4, 2, func(f *farm) {
		m := f.mount("mount1")
		f.net.Isolate("block1")
		tenures := make([]*api.TakeArenaReply, 800)
		var taking sync.WaitGroup
		for i := range tenures {
			taking.Go(func() { tenures[i], _ = m.tryTake() })
		}
		taking.Wait()
		arenas, load := map[paddock.ArenaID]bool{}, map[string]int{}
		for _, tenure := range tenures {
			if tenure == nil || arenas[tenure.Arena] {
				f.Fatalf("got %+v", tenure)
			}
			arenas[tenure.Arena] = true
			load[tenure.Addrs[0]]++
			load[tenure.Addrs[1]]++
		}
		if load["block1"] > 0 || min(load["block2"], load["block3"], load["block4"]) < 400 {
			f.Errorf("the load is %v", load)
		}
	})
}

func TestFullServersGiveENOSPCUntilThereIsRoom(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		f.disks["block2"].SetCapacity(0)
		_, err := m.tryTake()
		f.expect(err, syscall.ENOSPC)
		f.disks["block2"].SetCapacity(diskBytes)
		f.await("there is room", func() bool { _, err := m.tryTake(); return err == nil })
	})
}
