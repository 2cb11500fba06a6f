package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/client"
)

func TestAnEmptyFileReplacesAnotherOnlyIfItsMakerMeantItSo(t *testing.T) {
	crashLater := func(b bench) { time.Sleep(time.Second); b.client.Abandon() }
	for name, test := range map[string]struct {
		then func(bench, *client.Handle)
		want syscall.Errno
	}{
		"it dies with the bytes": {func(b bench, h *client.Handle) {
			b.Must(h.WriteAt(b.Context(), []byte("new"), 0))
			b.client.Abandon()
		}, syscall.EIO},
		"it keeps the file open": {func(bench, *client.Handle) {}, 0},
		"it closes and dies":     {func(b bench, h *client.Handle) { b.Must(h.Close(b.Context())); crashLater(b) }, 0},
		"it syncs and dies":      {func(b bench, h *client.Handle) { b.Must(h.Sync(b.Context())); crashLater(b) }, 0},
		"it closes and leaves": {func(b bench, h *client.Handle) {
			b.Must(h.Close(b.Context()))
			b.Must(b.client.Close(b.Context()))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(b bench) {
				other := b.Mounts[1]
				b.Must(other.WriteFile("current", []byte("old")))
				test.then(b, b.create("f", os.O_WRONLY))
				b.expectErrno("the rename", other.Rename("f", "current", 0), test.want)
				if test.want != 0 {
					b.Must(other.Rename("f", "current", 0))
				}
			})
		})
	}
}
