package arena_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

func (f *farm) setState(name string, state schema.ServerState) error {
	_, err := try(f, f.router, arena.SetState, arena.SetStateRequest{Name: name, State: state})
	return err
}

func TestAServerCatchesUpWhateverDiskItReturnsWith(t *testing.T) {
	for _, disk := range []string{"own", "old", "empty"} {
		for _, copies := range []int{2, 3} {
			t.Run(fmt.Sprint(disk, " of ", copies), func(t *testing.T) {
				inFarm(t, 4, copies, func(f *farm) {
					m := f.mount("mount1")
					tenures := m.fill(6)
					disks := map[string]*memdisk.Disk{"old": f.disks["block1"].Clone(), "empty": memdisk.New(diskBytes)}
					for _, tenure := range tenures {
						m.write(tenure, noise(1000))
					}
					m.fill(6)
					disks["own"] = f.kill("block1")
					mend := f.net.Partition([]string{"block1"}, []string{"block2", "block3", "block4"})
					f.start("block1", disks[disk])
					if time.Sleep(grace / 2); !slices.Equal(f.status().CatchingUp(), []string{"block1"}) {
						f.Fatalf("got %+v", f.status())
					}
					mend()
					f.awaitHealth()
					f.checkEveryCopy()
					for _, piece := range f.pieces {
						if f.record(piece.Arena).Version != 1 {
							f.Fatal("a short restart began a rebuild")
						}
					}
				})
			})
		}
	}
}

func TestALostServersCopiesAreRebuiltAndItIsRefilledOnItsReturn(t *testing.T) {
	inFarm(t, 4, 2, func(f *farm) {
		f.mount("mount1").fill(20)
		held := f.server("block1").UsedBytes
		mend := f.net.Isolate("block1")
		if time.Sleep(grace / 2); f.status().AtRiskArenas != int(held/20_000) {
			f.Fatalf("block1 has %d bytes, and the status is %+v", held, f.status())
		}
		f.awaitHealth()
		f.checkEveryCopy()

		mend()
		f.await("it has only what it should, and its share", func() bool {
			s := f.status()
			return s.UsedBytes == 2*20*20_000 && s.Servers[0].Up && s.Servers[0].UsedBytes >= 8*20_000
		})
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestNoArenaIsAtRiskOnceAServerThatMissedNothingHasCaughtUp(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenure := m.fill(1)[0]
		m.seal(tenure)
		f.awaitNoOwner(tenure.Arena)
		for range 30 { // a pass that follows for another reason would hide it
			time.Sleep(10 * time.Second)
			f.start("block1", f.kill("block1"))
			time.Sleep(5 * time.Second)
			if s := f.status(); len(s.CatchingUp()) > 0 || s.AtRiskArenas > 0 {
				f.Errorf("got %+v", s)
			}
		}
	})
}

func TestTheCopiesOfAServerInACrashLoopAreRebuilt(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		tenure := f.mount("mount1").fill(1)[0]
		sick := tenure.Addrs[0]
		mend := f.net.Partition([]string{sick}, tenure.Addrs[1:]) // so that no run catches up
		for began := time.Now(); time.Since(began) < 2*grace; time.Sleep(time.Second) {
			f.start(sick, f.kill(sick))
		}
		if copies := f.record(tenure.Arena).Listed(); slices.Contains(copies, sick) || len(copies) != 2 {
			f.Fatalf("%s keeps stopping, and the copies are on %v", sick, copies)
		}
		mend()
		f.await("its last run has lasted", func() bool { return f.server(sick).Up })
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestAServerThatKeepsRestartingIsStillTheSourceOfItsOnlyCopy(t *testing.T) {
	for _, partner := range []string{"dead", "wiped"} {
		t.Run(partner, func(t *testing.T) {
			inFarm(t, 4, 2, func(f *farm) {
				tenure := f.mount("mount1").fill(1)[0]
				shaky, other := tenure.Addrs[0], tenure.Addrs[1]
				restartFor := func(span time.Duration) {
					for began := time.Now(); time.Since(began) < span; time.Sleep(grace / 8) {
						f.start(shaky, f.kill(shaky))
					}
				}
				mend := f.net.Partition([]string{shaky}, []string{other}) // so that no run catches up
				restartFor(grace / 2)
				if f.kill(other); partner == "wiped" {
					f.start(other, memdisk.New(diskBytes))
					restartFor(2 * grace)
				}
				mend()
				restartFor(3 * grace)
				if status := f.status(); status.AtRiskArenas > 0 || !f.server(shaky).Up {
					f.Fatalf("the copies are on %v, and the status is %+v", f.record(tenure.Arena).Listed(), status)
				}
			})
		})
	}
}

func TestAnEmptyDiskIsNoSourceForARebuild(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		tenure := f.mount("mount1").fill(1)[0]
		wiped, away := tenure.Addrs[0], tenure.Addrs[1]
		disk := f.kill(away)
		f.kill(wiped)
		f.start(wiped, memdisk.New(diskBytes))
		if time.Sleep(3 * grace); len(f.status().CatchingUp()) != 2 || f.status().AtRiskArenas != 1 {
			f.Fatalf("the only copy is away, and the status is %+v", f.status())
		}
		f.start(away, disk)
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestALostServerThatReturnsGivesUpWhatOnlyItHas(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		m := f.mount("mount1")
		tenure := m.take()
		old := f.disks[tenure.Addrs[0]].Clone()
		m.write(tenure, noise(100))
		disk := f.kill(tenure.Addrs[1])
		f.kill(tenure.Addrs[0])
		f.start(tenure.Addrs[0], old)
		f.awaitHealth()

		f.start(tenure.Addrs[1], disk)
		f.await("it is back", func() bool { return f.server(tenure.Addrs[1]).Up })
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestAServerIsDrainedAndRemovedAcrossAChangeOfLeader(t *testing.T) {
	for copies := 1; copies <= 3; copies++ {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			inFarm(t, copies+1, copies, func(f *farm) {
				m := f.mount("mount1")
				m.seal(m.fill(12)[5])
				f.net.Delay("*", "*", 20*time.Millisecond)
				f.expect(f.setState("block1", schema.Draining), nil)
				f.expect(f.setState("block2", schema.Draining), syscall.EINVAL)
				f.expect(f.setState("block9", schema.Draining), syscall.ENOENT)
				f.restartMeta()
				f.await("it is drained", func() bool { s := f.server("block1"); return s.Drained && s.UsedBytes == 0 })
				m.fill(6)
				f.expect(f.setState("block1", schema.Removing), nil)
				f.await("it is removed", func() bool { return len(f.status().Servers) == copies })
				f.kill("block1")
				f.checkEveryCopy()
			})
		})
	}
}

func TestTheOnlyCopyIsGivenUpOnlyWhenTheOperatorInsists(t *testing.T) {
	inFarm(t, 2, 1, func(f *farm) {
		holder := f.mount("mount1").fill(1)[0].Addrs[0]
		f.kill(holder)
		f.expect(f.setState(holder, schema.Removing), nil)
		if time.Sleep(3 * grace); !f.server(holder).CatchingUp {
			f.Fatalf("got %+v", f.status())
		}
		f.expect(f.setState(holder, schema.Abandoned), nil)
		f.await("it is removed", func() bool { return len(f.status().Servers) == 1 })
	})
}

func TestDataSpreadsToANewServer(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		f.mount("mount1").fill(15)
		f.start("block3", memdisk.New(diskBytes))
		f.await("it has its share", func() bool { return f.server("block3").UsedBytes >= 9*20_000 })
		f.awaitHealth()
		f.checkEveryCopy()
	})
}

func TestAReadThatFailsItsChecksumMendsTheCopy(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenure, contents := m.take(), noise(3000)
		piece := m.write(tenure, contents)
		// A reader starts with one copy or the other, so exactly one of these is noticed at once.
		for _, addr := range tenure.Addrs {
			f.disks[addr].Rot(contents[:16])
			if m.mustRead(piece, contents); len(f.whereIs(piece)) == 2 {
				return
			}
			_, err := block.Mend.Call(f.Context(), f.pool.To(addr), &block.MendRequest{Piece: piece, Sources: tenure.Addrs})
			f.expect(err, nil)
		}
		f.Fatal("no read had the bad copy mended")
	})
}

func TestOnlyOneReadWaitsForASilentServerAndItIsTrustedAgainOnItsReturn(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenure, contents := m.take(), noise(3000)
		piece := m.write(tenure, contents)
		reader := data.NewReader(m.router, m.pool)
		slowReads := func() (count int) {
			for range 30 {
				began := time.Now()
				if m.mustReadWith(reader, piece, contents); time.Since(began) > 100*time.Millisecond {
					count++
				}
				time.Sleep(time.Second)
			}
			return count
		}
		// Reads begin with one copy or the other. If that one stayed a suspect, none would wait the second time.
		for range 2 {
			waits := 0
			for _, addr := range tenure.Addrs {
				mend := f.net.Partition([]string{"mount1"}, []string{addr})
				waits += slowReads()
				mend()
				waits += slowReads()
			}
			if waits != 1 {
				f.Fatalf("%d reads waited", waits)
			}
		}
	})
}

func TestNoConfirmedPieceIsLostWhileServersComeAndGo(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inFarm(t, 4, 2, func(f *farm) {
				f.net.Seed(seed)
				f.net.Delay("*", "*", 10*time.Millisecond)
				stop := f.mount("mount1").keepWriting()
				random := rand.New(rand.NewPCG(seed, 0))
				for range 5 {
					f.upset(fmt.Sprint("block", 1+random.IntN(4)), random)
					f.awaitHealth()
				}
				stop()
				f.awaitHealth()
				f.checkEveryCopy()
			})
		})
	}
}

// keepWriting stores pieces through a real writer, and fails the test if one is refused.
func (m *mount) keepWriting() (stop func()) {
	writer, stopped := data.NewWriter(m.Lease, m.router, m.pool, quiet), make(chan struct{})
	var writing sync.WaitGroup
	writing.Go(func() {
		for {
			write, err := writer.Store(m.T.Context(), noise(2000))
			if err != nil {
				m.Errorf("a write failed: %v", err)
				return
			}
			m.pieces = append(m.pieces, write.Piece)
			writer.Settle(write)
			select {
			case <-stopped:
				return
			case <-time.After(200 * time.Millisecond):
			}
		}
	})
	return func() { close(stopped); writing.Wait(); writer.Close() }
}

// upset makes one server fail or drain for a while, perhaps across a change of leader.
func (f *farm) upset(name string, random *rand.Rand) {
	old := f.disks[name].Clone()
	time.Sleep(time.Second)
	var end func()
	switch way := random.IntN(6); way {
	case 0:
		end = f.net.Isolate(name)
	case 1:
		f.disks[name].Stall()
		end = f.disks[name].Resume
	case 2:
		f.expect(f.setState(name, schema.Draining), nil)
		end = func() { f.expect(f.setState(name, schema.Active), nil) }
	default:
		disk := []*memdisk.Disk{f.kill(name), old, memdisk.New(diskBytes)}[way-3]
		end = func() { f.start(name, disk) }
	}
	time.Sleep([]time.Duration{0, time.Second, grace + time.Second}[random.IntN(3)] + time.Duration(random.IntN(500))*time.Millisecond)
	if random.IntN(3) == 0 {
		f.restartMeta()
	}
	end()
}

func TestADiscardDuringAMoveReachesTheNewCopy(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenure := m.take()
		for range 4 {
			m.write(tenure, noise(schema.MaxPieceBytes))
		}
		f.start("block3", memdisk.New(diskBytes), func(c *block.Config) { c.MergeBytesPerSecond = schema.MaxPieceBytes })
		f.await("it has joined", func() bool { return f.server("block3").Up })
		f.expect(f.setState("block1", schema.Draining), nil)
		f.await("it has begun to fill", func() bool { return f.server("block3").UsedBytes > 0 })

		_, err := m.send(tenure, noise(1), "block2")
		f.expect(err, paddock.ErrBadToken)
		first := []block.ArenaRanges{{Arena: tenure.Arena, Ranges: []block.Range{{To: schema.MaxPieceBytes}}}}
		for _, name := range f.record(tenure.Arena).Listed() {
			_, err := block.Discard.Call(f.Context(), f.pool.To(name), &block.DiscardRequest{Arenas: first})
			f.expect(err, nil)
		}
		f.pieces = f.pieces[1:]
		f.await("it is drained", func() bool { return f.server("block1").Drained })
		f.checkEveryCopy()
		if got := f.status().UsedBytes; got != 2*3*schema.MaxPieceBytes {
			f.Errorf("%d bytes are used", got)
		}
	})
}

func TestOneDamagedRecordStopsNoOtherArenasRebuild(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		m := f.mount("mount")
		damaged := m.take("block3")
		m.write(m.take("block3"), noise(20_000))
		sound := f.record(damaged.Arena)
		put := func(value []byte) {
			f.expect(f.store.Update(f.Context(), paddock.Control, func(tx kv.Tx) error {
				tx.Put(schema.ArenaKey(damaged.Arena), value)
				return nil
			}), nil)
		}
		put([]byte("garbage"))
		f.kill("block1")
		must(f, arena.SetState, arena.SetStateRequest{Name: "block1", State: schema.Removing})
		f.await("the other arena is rebuilt", func() bool { return len(f.whereIs(f.pieces[0])) == 2 })
		time.Sleep(time.Minute)
		if s := f.server("block1"); s.Drained || !s.CatchingUp || f.status().HeldUp == "" {
			f.Errorf("the damaged record may list block1, yet the status is %+v", f.status())
		}
		if pending := f.status().PendingArenas; pending != 1 {
			f.Errorf("%d arenas are pending, and only with one does the command say what holds them up", pending)
		}
		put(schema.Encode(sound))
		f.await("block1 is forgotten", func() bool { return f.server("block1").Name == "" })
	})
}

func TestADiskWithABadSectorIsDrained(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		m := f.mount("m")
		tenure := m.take()
		data := noise(20_000)
		m.write(tenure, data)
		m.seal(tenure)
		time.Sleep(time.Second)
		sick := tenure.Addrs[0]
		disk := f.kill(sick)
		disk.Scratch(data[:32])
		f.start(sick, disk)
		f.awaitHealth()
		must(f, arena.SetState, arena.SetStateRequest{Name: sick, State: schema.Draining})
		f.await("it is drained", func() bool { return f.server(sick).Drained })
		f.checkEveryCopy()
	})
}

func TestForceGivesUpNothingOfAServerThatWasUp(t *testing.T) {
	inFarm(t, 2, 1, func(f *farm) {
		m := f.mount("mount1")
		m.fill(1)
		m.fence()
		holder := f.record(f.pieces[0].Arena).Listed()[0]
		other := map[string]string{"block1": "block2", "block2": "block1"}[holder]
		mend := f.net.Cut(other, holder) // which holds up the move
		f.expect(f.setState(holder, schema.Abandoned), nil)
		disk := f.kill(holder)
		mend()
		time.Sleep(3 * grace)
		if f.server(holder).Name == "" {
			f.Fatal("it is forgotten, with the only copy")
		}
		f.start(holder, disk)
		f.await("it is forgotten", func() bool { return f.server(holder).Name == "" })
		f.checkEveryCopy()
	})
}

// A namedFile is a disk that can be told from its copies.
type namedFile struct {
	*memdisk.Disk
	identity uint64
}

func (f namedFile) Identity() uint64 { return f.identity }

// restartOn restarts the servers together, on their disks as files of that identity.
func (f *farm) restartOn(identity uint64, names ...string) {
	disks := map[string]*memdisk.Disk{}
	for _, name := range names {
		disks[name] = f.kill(name)
	}
	f.startOn(identity, disks)
	f.awaitHealth()
}

func (f *farm) startOn(identity uint64, disks map[string]*memdisk.Disk) {
	for name, disk := range disks {
		f.start(name, disk, func(c *block.Config) { c.Disk = namedFile{disk, identity} })
	}
	time.Sleep(5 * time.Second)
}

// afterWrongDisks runs a test once two servers, whose files have identity 1, have run on empty or older disks and been stopped.
func afterWrongDisks(t *testing.T, test func(f *farm, m *mount, originals map[string]*memdisk.Disk)) {
	for _, kind := range []string{"empty", "older"} {
		t.Run(kind, func(t *testing.T) {
			inFarm(t, 2, 2, func(f *farm) {
				proofs := &fakeProofs{}
				f.proveWith(proofs)
				f.restartOn(1, "block1", "block2")
				m := f.mount("mount1")
				others, originals := map[string]*memdisk.Disk{}, map[string]*memdisk.Disk{}
				for name, disk := range f.disks {
					others[name] = map[string]*memdisk.Disk{"empty": memdisk.New(diskBytes), "older": disk.Clone()}[kind]
				}
				m.fill(2)
				time.Sleep(5 * time.Second)
				for name := range others {
					originals[name] = f.kill(name)
				}
				proofs.findLosses.Store(true)
				f.startOn(2, others)
				for name := range others {
					f.kill(name)
				}
				f.await("both are down", func() bool { return !f.server("block1").Up && !f.server("block2").Up }) // or the fake would prove their disks
				proofs.findLosses.Store(false)
				test(f, m, originals)
				time.Sleep(5 * time.Second)
				m.fill(1)
				f.checkEveryCopy()
			})
		})
	}
}

func TestOriginalsThatReturnAfterEmptyOrOlderDisksAreNotDoubted(t *testing.T) {
	afterWrongDisks(t, func(f *farm, _ *mount, originals map[string]*memdisk.Disk) {
		f.startOn(1, originals)
		f.awaitHealth()
	})
}

func TestExactCopiesThatFollowEmptyOrOlderDisksTakeNoFile(t *testing.T) {
	for _, end := range []string{"the originals return", "the operator accepts one"} {
		t.Run(end, func(t *testing.T) {
			afterWrongDisks(t, func(f *farm, m *mount, originals map[string]*memdisk.Disk) {
				f.startOn(3, originals)
				time.Sleep(2 * time.Minute)
				if _, err := m.tryTake(); err == nil {
					f.Fatal("an arena was lent on copies alone")
				}
				if end == "the originals return" {
					f.restartOn(1, "block1", "block2")
				} else {
					f.expect(f.setState("block1", schema.Active), nil)
				}
			})
		})
	}
}

func TestADiskThatIsRefilledFromAnExactCopyDoesNotVouchForIt(t *testing.T) {
	for _, end := range []string{"the copy's original returns", "the operator accepts the copy"} {
		t.Run(end, func(t *testing.T) {
			inFarm(t, 2, 2, func(f *farm) {
				f.restartOn(1, "block1", "block2")
				m := f.mount("mount1")
				m.fill(2)
				time.Sleep(5 * time.Second)
				f.kill("block1")
				f.startOn(2, map[string]*memdisk.Disk{"block1": memdisk.New(diskBytes), "block2": f.kill("block2")})
				time.Sleep(2 * time.Minute)
				if _, err := m.tryTake(); err == nil {
					f.Fatal("an arena was lent with no original at hand")
				}
				if end == "the copy's original returns" {
					f.restartOn(1, "block2")
				} else {
					f.expect(f.setState("block2", schema.Active), nil)
				}
				f.within(5*time.Second, "none stands in", func() bool { return !f.server("block1").StandIn && !f.server("block2").StandIn })
				m.fill(1)
				f.checkEveryCopy()
			})
		})
	}
}

func TestOlderCopiesThatLackNoFileAreDoubtedUnlessTheLeaderIsNew(t *testing.T) {
	for _, end := range []string{"the originals return", "the operator accepts one", "the leader was new"} {
		t.Run(end, func(t *testing.T) {
			inFarm(t, 2, 2, func(f *farm) {
				f.restartOn(1, "block1", "block2")
				m := f.mount("mount1")
				m.fill(1)
				time.Sleep(5 * time.Second)
				copies, originals, kept := map[string]*memdisk.Disk{}, map[string]*memdisk.Disk{}, len(f.pieces)
				for name, disk := range f.disks {
					copies[name] = disk.Clone()
				}
				m.fill(1)
				f.pieces = f.pieces[:kept] // as if that file had been deleted
				time.Sleep(5 * time.Second)
				for name := range copies {
					originals[name] = f.kill(name)
				}
				if end == "the leader was new" {
					f.restartMeta()
				}
				f.startOn(2, copies)
				time.Sleep(2 * time.Minute)
				if _, err := m.tryTake(); (err == nil) != (end == "the leader was new") {
					f.Fatalf("asking for an arena on the copies gave %v", err)
				}
				switch end {
				case "the originals return":
					f.kill("block1")
					f.kill("block2")
					f.startOn(1, originals)
				case "the operator accepts one":
					f.expect(f.setState("block1", schema.Active), nil)
				}
				f.within(5*time.Second, "none stands in", func() bool { return !f.server("block1").StandIn && !f.server("block2").StandIn })
				m.fill(1)
				f.checkEveryCopy()
			})
		})
	}
}

func TestExactCopiesOfAllDisksTakeNoFileUntilOneIsSure(t *testing.T) {
	for _, end := range []string{"the originals return", "one original returns", "the operator accepts one"} {
		t.Run(end, func(t *testing.T) {
			inFarm(t, 2, 2, func(f *farm) {
				f.restartOn(1, "block1", "block2")
				m := f.mount("mount1")
				m.fill(2)
				time.Sleep(5 * time.Second)
				f.restartOn(2, "block1", "block2")
				f.restartMeta()
				f.restartOn(2, "block1", "block2")
				time.Sleep(2 * time.Minute)
				if _, err := m.tryTake(); err == nil {
					f.Fatal("an arena was lent on copies alone")
				}
				switch end {
				case "the originals return":
					f.restartOn(1, "block1", "block2")
				case "one original returns":
					f.restartOn(1, "block1")
				default:
					f.expect(f.setState("block1", schema.Active), nil)
				}
				f.within(5*time.Second, "none stands in", func() bool { return !f.server("block1").StandIn && !f.server("block2").StandIn })
				m.fill(1)
				f.checkEveryCopy()
			})
		})
	}
}
