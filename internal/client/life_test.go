package client_test

import (
	"context"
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
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/wait"
)

// runHolding is run for mounts that do not resume by themselves.
func runHolding(t *testing.T, test func(bench)) {
	shape := sim.Usual()
	shape.Meta, shape.Replicas, shape.Partitions, shape.Patience, shape.Hold = 1, 1, 1, time.Minute, true
	sim.Run(t, shape, func(c *sim.Cluster) { test(bench{c, c.Mounts[0].Client()}) })
}

func TestARejoinThatWaitsIsOverruledOnlyByALaterFence(t *testing.T) {
	for _, c := range []struct{ before, meanwhile, restart bool }{
		{true, true, false}, {true, true, true}, {false, true, false}, {true, false, false}, {true, false, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runHolding(t, func(b bench) {
				epoch, mend := b.client.Epoch(), b.Net.Isolate("mount1")
				if c.before {
					b.Must(b.Fence(epoch))
				}
				rejoined := make(chan error)
				go func() { rejoined <- b.client.Rejoin(b.Context()) }()
				time.Sleep(time.Second)
				if c.meanwhile {
					b.Must(b.Fence(epoch))
				}
				if c.restart {
					b.Metas[0].Kill()()
				}
				mend()
				if err := <-rejoined; errors.Is(err, paddock.ErrFenced) != c.meanwhile || b.client.Held() != c.meanwhile {
					b.Fatalf("the rejoin gave %v", err)
				}
				b.Must(b.client.Rejoin(b.Context()))
				b.Must(b.Mounts[0].WriteFile("f", noise(1)))
			})
		})
	}
}

func TestAHeldMountKeepsItsUnlinkedFiles(t *testing.T) {
	for name, meanwhile := range map[string]func(bench){
		"through an election": func(b bench) {
			// It is the last to find the new leader.
			mend := b.Net.Isolate("mount1")
			b.Metas[0].Kill()()
			rolled := make(chan struct{})
			note := sync.OnceFunc(func() { close(rolled) })
			defer b.Watch(func(a sim.Answer) {
				if a.Method == api.Renew.Name && a.Err == nil {
					note()
				}
			})()
			<-rolled
			time.Sleep(1500 * time.Millisecond)
			mend()
		},
		"through a slow release": func(b bench) {
			b.client.OnRejoin(func(ctx context.Context) error { wait.For(ctx, 10*time.Second); return nil }, func(context.Context) bool { return false })
			admin, _ := b.Admin()
			left, err := route.Call(b.Context(), admin, paddock.Control, api.Leave, &api.LeaveRequest{Epoch: b.client.Epoch()})
			b.Must(err)
			_, err = route.Call(b.Context(), admin, paddock.Control, api.Release, &api.ReleaseRequest{Epochs: []paddock.Epoch{b.client.Epoch()}, Fences: []api.FenceNumber{left.Fence}})
			b.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHolding(t, func(b bench) {
				b.Must(b.Mounts[1].WriteFile("f", noise(100)))
				h := b.create("f", os.O_RDONLY)
				b.Must(b.Fence(b.client.Epoch()))
				time.Sleep(3 * time.Second)
				b.Must(b.Mounts[1].Unlink("f"))
				meanwhile(b)
				time.Sleep(15 * time.Second)
				b.expectRead(h, 0, 100, noise(100))
			})
		})
	}
}

func TestAMountWhoseNameWasTakenKeepsItsUnlinkedFiles(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[1].WriteFile("f", noise(100)))
		h := b.create("f", os.O_RDONLY)
		successor, err := client.Start(b.Context(), client.Config{Name: "mount1", Meta: sim.Names(b.Metas), Network: b.Net.Node("mount1", paddock.RoleMount)})
		b.Must(err)
		defer successor.Abandon()
		time.Sleep(10 * time.Second)
		if err := b.client.Rejoin(b.Context()); !errors.Is(err, syscall.EBUSY) {
			b.Fatalf("the rejoin gave %v", err)
		}
		b.Must(b.Mounts[1].Unlink("f"))
		time.Sleep(15 * time.Second)
		b.expectRead(h, 0, 100, noise(100))
	})
}

func TestAMountIsListedAsHeldWhileTheAnswerToItsRejoinIsLost(t *testing.T) {
	runHolding(t, func(b bench) {
		isHeld := func() bool {
			admin, _ := b.Admin()
			reply, err := route.Call(b.Context(), admin, paddock.Control, api.Epochs, &wire.Empty{})
			b.Must(err)
			return slices.ContainsFunc(reply.Epochs, func(e api.EpochStatus) bool { return e.Name == "mount1" && e.Held })
		}
		b.Must(b.Fence(b.client.Epoch()))
		stalled, rejoined := make(chan func(), 1), make(chan error)
		stall := sync.OnceFunc(func() { stalled <- b.Net.Stall(b.Metas[0].Name, "mount1") })
		defer b.Watch(func(a sim.Answer) {
			if a.Caller == "mount1" && a.Method == api.Join.Name {
				stall()
			}
		})()
		go func() { rejoined <- b.client.Rejoin(b.Context()) }()
		release := <-stalled
		time.Sleep(time.Second)
		wasHeld := isHeld()
		release()
		if b.Must(<-rejoined); !wasHeld || isHeld() {
			b.Fatalf("it was listed as held before it had heard: %v, and after: %v", wasHeld, isHeld())
		}
	})
}

// Whichever renewal's answer is lost, the mount refuses a change only while it is listed as held, and makes one only once it is not.
func TestTheListOfHeldMountsIsTrueWhileARenewalIsUnanswered(t *testing.T) {
	for _, lost := range []int32{1, 2} {
		runHolding(t, func(b bench) {
			b.Must(b.Fence(b.client.Epoch()))
			b.Await("the mount is held", time.Minute, b.client.Held)
			var renewals atomic.Int32
			stalled, rejoined, written := make(chan func(), 1), make(chan error, 1), make(chan error, 1)
			defer b.Watch(func(a sim.Answer) {
				if a.Caller == "mount1" && a.Method == api.Renew.Name && a.Err == nil && renewals.Add(1) == lost {
					stalled <- b.Net.Stall(b.Metas[0].Name, "mount1")
				}
			})()
			go func() { rejoined <- b.client.Rejoin(b.Context()) }()
			release := <-stalled
			go func() { written <- b.Mounts[0].WriteFile("f", noise(1)) }()
			time.Sleep(1500 * time.Millisecond)
			admin, _ := b.Admin()
			reply, err := route.Call(b.Context(), admin, paddock.Control, api.Epochs, &wire.Empty{})
			listed := err == nil && slices.ContainsFunc(reply.Epochs, func(e api.EpochStatus) bool { return e.Name == "mount1" && e.Held })
			held := b.client.Held()
			release()
			b.Must(errors.Join(err, <-rejoined))
			if err := <-written; listed != held || !listed && err != nil {
				b.Errorf("with answer %d lost, it is held: %v, and listed so: %v, and a change gave %v", lost, held, listed, err)
			}
		})
	}
}

func TestARejoinEndsOnlyOnceTheMountIsNoLongerListedAsHeld(t *testing.T) {
	runHolding(t, func(b bench) {
		b.Must(b.Fence(b.client.Epoch()))
		b.Await("the mount is held", time.Minute, b.client.Held)
		cut, rejoined := make(chan func(), 1), make(chan error, 1)
		stall := sync.OnceFunc(func() { cut <- b.Net.Stall("mount1", b.Metas[0].Name) })
		defer b.Watch(func(a sim.Answer) {
			if a.Caller == "mount1" && a.Method == api.Renew.Name && a.Err == nil {
				stall()
			}
		})()
		go func() { rejoined <- b.client.Rejoin(b.Context()) }()
		release := <-cut
		time.Sleep(100 * time.Millisecond)
		if len(rejoined) > 0 {
			b.Error("the rejoin ended before the servers knew of that")
		}
		release()
		b.Must(<-rejoined)
	})
}

func TestAMountThatResumesComesBackFromEachFence(t *testing.T) {
	run(t, func(b bench) {
		for range 2 {
			fenced := b.client.Epoch()
			b.Must(b.Fence(fenced))
			b.Await("the mount has a new epoch", time.Minute, func() bool { return b.client.Epoch() > fenced })
		}
	})
}

func TestASlowRejoinGoesOnFromTryToTryUntilAnotherFence(t *testing.T) {
	runHolding(t, func(b bench) {
		var drains atomic.Int32
		b.client.OnRejoin(func(ctx context.Context) error {
			drains.Add(1)
			wait.For(ctx, b.Shape.Patience*3/2)
			return ctx.Err()
		}, func(context.Context) bool { return false })
		for range 2 {
			b.Must(b.Fence(b.client.Epoch()))
			time.Sleep(time.Second)
			if b.client.Rejoin(b.Context()) == nil {
				b.Fatal("it rejoined before the old calls had ended")
			}
		}
		if b.Must(b.client.Rejoin(b.Context())); drains.Load() != 2 {
			b.Errorf("two fences took %d drains", drains.Load())
		}
	})
}
