package client_test

import (
	"os"
	"testing"

	"github.com/paddockfs/paddock/internal/client"
)

// The kernel has copied the write into a page. That is dropped and read again before the write arrives.
func TestAPageThatWasReadDuringASyncedWriteDoesNotUndoIt(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		ctx, h, page := b.Context(), b.create("f", os.O_RDWR), make([]byte, 8)
		_, err := h.ReadPages(ctx, page, 0)
		b.Must(err)
		b.Must(h.WritePart(ctx, client.Part{Data: []byte("sync"), Offset: 4, Cached: true, Synced: true}))
		copy(page, "map")
		b.Must(h.WritePart(ctx, client.Part{Data: page, Mapped: true}))
		b.Must(h.Sync(ctx))
		b.expectPublished("f", []byte("map.sync"))
	})
}

// The same, through a descriptor without O_DSYNC, as before Linux 6.6.
func TestAPageThatWasReadDuringAPlainWriteDoesNotUndoIt(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		ctx, h, page := b.Context(), b.create("f", os.O_RDWR), make([]byte, 8)
		h.PagesSettled()
		for range 2 {
			_, err := h.ReadPages(ctx, page, 0)
			b.Must(err)
		}
		b.Must(h.WritePart(ctx, client.Part{Data: []byte("data"), Offset: 4, Cached: true, Mended: true}))
		if pages := h.Pages(); pages.Missed <= pages.Dropped {
			t.Errorf("the page need not be dropped: %+v", pages)
		}
		copy(page, "map")
		b.Must(h.WritePart(ctx, client.Part{Data: page, Mapped: true}))
		b.Must(h.Sync(ctx))
		b.expectPublished("f", []byte("map.data"))
	})
}

// The page has the kernel's copy of the write, and a store has changed some of that.
func TestAStoreOnTopOfASyncedWriteIsKept(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		ctx, h, page := b.Context(), b.create("f", os.O_RDWR), make([]byte, 8)
		_, err := h.ReadPages(ctx, page, 0)
		b.Must(err)
		b.Must(h.WritePart(ctx, client.Part{Data: []byte("sync"), Offset: 4, Cached: true, Synced: true}))
		copy(page[4:], "MAPc")
		b.Must(h.WritePart(ctx, client.Part{Data: page, Mapped: true}))
		b.Must(h.Sync(ctx))
		b.expectPublished("f", []byte("....MAPc"))
	})
}

// A page that the kernel read for the first time has the write, so even a store of the old bytes counts.
func TestAStoreThatRestoresWhatASyncedWriteReplacedIsKept(t *testing.T) {
	run(t, func(b bench) {
		b.Must(b.Mounts[0].WriteFile("f", []byte("........")))
		ctx, h, page := b.Context(), b.create("f", os.O_RDWR), make([]byte, 8)
		h.PagesSettled()
		_, err := h.ReadPages(ctx, page, 0)
		b.Must(err)
		b.Must(h.WritePart(ctx, client.Part{Data: []byte("sync"), Offset: 4, Cached: true, Synced: true}))
		b.Must(h.WritePart(ctx, client.Part{Data: page, Mapped: true}))
		b.Must(h.Sync(ctx))
		b.expectPublished("f", []byte("........"))
	})
}

func TestPagesThatShowADroppedWriteAreStale(t *testing.T) {
	run(t, func(b bench) {
		ctx, h := b.Context(), b.create("f", os.O_WRONLY)
		reader := b.create("f", os.O_RDONLY)
		b.Must(h.WriteAt(ctx, []byte("dropped"), 0))
		_, err := reader.ReadPages(ctx, make([]byte, 8), 0)
		b.Must(err)
		b.loseWrites(func() {})
		if h.Close(ctx) == nil {
			t.Fatal("the write was published")
		}
		if pages := reader.Pages(); pages.Stale < pages.Loaded {
			t.Fatalf("the pages are believed: %+v", pages)
		}
	})
}
