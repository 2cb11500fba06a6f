package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client/data"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lease"
)

// removeUnwitnessed removes the server of one copy and restarts the other's, so that the removal has to wait for a seal.
func (c *Cluster) removeUnwitnessed(copies []*BlockServer) (removed *BlockServer) {
	c.Helper()
	copies[0].Kill()
	copies[1].Kill()()
	c.Must(c.setState(copies[0].Name, schema.Removing))
	return copies[0]
}

func (c *Cluster) blockServersAt(addrs []string) (servers []*BlockServer) {
	for _, addr := range addrs {
		servers = append(servers, c.Node(addr).program.(*BlockServer))
	}
	return servers
}

func TestWriterThatIsAskedToSealFirstPublishesWhatItHolds(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "first")
		copies, before := c.copiesOf(a, "first"), c.LiveBytes()
		content := slices.Concat(contentOf("late"), bytes.Repeat([]byte{1}, schema.MaxPieceBytes))
		f, err := a.Open("late", os.O_WRONLY|os.O_CREATE)
		c.Must(err)
		c.Must(f.Write(content, 0))
		c.Await("a piece is stored", time.Second, func() bool { return c.LiveBytes() >= before+2*schema.MaxPieceBytes })
		time.Sleep(100 * time.Millisecond) // for its confirmation to arrive

		// The tail cannot be stored, so nothing is published, while renewals go on.
		var mends []func()
		for _, server := range c.Blocks {
			mends = append(mends, c.Net.Cut(a.Name, server.Name))
		}
		seals := c.overhear(api.Seal.Name)
		removed := c.removeUnwitnessed(copies)
		if time.Sleep(15 * time.Second); len(seals()) > 0 {
			c.Errorf("it sealed what it had yet to publish: %v", seals())
		}
		c.expectStillNeeded(removed)
		all(mends...)()
		c.Must(f.Close())
		c.awaitForgotten(removed, 15*time.Second)
		c.expectBytes(b, "late", content)
	})
}

func TestRequestToSealOutlivesTheLeaderThatMadeIt(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		mend := c.Net.Isolate(a.Name)
		closes := c.overhear(block.Close.Name)
		removed := c.removeUnwitnessed(copies)
		c.Await("the proof is tried", 4*time.Second, func() bool { return len(closes()) > 0 })
		time.Sleep(100 * time.Millisecond) // for the healer to ask
		c.expectStillNeeded(removed)
		c.Leader(paddock.Control).Kill()()
		seals := c.overhear(api.Seal.Name)
		mend()
		if c.awaitForgotten(removed, 15*time.Second); len(seals()) == 0 {
			c.Error("the tenure ended, but not by a seal")
		}
		c.expect(b, "frame")
	})
}

func TestWriterForUpkeepSealsWhenAskedOnceItHasSettled(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, _, _ *Mount) {
		held, err := lease.Take(c.ctx, c.router, lease.Request{Name: "upkeep", Purpose: schema.ForUpkeep})
		c.Must(err)
		defer held.Abandon()
		writer := data.NewWriter(held, c.router, c.pool, slog.New(slog.DiscardHandler))
		defer writer.Close()
		written, err := writer.Store(c.ctx, contentOf("moved"))
		c.Must(err)
		placement, err := control(c, api.Locate, &api.LocateRequest{Arena: written.Piece.Arena})
		c.Must(err)
		removed := c.removeUnwitnessed(c.blockServersAt(placement.Addrs))
		time.Sleep(15 * time.Second)
		c.expectStillNeeded(removed)
		writer.Settle(written)
		c.awaitForgotten(removed, 10*time.Second)
	})
}

func TestBusyWriterThatIsAskedToSealTakesFewArenas(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.publish(a, "frame")
		takes := c.overhear(api.TakeArena.Name)
		removed := c.removeUnwitnessed(c.copiesOf(a, "frame"))
		time.Sleep(100 * time.Millisecond)
		var names []string
		for i := range 200 {
			names = append(names, fmt.Sprint("frame", i))
			c.publish(a, names[i])
			time.Sleep(100 * time.Millisecond)
		}
		if c.awaitForgotten(removed, time.Second); len(takes()) > 2 {
			c.Errorf("it took %d arenas", len(takes()))
		}
		c.expect(b, names...)
	})
}

func TestTenureWhoseGrantWasLostIsSealedWithTheNext(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		opens := c.overhear(block.Open.Name)
		var lost atomic.Bool
		defer c.Watch(func(answer Answer) {
			if answer.Method == api.TakeArena.Name && answer.Err == nil && !lost.Swap(true) {
				c.Net.Reset(a.Name, answer.Server)
			}
		})()
		c.publish(a, "frame")
		if len(opens()) != 4 {
			c.Fatalf("want two copies of two tenures, not %v", opens())
		}
		removed := c.removeUnwitnessed(c.blockServersAt([]string{opens()[0].Server, opens()[1].Server}))
		c.awaitForgotten(removed, 15*time.Second)
		c.expect(b, "frame")
	})
}

func TestGrantThatArrivesAfterItsTenureWasSealedIsNotUsed(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		opens, granted, sealed := c.overhear(block.Open.Name), make(chan struct{}), make(chan struct{})
		var held atomic.Bool
		defer c.Watch(func(answer Answer) {
			if answer.Method == api.TakeArena.Name && answer.Err == nil && !held.Swap(true) {
				close(granted)
				<-sealed
			}
		})()
		release := sync.OnceFunc(func() { close(sealed) })
		defer release()
		published := inBackground(func() error { return a.WriteFile("frame", contentOf("frame")) })
		<-granted
		late := opens()[0].Request.(*block.OpenRequest).Token
		c.awaitForgotten(c.removeUnwitnessed(c.blockServersAt([]string{opens()[0].Server, opens()[1].Server})), 15*time.Second)

		writes := c.overhear(block.Write.Name)
		release()
		c.Must(<-published)
		if slices.ContainsFunc(writes(), func(w Answer) bool { return w.Request.(*block.WriteRequest).Token == late }) {
			c.Errorf("it wrote under the token that it had sealed: %v", writes())
		}
		c.expect(b, "frame")
	})
}
