package client_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/client"
)

func TestHolesAreExactlyTheBlocksThatNothingWasWrittenTo(t *testing.T) {
	const block, blocks, size = client.BlockBytes, 8, 8*client.BlockBytes - 1000
	run(t, func(b bench) {
		ctx, random := b.Context(), rand.New(rand.NewPCG(1, 1))
		for writes := range 20 {
			h, written := b.create("f", os.O_RDWR|os.O_TRUNC), make([]bool, blocks)
			_, err := h.Truncate(ctx, size)
			b.Must(err)
			for range writes / 2 {
				length := 1 + random.Uint64N(block/2)
				start := random.Uint64N(size - length)
				b.Must(h.WriteAt(ctx, noise(int(length)), start))
				written[start/block], written[(start+length-1)/block] = true, true
			}
			for offset := uint64(0); offset < size; offset += block / 4 {
				next := func(data bool) uint64 {
					if ahead := slices.Index(written[offset/block:], data); ahead >= 0 {
						return max(offset, (offset/block+uint64(ahead))*block)
					}
					return size
				}
				if hole, err := h.NextHole(ctx, offset); err != nil || hole != next(false) {
					b.Fatalf("in %v, the hole from %d on is at %d, %v", written, offset, hole, err)
				}
				if data, err := h.NextData(ctx, offset); next(true) == size {
					b.expectErrno("a seek beyond the last data", err, syscall.ENXIO)
				} else if err != nil || data != next(true) {
					b.Fatalf("in %v, the data from %d on is at %d, %v", written, offset, data, err)
				}
			}
		}
	})
}
