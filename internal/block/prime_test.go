package block

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

// roomy starts a server that has enough room to prime chunks, with arena 1 open.
func (r *rack) roomy() *node {
	n := r.start("block1", memdisk.New(2*scantBytes))
	n.open(1, 1)
	return n
}

func TestSmallPiecesGoWhereTheDiskIsWrittenAlready(t *testing.T) {
	inRack(t, func(r *rack) {
		n, pieces := r.roomy(), packed(31, chunkBytes/8)
		for _, piece := range pieces[:25] {
			n.write(1, 1, piece)
			synctest.Wait() // writes take no time here, and could otherwise outrun the priming
		}
		before := n.disk.Allocated()
		if stock := (before - emptyBytes - int64(TotalLength(pieces[:25]))) / chunkBytes; stock != 5 {
			r.Errorf("%d chunks are in stock after four were taken, want 5", stock)
		}
		n.write(1, 1, pieces[25:]...)
		if grown := n.disk.Allocated() - before; grown != 0 {
			r.Errorf("%d bytes went into holes", grown)
		}

		time.Sleep(2 * idleTime)
		if spare := n.disk.Allocated() - emptyBytes - int64(TotalLength(pieces)); spare != 0 {
			r.Errorf("an idle server keeps %d bytes to spare", spare)
		}
		n.losePower().holds(1, pieces...)
	})
}

func TestFramesAreNotWrittenTwice(t *testing.T) {
	inRack(t, func(r *rack) {
		n := r.roomy()
		n.write(1, 1, Range{ArenaBytes - 1, ArenaBytes})
		synctest.Wait()
		before := n.disk.Allocated()
		n.write(1, 1, packed(4, chunkBytes)...)
		synctest.Wait()
		if grown := n.disk.Allocated() - before; grown != 4*chunkBytes {
			r.Errorf("four whole pieces took %d bytes", grown)
		}
	})
}
