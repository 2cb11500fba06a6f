package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// usableWithin is how soon others may have what a lost mount held, at the usual lease.
const usableWithin = 15 * time.Second

var tooLate = []byte("written by a mount that was already lost")

func (c *Cluster) isFenced(e paddock.Epoch) bool {
	c.Helper()
	reply, err := control(c, api.Epochs, &wire.Empty{})
	c.Must(err)
	return slices.ContainsFunc(reply.Epochs, func(s api.EpochStatus) bool { return s.Epoch == e && s.State == "fenced" })
}

func (c *Cluster) awaitFence(e paddock.Epoch) {
	c.Helper()
	c.Await("the fence is recorded", usableWithin, func() bool { return c.isFenced(e) })
}

// inherit has a mount that has not written yet put "heir" in the arena of a lost mount's file.
func (c *Cluster) inherit(heir *Mount, name string) {
	c.Helper()
	time.Sleep(2 * time.Second)
	c.publish(heir, "heir")
	if got, want := c.arenaOf(heir, "heir"), c.arenaOf(heir, name); got != want {
		c.Fatalf("%s was given arena %d, not the lost mount's %d", heir.Name, got, want)
	}
}

func allFailedWith(answers []Answer, want error) bool {
	return !slices.ContainsFunc(answers, func(a Answer) bool { return !errors.Is(a.Err, want) })
}

func (c *Cluster) expectRefusedByToken(writes []Answer) {
	c.Helper()
	if len(writes) == 0 || !allFailedWith(writes, paddock.ErrBadToken) {
		c.Fatalf("the late writes were not all refused by token: %v", writes)
	}
}

// The zombie never hears from a metadata server again, and has no timer, so only storage can stop it.
func TestZombiesWriteIsRefusedByTokenAfterItsArenaIsHandedOn(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, zombie, heir *Mount) {
		f := c.beginWriting(zombie, "frame")
		c.Net.Partition([]string{zombie.Name}, Names(c.Metas))
		wake := zombie.Pause()
		time.Sleep(30 * time.Second)
		c.inherit(heir, "frame")
		wake()
		writes := c.overhear("block.Write")
		c.Must(f.Write(tooLate, 0))
		if f.Close() == nil {
			c.Fatal("the zombie's close succeeded")
		}
		c.expectRefusedByToken(writes())
		c.expect(heir, "frame", "heir")
	})
}

func TestWriteHeldInTheNetworkUntilAfterTheFenceIsRefusedByToken(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, zombie, heir *Mount) {
		f, epoch := c.beginWriting(zombie, "frame"), zombie.Client().Epoch()
		release := c.Net.Stall(zombie.Name, simnet.Everyone)
		c.Must(f.Write(tooLate, 0))
		go f.Close()
		time.Sleep(100 * time.Millisecond)
		zombie.CutPower()
		c.awaitFence(epoch)
		c.inherit(heir, "frame")
		writes := c.overhear("block.Write")
		release()
		time.Sleep(time.Second)
		c.expectRefusedByToken(writes())
		c.expect(heir, "frame", "heir")
	})
}

func TestArenaIsNotHandedOnWhileAnAdmittedWriteIsStalledOnDisk(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, zombie, heir *Mount) {
		f, epoch := c.beginWriting(zombie, "frame"), zombie.Client().Epoch()
		var resumes []func()
		for _, b := range c.copiesOf(zombie, "frame") {
			resumes = append(resumes, b.Stall())
		}
		writes, closes := c.overhear("block.Write"), c.overhear("block.Close")
		c.Must(f.Write(tooLate, 0))
		go f.Close()
		time.Sleep(100 * time.Millisecond)
		zombie.CutPower()
		c.Must(c.Fence(epoch))
		if slices.ContainsFunc(closes(), func(a Answer) bool { return a.Err == nil }) {
			c.Fatalf("a block server confirmed the fence with a write still on its way to the disk: %v", closes())
		}
		all(resumes...)()
		time.Sleep(time.Second)
		if late := writes(); len(late) != c.Shape.Copies || late[0].Err != nil {
			c.Fatalf("the stalled writes did not land: %v", late)
		}
		c.inherit(heir, "frame")
		c.expect(heir, "frame", "heir")
	})
}

func TestPublicationHeldInTheNetworkUntilAfterTheFenceIsRefusedInEveryPartition(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, zombie, other *Mount) {
		names, epoch := c.publishEverywhere(zombie, "shot"), zombie.Client().Epoch()
		var closes []func() error
		for _, name := range names {
			f, err := zombie.Open(name, os.O_WRONLY)
			c.Must(err)
			c.Must(f.Write(tooLate, 0))
			closes = append(closes, f.Close)
		}
		var releases []func()
		for _, m := range c.Metas {
			releases = append(releases, c.Net.Stall(zombie.Name, m.Name))
		}
		for _, close := range closes {
			go close()
		}
		time.Sleep(100 * time.Millisecond)
		c.Must(c.Fence(epoch))
		publications := c.overhear("Publish")
		all(releases...)()
		time.Sleep(time.Second)
		if late := publications(); len(late) != len(names) || !allFailedWith(late, paddock.ErrFenced) {
			c.Fatalf("want a refusal in each partition, got %v", late)
		}
		c.expect(other, names...)
	})
}

func TestLostMountIsFencedAndItsWritersFail(t *testing.T) {
	for name, lose := range map[string]func(*Cluster, *Mount) (end func()){
		"killed":                   func(_ *Cluster, m *Mount) func() { return m.Kill() },
		"restarted at once":        func(_ *Cluster, m *Mount) func() { m.Kill()(); return func() {} },
		"paused":                   func(_ *Cluster, m *Mount) func() { return m.Pause() },
		"cut off":                  func(c *Cluster, m *Mount) func() { return c.Net.Isolate(m.Name) },
		"cut off from metadata":    func(c *Cluster, m *Mount) func() { return c.Net.Partition([]string{m.Name}, Names(c.Metas)) },
		"able to hear but not say": func(c *Cluster, m *Mount) func() { return c.Net.Cut(m.Name, simnet.Everyone) },
		"able to say but not hear": func(c *Cluster, m *Mount) func() { return c.Net.Cut(simnet.Everyone, m.Name) },
	} {
		for _, hold := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", hold ", hold), func(t *testing.T) {
				shape := Usual()
				shape.Hold = hold
				isRestarted := name == "killed" || name == "restarted at once"
				scenario(t, shape, func(c *Cluster, lost, other *Mount) {
					c.expectFenceOf(lost, other, func() func() { return lose(c, lost) }, hold && !isRestarted)
				})
			})
		}
	}
}

func (c *Cluster) expectFenceOf(lost, other *Mount, lose func() (end func()), isHeld bool) {
	f, epoch := c.beginWriting(lost, "frame"), lost.Client().Epoch()
	waiter, err := other.Open("frame", os.O_RDONLY)
	c.Must(errors.Join(err, f.TryLock(), f.Write(tooLate, 0)))
	end := lose()
	c.Await("its lock is free", usableWithin, func() bool { return waiter.TryLock() == nil })
	if !c.isFenced(epoch) {
		c.Fatal("its lock went before its fence was recorded")
	}
	end()
	if f.Sync() == nil || f.Write(tooLate, 0) == nil || f.Close() == nil {
		c.Fatal("a call on the lost descriptor succeeded")
	}
	c.AwaitMounts()
	if isHeld {
		time.Sleep(c.Shape.Lease)
		if lost.Unlink("frame") == nil {
			c.Fatal("it made a change before it rejoined")
		}
		c.Must(lost.Client().Rejoin(c.Context()))
	}
	c.Await("it has rejoined", 2*time.Second, func() bool { return lost.Client().Epoch() > epoch })
	c.publish(lost, "again")
	c.expect(other, "frame", "again")
}

func TestCallThatWasWalkingItsPathAtTheFenceChangesNothing(t *testing.T) {
	shape := Usual()
	shape.NoCache = true
	scenario(t, shape, func(c *Cluster, lost, other *Mount) {
		dir := "."
		for range 30 {
			dir += "/d"
			c.Must(other.Mkdir(dir))
		}
		c.publish(other, dir+"/frame")
		epoch, mend := lost.Client().Epoch(), c.Net.Isolate(lost.Name)
		unlinked := make(chan error)
		go func() { unlinked <- lost.Unlink(dir + "/frame") }()
		c.Await("the fence is recorded", usableWithin, func() bool { return c.isFenced(epoch) })
		mend()
		if <-unlinked == nil {
			c.Fatal("the call succeeded")
		}
		c.Await("it has rejoined", time.Minute, func() bool { return lost.Client().Epoch() > epoch })
		c.expect(other, dir+"/frame")
	})
}

func TestMountCutOffFromOnlyBlockServersWaitsAndKeepsItsLease(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		f := c.beginWriting(a, "frame")
		time.AfterFunc(30*time.Second, c.Net.Partition([]string{a.Name}, Names(c.Blocks)))
		c.Must(f.Write(contentOf("more"), 0))
		c.Must(f.Close())
		c.expectBytes(b, "frame", slices.Concat(contentOf("frame"), contentOf("more")))
	})
}

func TestMountCutOffFromOnlyTheLeaderKeepsItsLease(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		f := c.beginWriting(a, "frame")
		mend := c.Net.Partition([]string{a.Name}, []string{c.Leader(paddock.Control).Name})
		time.Sleep(2 * Usual().Lease)
		mend()
		c.Must(f.Write(contentOf("more"), 0))
		c.Must(f.Close())
		c.expectBytes(b, "frame", slices.Concat(contentOf("frame"), contentOf("more")))
	})
}

// It could not deliver an unlock.
func TestMountCutOffFromOnlyTheLeaderLosesItsLocks(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		holder := c.beginWriting(a, "frame")
		waiter, err := b.Open("frame", os.O_RDWR)
		c.Must(errors.Join(err, holder.TryLock()))
		defer c.Net.Partition([]string{a.Name}, []string{c.Leader(paddock.Control).Name})()
		c.Await("its lock is free", usableWithin, func() bool { return waiter.TryLock() == nil })
	})
}

func TestFenceHoldsWhenAServerDiesAtAnyStep(t *testing.T) {
	for name, victim := range map[string]func(c *Cluster, m *Mount, file string) *Node{
		"the leader":     func(c *Cluster, _ *Mount, _ string) *Node { return c.Leader(paddock.Control).Node },
		"a block server": func(c *Cluster, m *Mount, file string) *Node { return c.copiesOf(m, file)[0].Node },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, zombie, other *Mount) {
				c.atEveryStep(func(step int, delay time.Duration) bool {
					file := fmt.Sprint("frame", step)
					f, epoch, n := c.beginWriting(zombie, file), zombie.Client().Epoch(), victim(c, other, file)
					c.Must(f.Write(tooLate, 0))
					wake, fenced := zombie.Pause(), inBackground(func() error { return c.Fence(epoch) })
					time.Sleep(delay)
					interrupted, restart := len(fenced) == 0, n.CutPower()
					c.within(5*time.Second, "the fence", func() { c.Must(<-fenced) })
					restart()
					if wake(); f.Close() == nil {
						c.Fatal("the zombie's close succeeded")
					}
					c.AwaitHealth()
					c.expect(other, file)
					return interrupted
				})
				c.CheckOffline()
			})
		})
	}
}

func TestUnfinishedWriteIsNeverPublished(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		handle := c.beginWriting(a, "frame").(*openFile).handle
		unfinished := &client.Call{Thread: 2, Returned: func() bool { return false }}
		for part := range uint64(3) {
			c.Must(handle.WritePart(c.ctx, client.Part{Data: bytes.Repeat([]byte{1}, 1<<20), Offset: 77 + part<<20, Call: unfinished}))
		}
		time.Sleep(30 * time.Second)
		epoch := a.Client().Epoch()
		a.Kill()
		c.awaitFence(epoch)
		c.expect(b, "frame")
	})
}

func TestRetriedCallTakesEffectOnce(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		loseNextReply := func(method string) {
			var stop func()
			stop = c.Watch(func(answer Answer) {
				if answer.Method == method && answer.Err == nil {
					stop()
					c.Net.Reset(answer.Server, answer.Caller)
				}
			})
		}
		loseNextReply("Make")
		c.Must(a.Mkdir("shot"))
		loseNextReply("Publish")
		c.Must(c.beginWriting(a, "frame").Close())
		loseNextReply("Rename")
		c.Must(a.Rename("frame", "shot/frame", 0))
		c.expectBytes(b, "shot/frame", contentOf("frame"))
	})
}

func TestUnlinkedFileStaysReadableThroughElections(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "input")
		f, err := b.Open("input", os.O_RDONLY)
		c.Must(err)
		c.Must(a.Unlink("input"))
		for range 3 {
			c.Leader(paddock.Control).Kill()()
			time.Sleep(20 * time.Second)
		}
		got := make([]byte, len(contentOf("input")))
		if _, err := f.Read(got, 0); err != nil || !bytes.Equal(got, contentOf("input")) {
			c.Fatalf("wrong bytes, or %v", err)
		}
		c.Must(f.Close())
		c.Await("its space is free", time.Minute, func() bool { return c.LiveBytes() == 0 })
	})
}

func TestCleanUnmountGivesEverythingBackAtOnce(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		epoch := a.Client().Epoch()
		c.within(time.Second, "unmounting", func() { c.Must(a.Unmount()) })
		if !c.isFenced(epoch) {
			c.Fatal("its epoch lives on")
		}
		c.inherit(b, "frame")
	})
}

func TestOutageOfTheStoreEndsNoLease(t *testing.T) {
	for name, begin := range map[string]func(*Cluster) (end func()){
		"an election":       func(c *Cluster) func() { return c.Leader(paddock.Control).Kill() },
		"a paused leader":   func(c *Cluster) func() { return c.Leader(paddock.Control).Pause() },
		"no majority":       func(c *Cluster) func() { return Together(c.followers(), (*Node).Kill) },
		"no power":          func(c *Cluster) func() { return Together(c.Servers(), (*Node).CutPower) },
		"every disk stalls": func(c *Cluster) func() { return all(c.Metas[0].Stall(), c.Metas[1].Stall(), c.Metas[2].Stall()) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				f, epoch := c.beginWriting(a, "frame"), a.Client().Epoch()
				end := begin(c)
				time.Sleep(6 * c.Shape.Lease)
				end()
				time.Sleep(2 * c.Shape.Lease)
				if c.isFenced(epoch) {
					c.Fatal("the mount was fenced")
				}
				c.Must(f.Write(contentOf("more"), 0))
				c.Must(f.Close())
				c.expectBytes(b, "frame", slices.Concat(contentOf("frame"), contentOf("more")))
			})
		})
	}
}

func TestDeadMountIsFencedInTimeThoughTheLeaderChanges(t *testing.T) {
	for name, fault := range map[string]func(*Node) func(){"killed": (*Node).Kill, "paused": (*Node).Pause, "without power": (*Node).CutPower} {
		for after := time.Second; after < Usual().Lease; after += 1200 * time.Millisecond {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				scenario(t, Usual(), func(c *Cluster, dead, live *Mount) {
					epoch, liveEpoch := dead.Client().Epoch(), live.Client().Epoch()
					dead.CutPower()
					c.within(usableWithin, "the fence", func() {
						time.Sleep(after)
						fault(c.Leader(paddock.Control).Node)
						c.awaitFence(epoch)
					})
					if c.isFenced(liveEpoch) {
						c.Fatal("the live mount was fenced")
					}
				})
			})
		}
	}
}

// followers returns the metadata servers that do not lead the control partition.
func (c *Cluster) followers() []*MetaServer {
	leader := c.Leader(paddock.Control)
	return slices.DeleteFunc(slices.Clone(c.Metas), func(m *MetaServer) bool { return m == leader })
}

func TestWithoutAMajorityCallsWaitAndFailAndThenCarryOn(t *testing.T) {
	shape := Usual()
	shape.Patience = 20 * time.Second
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		restart := Together(c.followers(), (*Node).Kill)

		began := time.Now()
		if err := a.Mkdir("never"); paddock.Errno(err) != syscall.EIO || time.Since(began) != shape.Patience {
			c.Fatalf("got %v after %v", err, time.Since(began))
		}
		interrupted, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		c.within(time.Second, "an interrupted call", func() {
			if _, err := a.Client().Lookup(interrupted, root, paddock.Root, "never"); paddock.Errno(err) != syscall.EIO {
				c.Fatalf("got %v", err)
			}
		})
		time.AfterFunc(shape.Patience/2, restart)
		c.publish(a, "frame")
		c.expect(b, "frame")
	})
}

func TestAHeldMountKeepsTheFilesThatItHasOpen(t *testing.T) {
	shape := Usual()
	shape.Hold = true
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(b, "texture")
		reader, err := a.Open("texture", os.O_RDONLY)
		c.Must(err)
		c.Must(c.Fence(a.Client().Epoch()))
		c.Await("the mount is held", time.Minute, a.Client().Held)
		time.Sleep(time.Second)
		c.Must(b.Unlink("texture"))
		time.Sleep(time.Minute)
		got := make([]byte, len(contentOf("texture")))
		if n, err := reader.Read(got, 0); err != nil || !bytes.Equal(got, contentOf("texture")) {
			c.Errorf("reading gave %d bytes, %v", n, err)
		}
		c.Must(reader.Close())
	})
}
