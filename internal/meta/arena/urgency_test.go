package arena_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

const mib = 1 << 20

func atRate(bytesPerSecond int) func(*block.Config) {
	return func(c *block.Config) { c.MergeBytesPerSecond = bytesPerSecond }
}

// storeOn writes arenas of some MiB to the servers, and ends their tenures.
func (f *farm) storeOn(arenas, mibs int, servers ...string) (ids []paddock.ArenaID) {
	var others []string
	for _, s := range f.status().Servers {
		if !slices.Contains(servers, s.Name) {
			others = append(others, s.Name)
		}
	}
	m := f.mount(fmt.Sprint("mount", len(f.pieces)))
	for range arenas {
		tenure := m.take(others...)
		for range mibs {
			m.write(tenure, noise(mib))
		}
		ids = append(ids, tenure.Arena)
	}
	m.fence()
	f.awaitNoOwner(ids[len(ids)-1])
	return ids
}

func (f *farm) within(limit time.Duration, what string, condition func() bool) {
	f.Helper()
	began := time.Now()
	if f.await(what, condition); time.Since(began) > limit {
		f.Errorf("it took %v until %s", time.Since(began), what)
	}
}

func (f *farm) areWhole(ids ...paddock.ArenaID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(ids, func(id paddock.ArenaID) bool { return !f.record(id).IsWhole() })
	}
}

func (f *farm) replaceDisk(name string, bytes int64, options ...func(*block.Config)) {
	f.kill(name)
	f.start(name, memdisk.New(bytes), options...)
	f.await("its copies are suspect", func() bool { return f.status().PendingArenas > 0 || f.server(name).UsedBytes > 0 })
}

func TestARefillDoesNotWaitForADrain(t *testing.T) {
	inFarm(t, 4, 2, func(f *farm) {
		f.storeOn(12, 2, "block1", "block2")
		own := f.storeOn(6, 1, "block3", "block4")
		f.start("block1", f.kill("block1"), atRate(mib/4))
		f.awaitHealth()
		f.expect(f.setState("block1", schema.Draining), nil)
		time.Sleep(3 * time.Second)
		f.kill("block3")
		f.start("block3", memdisk.New(diskBytes))
		f.within(5*time.Second, "block3 is refilled", func() bool {
			return !slices.ContainsFunc(f.pieces, func(p schema.Piece) bool { return slices.Contains(own, p.Arena) && len(f.whereIs(p)) < 2 })
		})
		if f.server("block1").Drained {
			f.Fatal("the drain was too quick to show anything")
		}
		f.await("block1 is drained", func() bool { return f.server("block1").Drained })
		f.checkEveryCopy()
	})
}

func TestARefillKeepsItsRoomFromWriters(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		const small = 100 * mib
		f.storeOn(6, 10, "block1", "block2")
		f.replaceDisk("block1", small, atRate(2*mib))
		time.Sleep(2 * time.Second)
		m, written := f.mount("writer"), 0
		tenure := m.take()
		for ; written < 100; written++ {
			if _, err := m.send(tenure, noise(mib), "block1"); err != nil {
				f.expect(err, syscall.ENOSPC)
				break
			}
		}
		m.fence()
		if written < 15 {
			f.Errorf("only %d MiB could be written", written)
		}
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestACopyThatASmallerDiskCannotHoldMovesElsewhere(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		f.storeOn(6, 10, "block1", "block2")
		f.replaceDisk("block1", 40*mib)
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestADrainEndsAfterTheNumberOfCopiesIsLowered(t *testing.T) {
	for _, way := range []string{"drained", "lost"} {
		t.Run(way, func(t *testing.T) {
			inFarm(t, 3, 3, func(f *farm) {
				m := f.mount("mount1")
				open := m.fill(3)[0]
				f.copies = 2
				f.restartMeta()
				if way == "lost" {
					f.kill("block1")
				}
				f.expect(f.setState("block1", schema.Removing), nil)
				f.await("block1 is forgotten", func() bool { return f.server("block1").Name == "" })
				f.checkEveryCopy()
				_, err := m.send(open, noise(1), "block2")
				f.expect(err, paddock.ErrBadToken)
			})
		})
	}
}

func TestMovesThatHangOnAStalledDiskHoldUpNoOthers(t *testing.T) {
	inFarm(t, 3, 1, func(f *farm) {
		ids := f.storeOn(60, 1, "block1")
		mend := f.net.Isolate("block3") // so that the first moves all go to block2
		f.await("block3 is down", func() bool { return !f.server("block3").Up })
		f.disks["block2"].Stall()
		defer f.disks["block2"].Resume()
		f.expect(f.setState("block1", schema.Draining), nil)
		time.Sleep(200 * time.Millisecond)
		mend()
		countOn := func(server string, states ...schema.CopyState) (count int) {
			for _, id := range ids {
				if slices.Contains(f.record(id).In(states...), server) {
					count++
				}
			}
			return count
		}
		f.within(grace, "the rest have moved", func() bool {
			return countOn("block2", schema.Filling, schema.Whole, schema.Unproved)+countOn("block3", schema.Whole) == len(ids)
		})
	})
}

// fakeProofs stands for the files. Its proofs of some arenas are long, or fail.
type fakeProofs struct {
	long, failing []paddock.ArenaID
	findLosses    atomic.Bool
	mu            sync.Mutex
	begun         map[paddock.ArenaID]int
}

func (*fakeProofs) Published(context.Context, schema.Piece) (bool, error) { return true, nil }

func (p *fakeProofs) Prove(ctx context.Context, proof arena.Proof) error {
	p.mu.Lock()
	p.begun[proof.Arena]++
	p.mu.Unlock()
	if p.findLosses.Load() {
		return arena.ErrUnmendable
	}
	var takes time.Duration
	var outcome error
	if slices.Contains(p.long, proof.Arena) {
		takes, outcome = time.Hour, proof.AwaitLongTurn()
	} else if slices.Contains(p.failing, proof.Arena) {
		takes, outcome = 20*time.Second, fmt.Errorf("a bad route: %w", paddock.ErrUnavailable)
	}
	select {
	case <-time.After(takes):
		return outcome
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *farm) proveWith(p *fakeProofs) {
	p.begun, f.proofs = map[paddock.ArenaID]int{}, p
	f.restartMeta()
	f.awaitHealth()
}

func TestLongProofsHoldUpNoOtherArena(t *testing.T) {
	inFarm(t, 4, 2, func(f *farm) {
		ids, elsewhere := f.storeOn(30, 1, "block1", "block2"), f.storeOn(3, 1, "block3", "block4")
		proofs := &fakeProofs{long: ids[:20]}
		f.proveWith(proofs)
		f.replaceDisk("block1", diskBytes)
		f.within(5*time.Second, "the others are proved", f.areWhole(ids[20:]...))

		f.replaceDisk("block3", diskBytes)
		f.within(10*time.Second, "block3 has caught up", func() bool { return !f.server("block3").CatchingUp && f.areWhole(elsewhere...)() })
		time.Sleep(3 * time.Minute)
		proofs.mu.Lock()
		defer proofs.mu.Unlock()
		for _, id := range proofs.long {
			if proofs.begun[id] != 1 {
				f.Errorf("the proof of arena %d was begun %d times", id, proofs.begun[id])
			}
		}
	})
}

func TestNewWorkDoesNotQueueBehindStepsThatKeepFailing(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		ids := f.storeOn(13, 1, "block1", "block2")
		f.proveWith(&fakeProofs{failing: ids[:12]})
		unprove := func(ids ...paddock.ArenaID) {
			f.update(func(tx kv.Tx) {
				for _, id := range ids {
					record := schema.Get[schema.Arena](tx, schema.ArenaKey(id))
					record.CopyOn("block2").State = schema.Unproved
					schema.PutArena(tx, id, record)
				}
			})
			f.status()
		}
		unprove(ids[:12]...)
		time.Sleep(70 * time.Second)
		for range 30 {
			if time.Sleep(time.Second); !strings.Contains(f.status().HeldUp, "a bad route") {
				f.Fatalf("the status is %+v", f.status())
			}
		}
		unprove(ids[12])
		f.start("block3", memdisk.New(diskBytes)) // any news of a server begins a pass
		f.within(2*time.Second, "it is proved", f.areWhole(ids[12]))
	})
}

func TestARebuildGoesRoundAServerThatCannotReachItsSource(t *testing.T) {
	inFarm(t, 4, 2, func(f *farm) {
		ids := f.storeOn(12, 1, "block1", "block2")
		mend := f.net.Partition([]string{"block1"}, []string{"block3"})
		f.kill("block2")
		f.within(10*grace, "block4 has them all", func() bool {
			return !slices.ContainsFunc(ids, func(id paddock.ArenaID) bool {
				return !slices.Contains(f.record(id).In(schema.Whole, schema.Unproved), "block4")
			})
		})
		mend()
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestArenasAtRiskAreCountedDuringADrain(t *testing.T) {
	inFarm(t, 4, 2, func(f *farm) {
		f.storeOn(4, 4, "block1", "block2") // all of which move at once
		others := f.storeOn(3, 1, "block3", "block4")
		f.start("block1", f.kill("block1"), atRate(mib/8))
		f.awaitHealth()
		f.expect(f.setState("block1", schema.Draining), nil)
		time.Sleep(7 * time.Second)
		if s := f.status(); s.AtRiskArenas > 0 {
			f.Errorf("those that are moving have all their copies, and the status is %+v", s)
		}
		mend := f.net.Isolate("block4")
		f.within(grace/2, "they are counted", func() bool { return f.status().AtRiskArenas >= len(others) })
		mend()
		f.within(grace/2, "they are counted no more", func() bool { return f.status().AtRiskArenas == 0 })
	})
}

func TestAServerThatIsBackIsNotSaidToBeDownWhileItsProofLasts(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		ids := f.storeOn(1, 1, "block1", "block2")
		f.proveWith(&fakeProofs{long: ids})
		disk := f.kill("block2")
		f.replaceDisk("block1", diskBytes)
		f.await("block2 is blamed", func() bool { return strings.Contains(f.status().HeldUp, "block2 is down") })
		f.start("block2", disk)
		time.Sleep(time.Minute)
		if s := f.status(); s.HeldUp != "" || f.areWhole(ids...)() {
			f.Errorf("during the proof, the status is %+v", s)
		}
	})
}
