package block

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/paddockfs/paddock"
)

func TestKeptRoomGoesOnlyToWritesThatAskForIt(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		n.open(1, 10)
		synctest.Wait() // for the priming of chunks, each of which is out of the pool meanwhile
		said := n.describe()
		if kept := must(n, Keep, KeepRequest{Boot: said.Boot, Bytes: 2 * said.FreeBytes}); kept.Bytes != said.FreeBytes {
			t.Fatalf("it keeps %d of its %d bytes", kept.Bytes, said.FreeBytes)
		}
		request := writing(1, 10, rangeAt(0, pageBytes))
		_, err := Write.Call(n.Context(), n.mount.To(n.name), request)
		r.expect(err, syscall.ENOSPC)
		request.InKeptRoom = true
		_, err = Write.Call(n.Context(), n.mount.To(n.name), request)
		r.expect(err, nil)
	})
}

func TestAKeepThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.fresh("block1")
		late := KeepRequest{Boot: n.describe().Boot}
		must(n, Keep, KeepRequest{Boot: late.Boot, Bytes: chunkBytes})
		_, err := try(n, Keep, late)
		r.expect(err, paddock.ErrBusy)
		_, err = try(n.losePower(), Keep, late)
		r.expect(err, paddock.ErrBusy)
	})
}

func TestCompactionBorrowsKeptRoomOnlyWhereItGivesItBack(t *testing.T) {
	inRack(t, func(r *rack) {
		holder, stranger, piece := r.fresh("block1"), r.fresh("block2"), rangeAt(0, 100)
		holder.open(1, 10)
		_, err := Write.Call(r.Context(), r.mount.To(holder.name), writing(1, 10, piece))
		r.expect(err, nil)
		for n, want := range map[*node]error{holder: nil, stranger: syscall.ENOSPC} {
			opening := n.opening(2, 11)
			opening.Holder = "meta1"
			must(n, Open, opening)
			must(n, Keep, KeepRequest{Boot: opening.Boot, Bytes: diskBytes})
			_, err := try(n, Pack, PackRequest{Arena: 2, Token: 11, Source: holder.name, Originals: ArenaRanges{1, []Range{piece}}})
			r.expect(err, want)
		}
	})
}
