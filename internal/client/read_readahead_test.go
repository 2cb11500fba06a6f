package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/block"
)

// piecesFetched reads a file of that many pieces at the offsets, and returns how many calls the block servers got.
func (b bench) piecesFetched(pieces, length int, offsets []int) int {
	content := noise(pieces << 20)
	b.Must(b.Mounts[1].WriteFile("f", content))
	h := b.create("f", os.O_RDONLY)
	return b.count(func() {
		for _, offset := range offsets {
			b.expectRead(h, offset, length, content)
		}
		time.Sleep(time.Second)
	})[block.Read.Name]
}

func TestReadsThatArriveOutOfOrderFetchEachPieceOnce(t *testing.T) {
	const pieces, step, inOrder = 32, 256 << 10, 8
	for _, atOnce := range []int{2, 4, 8} {
		run(t, func(b bench) {
			var offsets []int
			for i := range pieces << 20 / step {
				if i >= inOrder {
					i ^= atOnce - 1 // each group comes backwards
				}
				offsets = append(offsets, i*step)
			}
			if calls := b.piecesFetched(pieces, step, offsets); calls > pieces+2 {
				t.Errorf("%d pieces took %d calls, with %d reads at once", pieces, calls, atOnce)
			}
		})
	}
}

func TestAReaderThatBeginsToSkipIsNotFollowedFar(t *testing.T) {
	run(t, func(b bench) {
		const pieces, step, stride, inOrder, mostAhead = 64, 64 << 10, 2 << 20, 4 << 20, 8 << 20
		var offsets []int
		for offset := 0; offset < inOrder; offset += step {
			offsets = append(offsets, offset)
		}
		for offset := inOrder; offset < pieces<<20; offset += stride {
			offsets = append(offsets, offset)
		}
		skipping := (pieces<<20 - inOrder) / stride
		if calls, most := b.piecesFetched(pieces, step, offsets), skipping+(inOrder+2*mostAhead)>>20; calls > most {
			t.Errorf("it took %d calls, want at most %d", calls, most)
		}
	})
}
