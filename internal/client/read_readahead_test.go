package client_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/sim"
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

func TestReadersThatShareASlowLinkAreSentLittleTwice(t *testing.T) {
	run(t, func(b bench) {
		const files, length, step, bytesPerSecond = 3, 24 << 20, 256 << 10, 2 << 20
		content := noise(length)
		for i := range files {
			f, err := b.Mounts[1].Open(fmt.Sprint(i), os.O_WRONLY|os.O_CREATE)
			b.Must(err)
			for offset := 0; offset < length; offset += step { // in short pieces, since this link delivers a reply all at once
				b.Must(errors.Join(f.Write(content[offset:][:step], int64(offset)), f.Sync()))
			}
			b.Must(f.Close())
		}
		links := map[string]chan struct{}{} // a real one is shared fairly by connections
		for _, server := range b.Blocks {
			links[server.Name] = make(chan struct{}, 1)
		}
		var sent atomic.Int64
		defer b.Watch(func(a sim.Answer) {
			if request, isRead := a.Request.(*block.ReadRequest); isRead && a.Caller == b.Mounts[0].Name {
				if sent.Add(int64(request.Length)) < 3*files*length { // or the test has failed, and should end
					links[a.Server] <- struct{}{}
					time.Sleep(time.Duration(request.Length) * time.Second / bytesPerSecond)
					<-links[a.Server]
				}
			}
		})()
		var readers sync.WaitGroup
		for i := range files {
			h := b.create(fmt.Sprint(i), os.O_RDONLY)
			readers.Go(func() {
				for offset := 0; offset < length; offset += step {
					b.expectRead(h, offset, step, content)
				}
			})
		}
		if readers.Wait(); sent.Load() > 2*files*length {
			t.Errorf("%d MiB were sent for %d", sent.Load()>>20, files*length>>20)
		}
	})
}
