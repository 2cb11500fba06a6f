package block

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestAWriteNeedsItsTenure(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		r.expect(n.tryWrite(1, 5, Range{4096, 4100}), paddock.ErrBadToken)
		opening := n.opening(1, 5)
		opening.Start = 4096
		must(n, Open, opening)

		r.expect(n.tryWrite(1, 4, Range{4096, 4100}), paddock.ErrBadToken)
		r.expect(n.tryWrite(1, 6, Range{4096, 4100}), paddock.ErrBadToken)
		r.expect(n.tryWrite(2, 5, Range{4096, 4100}), paddock.ErrBadToken)
		r.expect(n.tryWrite(1, 5, Range{4090, 4100}), paddock.ErrBadToken)
		thief := r.pool("mount2", paddock.RoleMount).To(n.name)
		_, err := Write.Call(r.Context(), thief, writing(1, 5, Range{4096, 4100}))
		r.expect(err, paddock.ErrDenied)
		_, err = Open.Call(r.Context(), thief, &OpenRequest{Boot: opening.Boot, Arena: 2, Token: 9, Holder: "mount2"})
		r.expect(err, paddock.ErrDenied)

		n.lacks(1, Range{4096, 4100})
		n.write(1, 5, Range{4096, 4100})
	})
}

func TestPiecesComeInAnyOrderButNeverOverlap(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		late, early, dead := rangeAt(chunkBytes-10, chunkBytes), Range{0, 100}, Range{200, 300}
		neighbour := Range{300, 400}
		n.write(1, 1, late, neighbour, early, dead)
		n.discard(1, dead)
		for _, overlapping := range []Range{early, {99, 150}, {250, 260}} {
			r.expect(n.tryWrite(1, 1, overlapping), syscall.EEXIST)
		}
		n.holds(1, early, neighbour, late)
		n.lacks(1, Range{100, 200}, Range{50, 150}, dead)
	})
}

func TestAMalformedWriteIsRefused(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 1)
		garbled := writing(1, 1, Range{0, 100})
		garbled.Data[7]++
		_, err := Write.Call(r.Context(), r.mount.To(n.name), garbled)
		r.expect(err, paddock.ErrCorrupt)
		for _, bad := range []Range{{0, 0}, rangeAt(ArenaBytes-1, 2), rangeAt(math.MaxUint64-1, 4), rangeAt(0, MaxReadBytes+1)} {
			r.expect(n.tryWrite(1, 1, bad), syscall.EINVAL)
		}
	})
}

func TestACloseThatOvertakesItsOpenStillHolds(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		if must(n, Close, CloseRequest{1, 5}).Uninterrupted {
			r.Error("the server vouches for a tenure that it never saw")
		}
		_, err := try(n, Open, n.opening(1, 5))
		r.expect(err, paddock.ErrBadToken)

		must(n, Drop, DropRequest{Arena: 1})
		_, err = try(n, Open, n.opening(1, 5))
		r.expect(err, paddock.ErrBadToken)
	})
}

func TestALateCloseSparesTheNextTenure(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 5)
		must(n, Close, CloseRequest{1, 5})
		n.open(1, 6)
		must(n, Close, CloseRequest{1, 5})
		r.expect(n.tryWrite(1, 5, Range{0, 10}), paddock.ErrBadToken)
		n.write(1, 6, Range{0, 10})
	})
}

func TestARestartEndsEveryTenureForGood(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		delayed := n.opening(1, 5)
		must(n, Open, delayed)
		n = n.restartOn(n.disk.Kill())
		_, err := try(n, Open, delayed)
		r.expect(err, paddock.ErrBadToken)
		r.expect(n.tryWrite(1, 5, Range{0, 10}), paddock.ErrBadToken)
	})
}

func TestCloseWaitsForAWriteThatIsStalledOnTheDisk(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 5)
		n.disk.Stall()
		written := inBackground(func() error { return n.tryWrite(1, 5, Range{0, 5000}) })
		var reply *CloseReply
		closed := inBackground(func() (err error) {
			reply, err = try(n, Close, CloseRequest{1, 5})
			return err
		})
		time.Sleep(time.Minute)
		if len(closed) > 0 {
			r.Fatal("the close was confirmed while a write could still land")
		}
		if !must(n, Describe, wire.Empty{}).Stalled {
			r.Error("the server does not say that its disk is stalled")
		}
		r.expect(n.tryWrite(1, 5, Range{5000, 5001}), paddock.ErrBadToken)

		n.disk.Resume()
		r.expect(<-closed, nil)
		r.expect(<-written, nil)
		if *reply != (CloseReply{Length: 5000, Uninterrupted: true}) {
			r.Errorf("got %+v", *reply)
		}
	})
}

func TestCloseWaitsForAWriteWhoseArenaHasBeenDropped(t *testing.T) {
	g := &gate{doors: map[paddock.ArenaID]*door{}, openDoors: map[*door]bool{}}
	if err := g.open(&OpenRequest{Arena: 1, Token: 4, Holder: "mount1"}); err != nil {
		t.Fatal(err)
	}
	write := &WriteRequest{Arena: 1, Token: 4}
	d, err := g.admit(write, "mount1")
	if err != nil {
		t.Fatal(err)
	}
	g.forget(1)
	if _, err := g.admit(write, "mount1"); err == nil {
		t.Error("a write was let in after the drop")
	}
	drained, _ := g.close(1, 4)
	if drained == nil {
		t.Fatal("the close was confirmed with a write under way")
	}
	g.leave(d)
	<-drained
}
