package reclaim

import (
	"slices"
	"testing"

	"github.com/paddockfs/paddock/internal/block"
)

func TestKeptRoomIsRegainedOnlyFromChunksThatComeFree(t *testing.T) {
	const chunk, page = 1 << 20, 4 << 10
	frame := block.Range{To: 48*chunk + chunk/2}
	owned, want := []block.Range{frame}, []block.Range(nil)
	for at := frame.To + page; at < 52*chunk; at += page {
		if owned = append(owned, block.Range{From: at, To: at + 100}); at >= 49*chunk { // the frame keeps the chunk before
			want = append(want, owned[len(owned)-1])
		}
	}
	if got := wastefulChunks(owned, chunk); !slices.Equal(got, want) {
		t.Errorf("%d of the records behind a frame would move, and not %d", len(got), len(want))
	}
}
