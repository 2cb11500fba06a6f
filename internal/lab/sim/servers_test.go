package sim

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/net/route"
)

// maxStall is how long the loss of a server may hold up a call.
const maxStall = 2 * time.Second

func waysToLose() map[string]func(*Node) (end func()) {
	return map[string]func(*Node) func(){
		"killed":        (*Node).Kill,
		"without power": (*Node).CutPower,
		"paused":        (*Node).Pause,
		"cut off":       func(n *Node) func() { return n.cluster.Net.Isolate(n.Name) },
	}
}

func TestLosingAnyServerStallsCallsBriefly(t *testing.T) {
	for name, lose := range waysToLose() {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				for _, n := range c.Servers() {
					names := c.publishEverywhere(a, n.Name+"-")
					end := lose(n)
					var calls []<-chan error
					for _, name := range names {
						calls = append(calls,
							inBackground(func() error { return a.WriteFile(name+".new", contentOf(name)) }),
							inBackground(func() error { _, err := b.ReadFile(name); return err }))
					}
					c.within(maxStall, "working without "+n.Name, func() {
						for _, call := range calls {
							c.Must(<-call)
						}
					})
					end()
					c.AwaitHealth()
					time.Sleep(10 * time.Second)
				}
			})
		})
	}
}

func TestDeposedLeaderAnswersNoStaleRead(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "input")
		deposed := []string{c.Leader(paddock.Control).Name, a.Name}
		time.AfterFunc(8*time.Second, c.Net.Partition(deposed, append(Names(c.followers()), b.Name)))
		c.Must(b.Unlink("input"))
		if _, err := a.Stat("input"); !errors.Is(err, syscall.ENOENT) {
			c.Fatalf("got %v", err)
		}
	})
}

func TestFlappingServerDisturbsNobody(t *testing.T) {
	shape := Usual()
	shape.Partitions = 1
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		flapper := c.followers()[0]
		for flap := range 10 {
			time.AfterFunc(3*time.Second, c.Net.Isolate(flapper.Name))
			for i := range 16 {
				c.within(100*time.Millisecond, "a call", func() { c.publish(a, fmt.Sprint(flap, "-", i)) })
				time.Sleep(250 * time.Millisecond)
			}
		}
	})
}

// waysToForget replace a disk, some time after a first call has prepared for it.
func waysToForget() map[string]func(disk) (forget func()) {
	return map[string]func(disk) func(){
		"an empty disk": func(d disk) func() { return d.Wipe },
		"an old disk": func(d disk) func() {
			defer d.node().Kill()()
			return d.BackUp()
		},
	}
}

// C is down, A and B commit, A is lost, and B comes back without the commit, together with C.
func TestNothingCommitsWhileOnlyTheAbsentServerRemembers(t *testing.T) {
	for name, prepare := range waysToForget() {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, writer, reader *Mount) {
				a, b, third := c.Metas[0], c.Metas[1], c.Metas[2]
				forget := prepare(b)
				c.AwaitHealth()
				restartThird := third.Kill()
				names := c.publishEverywhere(writer, "shot")
				restartA, restartB := a.Kill(), b.Kill()
				forget()
				restartB()
				restartThird()

				change := inBackground(func() error { return writer.Mkdir("later") })
				look := inBackground(func() error { _, err := reader.Stat(names[0]); return err })
				if time.Sleep(time.Minute); len(change)+len(look) > 0 {
					c.Fatal("the two servers that do not remember gave an answer")
				}
				restartA()
				c.Must(errors.Join(<-change, <-look))
				c.AwaitHealth()
				a.Kill()
				c.expect(reader, names...)
			})
		})
	}
}

func TestTwoServersComeBackByThemselvesAfterPowerLossEverywhere(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		names := c.publishEverywhere(a, "shot")
		c.Leader(paddock.Control).CutPower() // for good
		Together(c.Nodes(), (*Node).CutPower)()
		c.AwaitMounts()
		c.expect(b, names...)
		c.publishEverywhere(a, "later")
	})
}

func TestBlockServerThatForgotGetsItsCopiesBack(t *testing.T) {
	for name, prepare := range waysToForget() {
		t.Run(name, func(t *testing.T) {
			shape := Usual()
			shape.Block = 2
			scenario(t, shape, func(c *Cluster, a, b *Mount) {
				c.publish(a, "early")
				forget := prepare(c.Blocks[0])
				c.publish(a, "late")
				restart := c.Blocks[0].Kill()
				forget()
				restart()
				c.expect(a, "early", "late")
				c.AwaitHealth()
				c.Blocks[1].Kill()
				c.expect(b, "early", "late")
			})
		})
	}
}

func TestDiscardIsNotForgottenByADiskThatGoesBackWhileTheOtherCopyHasYetToHear(t *testing.T) {
	shape := Usual()
	shape.Block = 2
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(b, "deleted", "kept")
		c.Must(b.Unmount())
		early, late := c.Blocks[0], c.Blocks[1]
		time.Sleep(2 * time.Second)
		restore := early.BackUp()
		c.Must(a.Unlink("deleted"))
		var once sync.Once
		defer c.Watch(func(answer Answer) {
			if answer.Method == "block.Discard" && answer.Server == early.Name {
				once.Do(func() {
					time.AfterFunc(10*time.Millisecond, func() { defer early.Kill()(); restore() })
				})
			}
		})()
		hurry := c.Net.Delay(c.Leader(paddock.Control).Name, late.Name, 300*time.Millisecond)
		time.Sleep(4 * time.Second)
		hurry()
		c.AwaitHealth()
		c.CheckOffline()
	})
}

func TestArenaThatIsDroppedInTheMiddleOfAMergeLeavesNoCopyBehind(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		away := c.copiesOf(a, "frame")[0]
		restart := away.Kill()
		c.Await("the copy is rebuilt", 2*time.Minute, func() bool { return !slices.Contains(c.copiesOf(a, "frame"), away) })
		c.Must(a.Unmount())
		var surveyed atomic.Bool
		defer c.Watch(func(answer Answer) {
			if answer.Method == "block.Survey" && answer.Server == away.Name && !surveyed.Swap(true) {
				b.Unlink("frame")
				time.Sleep(15 * time.Second)
			}
		})()
		restart()
		c.AwaitHealth()
		c.CheckOffline()
	})
}

func TestArenaThatIsDroppedBeforeItsOldCopyIsDismissedLeavesNoCopyBehind(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		leaving := c.copiesOf(a, "frame")[0]
		c.Must(a.Unmount())
		var merges atomic.Int32
		problems := make(chan int, 1)
		defer c.Watch(func(answer Answer) {
			// The first merge fills the new copy. The second offers it the old one, which is no longer listed.
			if answer.Method == "block.Merge" && merges.Add(1) == 2 {
				b.Unlink("frame")
				time.Sleep(15 * time.Second)
				report, _ := check.ScrubOnce(c.ctx, c.router, check.Options{})
				problems <- int(report.Problems)
			}
		})()
		_, err := route.Call(c.ctx, c.router, paddock.Control, arena.SetState, &arena.SetStateRequest{Name: leaving.Name, State: schema.Draining})
		if c.Must(err); <-problems > 0 {
			c.Fatal("the scrubber found the old copy, and no sweep was due")
		}
	})
}

func TestScrubberRaisesNoAlarmOverAServerThatIsCatchingUp(t *testing.T) {
	shape := Usual()
	shape.Block = 2
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "deleted", "kept")
		restore := c.Blocks[0].BackUp()
		c.publish(a, "late")
		c.Must(a.Unlink("deleted"))
		c.Must(a.Unmount())
		time.Sleep(10 * time.Second)
		restart := c.Blocks[0].Kill()
		restore()
		mend := c.Net.Partition([]string{c.Blocks[0].Name}, []string{c.Blocks[1].Name})
		restart()
		time.Sleep(2 * time.Second)
		report, err := check.ScrubOnce(c.ctx, c.router, check.Options{})
		if c.Must(err); report.Problems > 0 || !slices.Equal(report.Unexamined, []string{c.Blocks[0].Name}) {
			c.Fatalf("it left out %v, and found %v", report.Unexamined, report.Findings)
		}
		mend()
		c.AwaitHealth()
		c.CheckOffline()
	})
}

func TestLostCopiesAreRebuiltOnTheSurvivors(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		copies[0].CutPower()
		for range 15 {
			if time.Sleep(time.Minute); !slices.Contains(c.copiesOf(a, "frame"), copies[0]) {
				break
			}
		}
		copies[1].CutPower()
		c.expect(b, "frame")
	})
}

func TestShortRestartCopiesNothing(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		fetches := c.overhear("block.Fetch")
		time.AfterFunc(10*time.Second, c.copiesOf(a, "frame")[0].Kill())
		time.Sleep(time.Minute)
		if c.AwaitHealth(); len(fetches()) > 0 {
			c.Fatalf("data was copied: %v", fetches())
		}
	})
}

func TestWriteIsNeverConfirmedWithTooFewCopies(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		f := c.beginWriting(a, "frame")
		restart := Together(c.Blocks[1:], (*Node).Kill)
		c.Must(f.Write(tooLate, 0))
		if f.Close() == nil {
			c.Fatal("close succeeded with one block server")
		}
		restart()
		c.expect(b, "frame")
	})
}

func TestRottenCopyIsReadAroundAndMended(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		if copies[0].Disk().Rot(contentOf("frame")[100:132]) == 0 {
			c.Fatal("nothing rotted")
		}
		time.AfterFunc(5*time.Second, copies[1].Pause()) // so that the reader meets the bad copy
		c.expect(b, "frame")
		time.Sleep(time.Minute)
		copies[1].Kill()
		c.expect(a, "frame")
	})
}

func TestSoundCopyThatReturnsIsNotDroppedForOneRebuiltFromRot(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		rotten, away := copies[0], copies[1]
		rotten.Disk().Rot(contentOf("frame")[100:132])
		restart := away.Kill()
		c.Await("the copy is rebuilt", 2*time.Minute, func() bool { return !slices.Contains(c.copiesOf(a, "frame"), away) })
		if report, err := check.ScrubOnce(c.ctx, c.router, check.Options{}); err != nil || report.DamagedFiles > 0 {
			c.Fatalf("the scrubber gave up on %v (%v)", report.DamagedPaths, err)
		}
		time.AfterFunc(5*time.Second, restart)
		c.expect(b, "frame")
		c.AwaitHealth()
		c.CheckOffline()
	})
}

func TestFailedSyncStopsTheServer(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "before")
		for _, stopped := range []<-chan struct{}{c.Leader(paddock.Control).FailSyncs(), c.copiesOf(a, "before")[0].FailSyncs()} {
			c.publish(a, "after")
			select {
			case <-stopped:
			case <-time.After(10 * time.Second):
				c.Fatal("the server carries on")
			}
		}
		c.expect(b, "before", "after")
	})
}

func TestFailedSyncStopsAServerWhoseScrubIsWaitingForAnother(t *testing.T) {
	shape := Usual()
	shape.Partitions = 1
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "before")
		var held atomic.Bool
		defer c.Watch(func(answer Answer) {
			if answer.Method == block.Verify.Name && !held.Swap(true) {
				time.Sleep(30 * time.Second)
			}
		})()
		var scrub sync.WaitGroup
		defer scrub.Wait()
		scrub.Go(func() { check.ScrubOnce(c.ctx, c.router, check.Options{}) })
		c.Await("the scrub waits", time.Minute, held.Load)
		stopped := c.Leader(paddock.Control).FailSyncs()
		c.publish(a, "after")
		select {
		case <-stopped:
		case <-time.After(10 * time.Second):
			c.Fatal("the server carries on")
		}
	})
}

func TestFullDisksRefuseGrowthButNotDeletes(t *testing.T) {
	for name, fill := range map[string]func(*Cluster) (makeRoom func()){
		"block":    func(c *Cluster) func() { return all(c.Blocks[0].Fill(), c.Blocks[1].Fill(), c.Blocks[2].Fill()) },
		"metadata": func(c *Cluster) func() { return all(c.Metas[0].Fill(), c.Metas[1].Fill(), c.Metas[2].Fill()) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				c.publish(a, "kept", "deleted")
				makeRoom := fill(c)
				time.Sleep(10 * time.Second)
				if err := a.WriteFile("large", slices.Repeat(contentOf("large"), 300)); paddock.Errno(err) != syscall.ENOSPC {
					c.Fatalf("got %v", err)
				}
				c.Must(a.Unlink("deleted"))
				c.expect(b, "kept")
				makeRoom()
				c.Await("writes succeed", 15*time.Second, func() bool { return a.WriteFile("later", contentOf("later")) == nil })
				c.expect(b, "kept", "later")
			})
		})
	}
}

func TestReadIsNotFailedByAnAppendBesideItThatFindsNoRoom(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "log")
		appender, err := a.Open("log", os.O_WRONLY|os.O_APPEND)
		c.Must(err)
		c.Must(appender.Write([]byte("more"), 0))
		defer c.Metas[0].Fill()()
		time.Sleep(1500 * time.Millisecond) // the server has noticed, and the mount has yet to publish
		c.expect(a, "log")
		if err := appender.Close(); paddock.Errno(err) != syscall.ENOSPC {
			c.Fatalf("the close gave %v", err)
		}
	})
}

func TestBlockServerOnABlankAndFullDiskWaitsForRoom(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, _, _ *Mount) {
		restart := c.Blocks[0].Kill()
		c.Blocks[0].Wipe()
		time.AfterFunc(10*time.Second, c.Blocks[0].Fill())
		restart()
		c.AwaitHealth()
	})
}

func TestDamagedReplicaIsRebuiltFromTheOthers(t *testing.T) {
	for _, suffix := range []string{".log", ".sst"} {
		t.Run(suffix, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				damaged := c.Metas[0]
				names := c.publishEverywhere(a, "early")
				damaged.Kill()() // a start turns the journal into a table
				c.AwaitHealth()
				names = append(names, c.publishEverywhere(a, "late")...)
				restart := damaged.Kill()
				if !damaged.Damage(suffix) {
					c.Fatal("there is nothing to damage")
				}
				restart()
				for _, other := range c.Metas[1:] {
					c.AwaitHealth()
					restart := other.Kill()
					c.expect(b, names...)
					restart()
				}
				c.AwaitHealth()
				c.CheckOffline()
			})
		})
	}
}

func TestInterruptedMoveLeavesNoCopyBehind(t *testing.T) {
	for name, interrupt := range map[string]func(*Cluster){
		"by the operator": func(*Cluster) {},
		"by an election":  func(c *Cluster) { c.Leader(paddock.Control).Kill()() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
				c.publish(a, "frame")
				c.atEveryStep(func(_ int, delay time.Duration) bool {
					leaving, drops := c.copiesOf(a, "frame")[0], c.overhear("block.Drop")
					c.Must(c.setState(leaving.Name, schema.Draining))
					time.Sleep(delay)
					interrupted := len(drops()) == 0
					interrupt(c)
					c.Must(c.setState(leaving.Name, schema.Active))
					c.AwaitHealth()
					c.Await("there are just two copies", 10*time.Second, func() bool {
						return c.LiveBytes() == uint64(2*len(contentOf("frame")))
					})
					return interrupted
				})
			})
		})
	}
}

func TestReadWaitsForALostServerThatHasTheOnlyCopy(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.AwaitHealth()
		restores := []func(){c.Blocks[0].BackUp(), c.Blocks[1].BackUp(), c.Blocks[2].BackUp()}
		names := c.publishEverywhere(a, "only")
		restarts := []func(){c.Blocks[0].Kill(), c.Blocks[1].Kill(), c.Blocks[2].Kill()}
		holder := slices.MaxFunc([]int{0, 1, 2}, func(i, j int) int {
			free := func(i int) int64 { n, _ := c.Blocks[i].Disk().Free(); return n }
			return cmp.Compare(free(j), free(i))
		})
		for i, restart := range restarts {
			if i != holder {
				restores[i]()
				restart()
			}
		}
		time.Sleep(3 * time.Minute) // the holder is given up, and its arenas are placed elsewhere
		time.AfterFunc(20*time.Second, restarts[holder])
		c.expect(b, names...)
	})
}
