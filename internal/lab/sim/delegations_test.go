package sim

import (
	"encoding/binary"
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
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// hold opens a file and acquires its delegation.
func (c *Cluster) hold(m *Mount, name string, mode delegation.Mode) *client.Handle {
	c.Helper()
	h, err := m.Client().Create(c.ctx, root, paddock.Root, name, 0o644, os.O_RDWR)
	c.Must(err)
	c.Must(m.kernel.Load().acquire(h.Inode(), mode))
	return h
}

// ignoreRecalls returns a count of them.
func ignoreRecalls(joined *client.Client) *atomic.Int32 {
	count := new(atomic.Int32)
	joined.OnDelegationRecall(func(paddock.Inode, bool) { count.Add(1) })
	return count
}

func (c *Cluster) writerOf(inode paddock.Inode) paddock.Epoch {
	c.Helper()
	attr, err := route.Call(c.ctx, c.router, inode.Partition(), api.GetAttr, &api.InodeRequest{Inode: inode})
	c.Must(err)
	return attr.Writer
}

func withMounts(n int) Shape {
	shape := Usual()
	shape.Mounts, shape.Partitions = n, 1
	return shape
}

func TestDelegationOfOutputCostsNoCallAndEndsWithItsClose(t *testing.T) {
	shape := withMounts(2)
	shape.Mapped = 1
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		calls := c.overhear(api.Delegate.Name)
		c.publish(a, "frame", "frame")
		if len(calls()) > 0 {
			c.Errorf("a create and a replacement made %d calls for delegations", len(calls()))
		}
		c.Must(c.beginWriting(a, "synced").Close())
		a.CutPower()
		for _, name := range []string{"frame", "synced"} {
			if writer := c.writerOf(c.inodeOf(b, name)); writer != 0 {
				c.Errorf("epoch %d holds %s after its close", writer, name)
			}
		}
	})
}

// A mappedCounter is a number in one mount's page of a file, which reaches the client only at a recall.
type mappedCounter struct {
	*kernel
	handle *client.Handle
	page   []byte // guarded by the inode's lock
	loads  int
}

func (c *Cluster) mapCounter(m *Mount, name string) *mappedCounter {
	k := m.kernel.Load()
	h, err := k.open(paddock.Root, name, os.O_RDWR)
	c.Must(err)
	counter := &mappedCounter{kernel: k, handle: h}
	k.client.OnDelegationRecall(func(inode paddock.Inode, _ bool) {
		defer k.lock(inode)()
		if counter.page != nil {
			_ = h.WritePart(k.ctx, client.Part{Data: counter.page, Mapped: true}) // a loss shows in the count
		}
		counter.page = nil
		k.client.Return(inode)
	})
	return counter
}

func (m *mappedCounter) add(n uint64) (sum uint64, err error) {
	defer m.lock(m.handle.Inode())()
	if err = m.acquire(m.handle.Inode(), delegation.Exclusive); err != nil {
		return 0, err
	}
	if m.page == nil {
		m.page = make([]byte, 8)
		m.loads++
		_, err = m.handle.ReadAt(m.ctx, m.page, 0)
	}
	sum = binary.BigEndian.Uint64(m.page) + n
	binary.BigEndian.PutUint64(m.page, sum)
	return sum, err
}

func TestDelegatedCounterLosesNoStoreAndStarvesNoMountAcrossElectionsAndLostReplies(t *testing.T) {
	scenario(t, withMounts(4), func(c *Cluster, a, _ *Mount) {
		c.Must(a.WriteFile("counter", make([]byte, 8)))
		var adders sync.WaitGroup
		var stormy, calm, done atomic.Bool
		var last *mappedCounter
		added, turns := make([]uint64, len(c.Mounts)), make([]int, len(c.Mounts))
		servedInStorm := make([]bool, len(c.Mounts))
		for i, m := range c.Mounts {
			counter := c.mapCounter(m, "counter")
			last = counter
			adders.Go(func() {
				for ; !done.Load(); time.Sleep(20 * time.Millisecond) {
					before := counter.loads
					if _, err := counter.add(1); err != nil {
						c.Error(err)
						return
					}
					added[i]++
					servedInStorm[i] = servedInStorm[i] || stormy.Load() && counter.loads > before
					if calm.Load() {
						turns[i] += counter.loads - before
					}
				}
			})
		}
		var answers atomic.Int32
		stop := c.Watch(func(a Answer) {
			if slices.Contains([]string{"Delegate", "Claim", "Recalls", "Publish"}, a.Method) && answers.Add(1)%23 == 0 {
				c.Net.Reset(a.Server, a.Caller)
			}
		})
		for range 3 {
			time.Sleep(time.Second)
			c.Leader(paddock.Control).CutPower()()
			stormy.Store(true)
			c.AwaitHealth()
		}
		stormy.Store(false)
		stop()
		// An election forgets the order, and mounts find the next leader at different times. So turns count only from now.
		time.Sleep(4 * time.Second)
		calm.Store(true)
		time.Sleep(2 * time.Second)
		done.Store(true)
		adders.Wait()
		var want uint64
		for _, n := range added {
			want += n
		}
		if got, err := last.add(0); got != want || err != nil {
			c.Errorf("the counter is %d after %d additions: %v", got, want, err)
		}
		if slices.Contains(servedInStorm, false) {
			c.Errorf("not every mount had a turn amid the faults: %v", servedInStorm)
		}
		if slices.Min(turns) == 0 || 2*slices.Min(turns) < slices.Max(turns) {
			c.Errorf("the mounts had %v turns", turns)
		}
	})
}

func TestDelegationsAreGrantedInTheOrderOfTheirClaims(t *testing.T) {
	scenario(t, withMounts(4), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "file")
		inode := c.hold(a, "file", delegation.Shared).Inode()
		ignoreRecalls(a.Client())
		granted := make(chan int, 3)
		// The shared claim would fit beside the holder, but may not pass the exclusive one.
		for i, mode := range []delegation.Mode{delegation.Exclusive, delegation.Shared, delegation.Exclusive} {
			go func() {
				if err := c.Mounts[i+1].kernel.Load().acquire(inode, mode); err != nil {
					c.Error(err)
				}
				granted <- i
			}()
			time.Sleep(time.Second)
		}
		if len(granted) > 0 {
			c.Error("a claim was granted before the holder returned the file")
		}
		a.Client().Return(inode)
		if order := []int{<-granted, <-granted, <-granted}; !slices.IsSorted(order) {
			c.Errorf("the order was %v", order)
		}
	})
}

func TestDelegationsThatAreUpgradedTogetherDoNotDeadlock(t *testing.T) {
	scenario(t, withMounts(2), func(c *Cluster, a, b *Mount) {
		c.publish(a, "file")
		inode := c.hold(a, "file", delegation.Shared).Inode()
		c.hold(b, "file", delegation.Shared)
		c.within(c.Shape.Lease/2, "both upgrades", func() {
			other := inBackground(func() error { return b.Client().Acquire(c.ctx, inode, delegation.Exclusive) })
			c.Must(errors.Join(a.Client().Acquire(c.ctx, inode, delegation.Exclusive), <-other))
		})
	})
}

func TestDelegationOfADeadHolderDelaysOnlyItsFileAndItsLateWritesAreRefused(t *testing.T) {
	for _, mode := range []delegation.Mode{delegation.Shared, delegation.Exclusive} {
		t.Run(fmt.Sprint("mode ", mode), func(t *testing.T) {
			shape := withMounts(2)
			shape.Patience, shape.NoCache = 3*time.Second, true
			scenario(t, shape, func(c *Cluster, a, b *Mount) {
				c.publish(b, "held", "other")
				h := c.hold(a, "held", mode)
				c.Must(h.WriteAt(c.ctx, tooLate, 0))
				wake := a.Pause()
				c.within(c.Shape.Lease/2, "writing another file", func() { c.publish(b, "other") })
				c.within(usableWithin, "writing the file", func() { c.publish(b, "held") })
				if a.Client().Delegation(h.Inode()) != delegation.None {
					c.Error("the holder still trusts its delegation")
				}
				wake()
				if h.Close(c.ctx) == nil {
					c.Error("the replaced holder's close succeeded")
				}
				c.expect(b, "held")
			})
		})
	}
}

func TestDelegationKeepsItsStoresThroughAnOutageLongerThanThePatience(t *testing.T) {
	for name, outage := range map[string]func(*Cluster) (end func()){
		"block servers":    func(c *Cluster) func() { return c.Net.Partition([]string{"mount1"}, Names(c.Blocks)) },
		"metadata servers": func(c *Cluster) func() { return Together(c.Metas, (*Node).Kill) },
	} {
		t.Run(name, func(t *testing.T) {
			shape := withMounts(2)
			shape.Patience = 5 * time.Second
			scenario(t, shape, func(c *Cluster, a, b *Mount) {
				c.Must(a.WriteFile("counter", make([]byte, 8)))
				here, there := c.mapCounter(a, "counter"), c.mapCounter(b, "counter")
				_, err := here.add(7)
				c.Must(err)
				end := outage(c)
				if sum, err := there.add(0); err == nil && sum != 7 {
					c.Errorf("during the outage the counter is %d", sum)
				}
				time.Sleep(3 * c.Shape.Lease)
				end()
				c.AwaitHealth()
				if sum, err := there.add(0); sum != 7 || err != nil {
					c.Errorf("the counter is %d: %v", sum, err)
				}
			})
		})
	}
}

func TestDelegationThatIsStillBeingPublishedCanBeAcquiredAgainByItsHolder(t *testing.T) {
	scenario(t, withMounts(2), func(c *Cluster, a, b *Mount) {
		c.Must(a.WriteFile("counter", make([]byte, 8)))
		here, there := c.mapCounter(a, "counter"), c.mapCounter(b, "counter")
		h := c.hold(a, "counter", delegation.Exclusive)
		mend := c.Net.Partition([]string{a.Name}, Names(c.Blocks))
		c.Must(h.WriteAt(c.ctx, binary.BigEndian.AppendUint64(nil, 1), 0))
		a.Client().Return(h.Inode())
		_, err := here.add(2)
		c.Must(err)
		mend()
		if sum, err := there.add(0); sum != 3 || err != nil {
			c.Errorf("the counter is %d: %v", sum, err)
		}
	})
}

func TestDelegationThatWasRevokedBehindAWriteDoesNotHoldItUp(t *testing.T) {
	scenario(t, withMounts(2), func(c *Cluster, a, b *Mount) {
		c.publish(b, "file")
		k, inode := a.kernel.Load(), c.hold(a, "file", delegation.Shared).Inode()
		defer k.lock(inode)() // as a write does, so that the recall waits
		c.publish(b, "file")
		if k.client.Delegation(inode) != delegation.None {
			c.Fatal("the holder still trusts its delegation")
		}
		c.within(time.Second, "acquiring", func() { c.Must(k.acquire(inode, delegation.Exclusive)) })
	})
}

func TestDelegationCannotBeAbusedByAReadOnlyMount(t *testing.T) {
	scenario(t, withMounts(2), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "file")
		inode := c.inodeOf(a, "file")
		network := c.Net.NodeAs(wire.Peer{Name: "viewer", Role: paddock.RoleMount, ReadOnly: true})
		viewer, err := client.Start(c.ctx, client.Config{Name: "viewer", Meta: Names(c.Metas), Network: network})
		c.Must(err)
		defer viewer.Abandon()
		recalls := ignoreRecalls(viewer)
		_, claimErr := api.Claim.Call(c.ctx, c.clientOf(network, c.Leader(paddock.Control).Name), &api.ClaimRequest{Inode: inode, Epoch: viewer.Epoch(), Mode: api.Exclusive})
		if err := viewer.Acquire(c.ctx, inode, delegation.Exclusive); !errors.Is(err, syscall.EROFS) || !errors.Is(claimErr, syscall.EROFS) {
			c.Errorf("the exclusive delegation: %v; a claim on it: %v", err, claimErr)
		}
		c.Must(viewer.Acquire(c.ctx, inode, delegation.Shared))
		c.within(usableWithin, "writing the file", func() { c.publish(a, "file") })
		if recalls.Load() != 1 {
			c.Errorf("the holder heard of %d recalls", recalls.Load())
		}
	})
}

func (c *Cluster) clientOf(network wire.Network, server string) *wire.Client {
	to := wire.NewClient(network, server)
	c.running.Go(func() {
		<-c.ctx.Done()
		to.Close()
	})
	return to
}

func TestDelegationOfACreateThatWasGivenUpIsReleased(t *testing.T) {
	shape := withMounts(2)
	shape.Patience, shape.Mapped, shape.NoCache = 2*time.Second, 1, true
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(a, "first")
		release := c.Net.Stall(simnet.Everyone, a.Name)
		if a.WriteFile("file", tooLate) == nil {
			c.Fatal("the create was answered")
		}
		inode := c.inodeOf(b, "file")
		if c.writerOf(inode) != a.Client().Epoch() {
			c.Fatal("the create brought no delegation")
		}
		release()
		c.Await("it is released", c.Shape.Lease, func() bool { return c.writerOf(inode) == 0 })
	})
}

// A salvage can bring back a delegation that was released, or that of an epoch which the partition no longer knows to be fenced.
func TestDelegationThatNobodyKnowsOfIsEnded(t *testing.T) {
	scenario(t, withMounts(2), func(c *Cluster, a, b *Mount) {
		h := c.hold(a, "file", delegation.Exclusive)
		a.Client().Return(h.Inode())
		c.Must(h.Close(c.ctx))
		for _, epoch := range []paddock.Epoch{a.Client().Epoch(), 1000} {
			time.Sleep(5 * time.Second)
			c.Tamper(paddock.Control, func(tx kv.Tx) {
				record := schema.Get[schema.Inode](tx, schema.InodeKey(h.Inode()))
				record.Writer = epoch
				schema.Put(tx, schema.InodeKey(h.Inode()), record)
			})
			c.publish(b, "file")
		}
	})
}

func TestDelegationsOfFencedEpochsAreSweptUpAndThoseOfLiveOnesStay(t *testing.T) {
	scenario(t, withMounts(2), func(c *Cluster, a, b *Mount) {
		c.publish(a, "both", "one")
		c.hold(a, "one", delegation.Shared)
		c.hold(a, "both", delegation.Shared)
		both := c.hold(b, "both", delegation.Shared).Inode()
		c.Must(c.Fence(a.Client().Epoch()))
		want := []kv.Key{schema.ReaderKey(both, 0), schema.ReaderKey(both, b.Client().Epoch())}
		c.Await("only the live holder's rows are left", 3*time.Minute, func() (swept bool) {
			time.Sleep(10 * time.Second)
			c.Tamper(paddock.Control, func(tx kv.Tx) { swept = slices.Equal(kv.ScanKeys(tx, schema.Readers.In(paddock.Control), 10), want) })
			return swept
		})
		c.CheckOffline()
	})
}

func TestDelegationOfAPausedWriterLetsReadersInAtItsFenceAndWritersOnceItHasLapsed(t *testing.T) {
	for name, between := range map[string]func(*Cluster){
		"at once": func(*Cluster) {},
		"after an election": func(c *Cluster) {
			time.Sleep(c.Shape.Lease * 7 / 10)
			c.Leader(paddock.Control).CutPower()()
		},
	} {
		t.Run(name, func(t *testing.T) {
			shape := withMounts(2)
			shape.NoCache = true
			scenario(t, shape, func(c *Cluster, a, b *Mount) {
				c.publish(b, "read", "written")
				read, written := c.hold(a, "read", delegation.Exclusive).Inode(), c.hold(a, "written", delegation.Exclusive).Inode()
				defer a.Pause()()
				c.Must(c.Fence(a.Client().Epoch()))
				fenced, lapses := time.Now(), time.Now().Add(a.Client().DelegationLasts(written))
				c.within(c.Shape.Lease/4, "reading", func() { c.Must(b.kernel.Load().acquire(read, delegation.Shared)) })
				between(c)
				c.within(usableWithin-time.Since(fenced), "writing", func() { c.Must(b.kernel.Load().acquire(written, delegation.Exclusive)) })
				if early := time.Until(lapses); early > 0 {
					c.Errorf("the file was handed on %v before its holder would stop trusting it", early)
				}
			})
		})
	}
}

func TestDelegationOfAHeldMountHoldsUpNobodyAndIsRecalledAfterAChange(t *testing.T) {
	shape := withMounts(2)
	shape.Hold = true
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.publish(b, "file")
		inode := c.hold(a, "file", delegation.Exclusive).Inode()
		isGone := func() bool { return a.Client().Delegation(inode) == delegation.None }
		c.Must(c.Fence(a.Client().Epoch()))
		c.Await("the fence has ended the delegation", c.Shape.Lease, isGone)
		if err := a.Client().Acquire(c.ctx, inode, delegation.Exclusive); !errors.Is(err, syscall.EROFS) {
			c.Errorf("the exclusive delegation: %v", err)
		}
		c.Must(a.Client().Acquire(c.ctx, inode, delegation.Shared))
		time.Sleep(c.Shape.Lease)
		if isGone() {
			c.Error("it was recalled, though the file has not changed")
		}
		c.within(c.Shape.Lease/2, "writing the file", func() { c.publish(b, "file") })
		c.Await("it is recalled", c.Shape.Lease/2, isGone)
	})
}
