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
