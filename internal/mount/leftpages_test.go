package mount

import (
	"testing"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
)

func TestTheMountDropsThePagesThatAnOlderKernelLeavesAtAWrite(t *testing.T) {
	pages := client.Pages{Missed: 1, Doubted: 2, Loaded: 3}
	for name, c := range map[string]struct {
		part        client.Part
		kernelDrops bool
		through     uint64
	}{
		"a write through the pages": {client.Part{Cached: true, Mended: true}, false, pages.Missed},
		"a direct write":            {client.Part{}, false, pages.Doubted},
		"a direct append":           {client.Part{Append: true}, false, pages.Loaded},
		"a write-back":              {client.Part{Mapped: true}, false, 0},
		"a recent kernel":           {client.Part{Append: true}, true, 0},
	} {
		var through uint64
		if pick := leftByWrite(&c.part, c.kernelDrops); pick != nil {
			through = pick(pages)
		}
		if through != c.through {
			t.Errorf("%s drops the loads up to %d, want %d", name, through, c.through)
		}
	}
}

func TestASizeThatTheKernelIsToldPadsItsLastPage(t *testing.T) {
	f := paddedFile{cached: 300, dropped: unpadded, shown: api.Attr{Size: 100}}
	if f.grown(100, 100); f.limit() != 300 {
		t.Errorf("a size that the kernel had already brought the limit to %d", f.limit())
	}
	if f.grown(200, 100); f.limit() != 200 {
		t.Errorf("the kernel clears the page from 200 on, and may be told %d", f.limit())
	}
}
